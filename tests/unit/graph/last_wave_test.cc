// Whatever happens during a census, nothing that is live comes to need a hold that it drops.
#include <functional>
#include <ranges>

#include "graph/hints/copies/copying.h"
#include "graph/names/tables.h"
#include "graph/snapshots/crossings.h"
#include "heaps.h"

namespace lazuli::graph {
namespace {

constexpr size_t kNodes = 5;
constexpr Value kSeven = Value::small_word(7);

// Nodes 1 and 2 have a ring of garbage.
class LastWave : public testing::Test {
 protected:
  // `act` is called at each hop of a census in turn, and `check` after that has ended.
  void at_every_hop(const std::function<void()>& make_garbage, const std::function<void()>& act,
                    const std::function<bool()>& check, bool has_regions = false) {
    for (const size_t starter : {0, 1, 2}) {
      for (int hops = 0;; ++hops) {
        live_ = {};
        other_ = {};
        heaps_.reset();
        heaps_.emplace(kNodes, 0, std::vector{kSpark}, has_regions);
        make_garbage();
        age();
        node(starter).graph.begin_census();
        for (int hop = 0; hop < hops; ++hop) heaps_->hop();
        if (!is_in_census()) break;
        act();
        while (is_in_census()) heaps_->hop();
        EXPECT_TRUE(check()) << "at hop " << hops << " from node " << starter;
      }
      EXPECT_GT(node(1).graph.counters().holds_dropped + node(2).graph.counters().holds_dropped, 0);
    }
  }

  Heaps::Node& node(size_t index) { return (*heaps_)[index]; }
  Tables& tables(size_t index) { return node(index).graph.innards().tables; }
  heap::Handle send(size_t from, size_t to, Value value) { return heaps_->share(from, to, value).value; }
  heap::Handle blackhole(size_t index) {
    heap::Handle thunk = node(index).keep(node(index).spark({}));
    EXPECT_TRUE(node(index).machine.try_claim(thunk.get()));
    return thunk;
  }
  heap::Handle placeholder_for(size_t from, size_t to, Value value) {
    const heap::Handle kept = node(from).keep(value);
    const heap::Handle thunk = blackhole(from);
    heap::Handle placeholder = send(from, to, thunk.get());
    node(from).machine.resolve(thunk.get(), kept.get());
    return placeholder;
  }
  // Returns node 2's placeholder for the half on node 1.
  Id make_ring(const heap::Handle& on_first, const heap::Handle& on_second) {
    const heap::Handle thunk = blackhole(1);
    const heap::Handle back = send(1, 2, thunk.get());
    const heap::Handle on = placeholder_for(2, 1, node(2).pair(back.get(), on_second.get()));
    node(1).machine.resolve(thunk.get(), node(1).pair(on.get(), on_first.get()));
    return Placeholders::id(*tables(2).placeholders.of(back.get()));
  }
  Id make_ring(const heap::Handle& on_first) { return make_ring(on_first, node(2).keep({})); }
  // Until no cache keeps anything.
  void age() {
    for (size_t index = 0; index < kNodes; ++index) tables(index).directory.drop_cache();
    heaps_->collect_everywhere();
  }
  bool is_in_census() {
    return std::ranges::any_of(std::views::iota(size_t{0}, kNodes),
                               [&](size_t index) { return node(index).graph.is_in_census(); });
  }

  std::optional<Heaps> heaps_;
  heap::Handle live_;
  heap::Handle other_;
};

// The reply has node 1's dead copy of a cell, for which node 2 has a live placeholder.
TEST_F(LastWave, AFetchByGarbageBringsNothingDoomed) {
  Id garbage = 0;
  at_every_hop(
      [&] {
        const heap::Handle thunk = blackhole(0);
        const heap::Handle cell = node(0).keep(node(0).pair(thunk.get(), node(0).list(20)));
        garbage = make_ring(send(0, 1, cell.get()));
        // It is not sent twice.
        send(0, 2, cell.get());
        age();
        live_ = send(0, 2, cell.get());
        ASSERT_FALSE(live_.get().is_evaluated());
        node(0).machine.resolve(thunk.get(), kSeven);
      },
      [&] {
        if (const Placeholder* record = tables(2).placeholders.find(garbage))
          node(2).graph.on_blocked(record->remote, false);
      },
      [&] {
        age();
        return node(2).force(node(2).force(live_.get()).pointer(0)) == kSeven;
      });
}

// Node 1 holds the region through node 3, and node 2 through node 1.
TEST_F(LastWave, ARegionThatWasPassedOnToGarbageIsKeptByALaterMention) {
  constexpr int64_t kCells = 8000;
  at_every_hop(
      [&] {
        const heap::Handle list = node(0).keep(node(0).list(kCells));
        const heap::Handle dead = send(3, 1, send(0, 3, list.get()).get());
        make_ring(dead, send(1, 2, dead.get()));
        other_ = send(0, 4, list.get());
      },
      [&] { live_ = send(4, 1, other_.get()); },
      [&] {
        other_ = {};
        age();
        return read_list(node(1), live_.get()) == kCells;
      },
      /*has_regions=*/true);
}

TEST_F(LastWave, AFindingSharesNoPartWithADoomedCopy) {
  constexpr int64_t kCells = 200;
  std::string entry;
  at_every_hop(
      [&] {
        const heap::Handle copy =
            node(1).keep(node(1).force(placeholder_for(0, 1, node(0).list(kCells)).get()));
        const heap::Handle part = node(1).keep(node(1).make(
            Header::make(Kind::Constructor, 1, 4), {copy.get(), copy.get(), copy.get(), copy.get()}));
        make_ring(part);
        EntryBatch batch;
        ASSERT_TRUE(
            node(1).graph.innards().copying.findings.values().write({}, part.get(), kMostSmallWords, batch));
        memo::Budget budget{.limit_bytes = 1 << 20};
        WriteOnceTable table(budget, WriteOnceTable::Marks::kClaims, 0);
        table.file(batch.view(), {});
        entry = table.find({}).value;
      },
      [&] {
        live_ = node(1).keep(node(1).graph.innards().copying.findings.values().read(entry).value_or(Value{}));
      },
      [&] {
        age();
        node(1).graph.shed(true);
        return live_.get().is_immediate() || read_list(node(1), live_.get().pointer(0)) == kCells;
      });
}

TEST_F(LastWave, AMemoTableLeadsToNoDoomedEntry) {
  const auto begin_entry = [&](Value thunk) {
    memo::Service& memo = node(1).machine.memo();
    return node(1).keep(memo.begin(0, memo.find(other_.get(), kSeven), thunk).pointer(0));
  };
  at_every_hop(
      [&] {
        other_ = node(1).keep(node(1).machine.memo().open());
        make_ring(begin_entry(node(1).spark(placeholder_for(0, 1, kSeven).get())));
      },
      [&] { live_ = begin_entry(node(1).spark(kSeven)); },
      [&] {
        age();
        return node(1).force(live_.get().pointer(0)) == kSeven;
      });
}

}  // namespace
}  // namespace lazuli::graph
