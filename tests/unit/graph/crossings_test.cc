// What joining the parts of a snapshot keeps.
#include "graph/snapshots/crossings.h"

#include <gtest/gtest.h>

#include <deque>

#include "graph/names/tables.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

constexpr int64_t kLength = 100'000;

Value make_array(Heaps::Node& node, const std::function<Value(int64_t)>& element) {
  const Value array = node.make(Header::make(Kind::Array, kLength), {});
  for (int64_t i = 0; i < kLength; ++i) array.pointer(i) = element(i);
  return array;
}

uint64_t round_trips_to_read(Heaps::Node& node, const heap::Handle& array) {
  for (int64_t i = 0; i < kLength; ++i)
    EXPECT_EQ(node.force(array.get().pointer(i)).pointer(0), Value::small_word(i));
  return node.graph.counters().fetch_round_trips;
}

// Node 1 has an array with a placeholder for most elements. Returns that array in `after`.
heap::Handle restore(Heaps& before, Value array, Heaps& after) {
  std::map<net::Peer, net::Peer> hosts;
  for (const size_t node : {0, 1}) hosts[Heaps::peer(node)] = Heaps::peer(node);
  std::deque<std::pair<size_t, std::string>> messages;  // With their senders.
  std::deque<CrossingsJoiner> joiners;
  std::vector<Value> elements;
  for (const size_t node : {0, 1}) {
    std::vector<Value> values;
    std::vector<Value> stand_ins;
    CrossingsWriter writer(before[node].graph.innards(), [&](Value value) {
      const bool is_element = value.is_evaluated() && value.kind() == Kind::Constructor;
      values.push_back(is_element ? after[node].pair(value.pointer(0), {}) : after[node].spark({}));
      return values.size() - 1;
    });
    for (int64_t i = 0; node == 1 && i < kLength; ++i) {
      if (follow(array.pointer(i)).is_evaluated()) {
        elements.push_back(after[node].pair(Value::small_word(i), {}));
        continue;
      }
      writer.add_import(follow(array.pointer(i)));
      stand_ins.emplace_back(after[node].machine.make_remote(0, 1, machine::RemoteKind::StandIn)).raw(0) = 0;
      elements.push_back(stand_ins.back());
    }
    const std::string part = writer.finish();
    joiners.emplace_back(after[node].graph.innards(), hosts, [&, node](const net::Peer&, std::string bytes) {
      messages.emplace_back(node, std::move(bytes));
    });
    joiners.back().add_part(part, values, stand_ins);
    joiners.back().join_here();
  }
  heap::Handle restored = after[1].keep(make_array(after[1], [&](int64_t i) { return elements[i]; }));
  for (CrossingsJoiner& joiner : joiners) joiner.join_others();
  for (; !messages.empty(); messages.pop_front()) {
    const auto& [sender, bytes] = messages.front();
    joiners.at(1 - sender).on_message(Heaps::peer(sender), bytes);
  }
  return restored;
}

TEST(Crossings, UnreadElementsStillComeManyAtATimeAfterARestore) {
  Heaps before(2, 0, {kSpark}, /*has_regions=*/false);
  const Value original = make_array(
      before[0], [&](int64_t i) { return before[0].pair(Value::small_word(i), before[0].list(4)); });
  const heap::Handle array = before[1].keep(before[1].force(before.share(0, 1, original).value.get()));
  Heaps after(2, 0, {kSpark}, /*has_regions=*/false);
  const heap::Handle restored = restore(before, array.get(), after);
  EXPECT_LT(round_trips_to_read(before[1], array), kLength / 100);
  EXPECT_LT(round_trips_to_read(after[1], restored), kLength / 100);
}

// The borrower's selector has become its field, which must not get the selector's recipe.
TEST(Crossings, ALentSelectorIsRunAgain) {
  constexpr Header kFirst = Header::make(Kind::Selector, 0x2000'0300, 1);
  Heaps before(2, 0, {kSpark, kFirst});
  const heap::Handle selector = before[0].keep(before[0].make(kFirst, {before[0].spark({})}));
  const heap::Handle borrowed = before.lend(0, 1, selector.get());

  Heaps after(1, 0, {kSpark, kFirst});
  const Value recipe = after[0].make(kFirst, {after[0].spark({})});
  const Value field = after[0].pair({}, {});
  const Value stand_in = after[0].machine.make_remote(0, 1, machine::RemoteKind::StandIn);
  stand_in.raw(0) = 0;
  CrossingsJoiner joiner(after[0].graph.innards(),
                         {{Heaps::peer(0), Heaps::peer(0)}, {Heaps::peer(1), Heaps::peer(0)}}, {});
  for (const size_t node : {0, 1}) {
    std::vector<Value> values;
    CrossingsWriter writer(before[node].graph.innards(), [&](Value value) {
      const bool is_selector = !value.is_evaluated() && value.kind() == Kind::Selector;
      values.push_back(!is_selector ? after[0].spark({}) : node == 0 ? recipe : field);
      return values.size() - 1;
    });
    if (node == 0) writer.add_import(follow(selector.get()));
    const std::string part = writer.finish();
    ASSERT_EQ(std::ranges::count(values, node == 0 ? recipe : field), 1);
    joiner.add_part(part, values, std::span(&stand_in, node == 0 ? 1 : 0));
  }
  joiner.join_here();
  EXPECT_NE(follow(stand_in), field);
  EXPECT_EQ(follow(stand_in), recipe);
}

}  // namespace
}  // namespace lazuli::graph
