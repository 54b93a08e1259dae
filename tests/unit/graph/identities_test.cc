// Things that look alike, or share a failure, never go by one key.
#include <numeric>
#include <set>

#include "graph/hints/copies/copying.h"
#include "graph/names/tables.h"
#include "graph/snapshots/crossings.h"
#include "machine/cells.h"
#include "machine/failure.h"
#include "memo/audit.h"
#include "unit/graph/heaps.h"
#include "unit/graph/look_alikes.h"

namespace lazuli::graph {
namespace {

std::string_view bytes_of(std::span<const uint64_t> words) {
  return {reinterpret_cast<const char*>(words.data()), words.size_bytes()};
}

// As Lazuli.Flat makes it.
Value draft_of(heap::Heap& heap, std::vector<uint64_t> words) {
  words.insert(words.begin(), 64 * (1 + words.size()));
  words.resize(words.size() + 2);
  return heap.make_bytes(bytes_of(words));
}

Digest key_in(Value ticket) { return {ticket.raw(1), ticket.raw(2)}; }

bool is_never_spoilt(Value /*thunk*/) { return false; }

Value make_loss(Heaps::Node& node) {
  return machine::make_failure(node.machine.heap(), machine::Reason::Lost, "lost");
}

TEST(MemoKeys, MatricesThatDifferInOneColumnHaveDifferentOnes) {
  Heaps heaps(1);
  heap::Heap& heap = heaps[0].machine.heap();
  memo::Service service(heap, nullptr, UINT64_MAX, is_never_spoilt);
  const Value table = service.open();
  const auto [first, second] = look_alike_matrices();
  EXPECT_NE(key_in(service.find(table, draft_of(heap, first))),
            key_in(service.find(table, draft_of(heap, second))));
}

// An owner keeps the claims and values of all tables together.
TEST(MemoKeys, NoTwoTablesHaveOneInCommon) {
  Heaps heaps(1);
  heap::Heap& heap = heaps[0].machine.heap();
  std::set<Digest> keys;
  for (uint64_t seed = 0; seed < 16; ++seed) {
    memo::Service service(heap, nullptr, seed << 56, is_never_spoilt);
    for (const Value table : {service.open(), service.open(), service.open()}) {
      for (uint64_t word = 0; word < 64; ++word) {
        for (const Value key : {Value::small_word(static_cast<int64_t>(word)), draft_of(heap, {word}),
                                draft_of(heap, {word / 8, word % 8})})
          ASSERT_TRUE(keys.insert(key_in(service.find(table, key))).second);
      }
    }
  }
}

TEST(Audit, EvaluatesSomeHitsAgainAndRefusesAnotherValue) {
  const ScopedSwitch audit(memo::kAudit, true);
  Heaps heaps(1);
  memo::Service& service = heaps[0].machine.memo();
  const Value table = service.open();
  // Gives how many were evaluated.
  const auto look_up_all = [&](int64_t value) {
    int evaluated = 0;
    for (int64_t key = 0; key < 40; ++key) {
      const Value ticket = service.find(table, Value::small_word(key));
      const Value thunk = heaps[0].spark({});
      if (ticket.header().raws() == 0 || service.begin(0, ticket, thunk).pointer(0) != thunk) continue;
      service.store(0, ticket, Value::small_word(value));
      ++evaluated;
    }
    return evaluated;
  };
  EXPECT_EQ(look_up_all(7), 40);
  EXPECT_EQ(look_up_all(7), 10);
  EXPECT_THROW(look_up_all(8), std::logic_error);
}

// 17 rows of 3, whose first column is an order of the rows.
Value plan(Heaps::Node& node, int64_t number) {
  std::vector<int64_t> left(16);
  std::iota(left.begin(), left.end(), 0);
  std::vector<int64_t> order;
  for (int64_t rest = number * 1'234'567'890'127 % 20'922'789'888'000; !left.empty();) {
    const auto chosen = left.begin() + std::exchange(rest, rest / std::ssize(left)) % std::ssize(left);
    order.push_back(*chosen);
    left.erase(chosen);
  }
  order.push_back(16);
  Value rows;
  for (int64_t task = 16; task >= 0; --task) {
    Value row;
    for (const int64_t item : {(7 * task + 4) % 23, (7 * task + 1) % 23, order[task]})
      row = node.pair(Value::small_word(item), row);
    rows = node.pair(row, rows);
  }
  return rows;
}

TEST(Keys, TellApartListsOfRowsThatDifferInOneColumn) {
  Heaps heaps(1);
  const CodeTable table({kSpark});
  const ObjectNames names(heaps[0].machine.heap());
  const auto key_of = [&](int64_t number) {
    return ThunkKeys(table, names).key_of(heaps[0].spark(plan(heaps[0], number)), kSpark).value();
  };
  EXPECT_NE(key_of(978'910), key_of(1'240'780));
}

TEST(Keys, PartsThatDifferInOneColumnHaveDifferentOnes) {
  const auto [first, second] = look_alike_matrices();
  EXPECT_NE(Digest::of(Digest::Of::kPart, bytes_of(first)), Digest::of(Digest::Of::kPart, bytes_of(second)));
}

TEST(SharedFailure, DoesNotTakeTheNameOfAValueThatWasLost) {
  Heaps heaps(1);
  Findings& findings = heaps[0].graph.innards().copying.findings;
  const heap::Handle both = heaps[0].keep(heaps[0].pair(heaps[0].spark({}), heaps[0].spark({})));
  const std::vector<Digest> names = findings.names_of(both.get().pointers());
  const Value loss = make_loss(heaps[0]);
  for (const Value thunk : both.get().pointers()) heaps[0].machine.resolve(thunk, loss);
  heaps[0].machine.heap().collect(true);

  const std::vector<Digest> later = findings.names_of(both.get().pointers());
  EXPECT_NE(later[0], names[1]);
  EXPECT_NE(later[1], names[0]);
  EXPECT_NE(later[0], later[1]);
}

TEST(SharedFailure, GivesNoKeyToAThunkThatRefersToIt) {
  Heaps heaps(1);
  const CodeTable table({kSpark});
  ObjectNames names(heaps[0].machine.heap());
  const Value loss = make_loss(heaps[0]);
  names.add(loss, Digest::of(Digest::Of::kName, "one of those that were lost"));
  EXPECT_EQ(ThunkKeys(table, names).key_of(heaps[0].spark(loss), kSpark), std::nullopt);
}

TEST(SharedFailure, IsNotOneVariableOfALazyArray) {
  constexpr Header kCell = Header::make(Kind::Thunk, 0x2000'1000, 1);
  Heaps heaps(2, 0, {kSpark, kCell});
  Tables& home = heaps[0].graph.innards().tables;
  const Value array = home.heap.allocate(Header::make(Kind::Array, 1000));
  for (Value& cell : array.pointers()) cell = heaps[0].make(kCell, {Value::small_word(1)});
  const Value loss = make_loss(heaps[0]);
  for (const size_t index : {10, 11, 20}) {
    const Value variable = heaps[0].spark({});
    home.machine.resolve(variable, loss);
    array.pointer(index) = heaps[0].make(kCell, {variable});
  }
  heaps[0].graph.innards().copying.costs.vouch(1);
  const LazyArrays::Image image =
      heaps[0]
          .graph.innards()
          .copying.arrays.send(home.directory.name(array), home.links.id_of(Heaps::peer(1)))
          .value();
  EXPECT_EQ(image.variables.header().low(), 0);
  EXPECT_EQ(image.gaps, (decltype(image.gaps){{10, 12}, {20, 21}}));
}

TEST(SharedFailure, IsNotSentAsTheRecipeOfATreeThatHasIt) {
  Heaps heaps(2);
  Tables& reader = heaps[1].graph.innards().tables;
  const Address address{reader.links.id_of(Heaps::peer(0)), 1};
  const Value tree = heaps[1].spark({});
  reader.directory.bind(address, tree);
  heaps[1].graph.innards().copying.trees.receive(tree, address, address.origin);
  heaps[1].graph.innards().copying.trees.name();
  ASSERT_TRUE(heaps[1].graph.innards().copying.trees.has(address));
  const Value loss = make_loss(heaps[1]);
  reader.machine.resolve(tree, loss);
  heaps[1].graph.innards().copying.trees.name();
  EXPECT_FALSE(heaps[1].graph.innards().copying.trees.has(address));
}

// A key means something only on the node that gave it out.
TEST(Entries, AValueThatHoldsTheKeyOfAReferenceIsNone) {
  Heaps heaps(1);
  memo::Budget budget{size_t{1} << 20};
  WriteOnceTable table(budget, WriteOnceTable::Marks::kClaims, 0);
  EntryValues values(heaps[0].machine.heap(), table);
  const Value reference = Value::nullary(machine::kSpentKey + 1);
  EntryBatch batch;
  for (const Value value :
       {reference, heaps[0].pair({}, reference), heaps[0].pair(heaps[0].list(9), reference)})
    EXPECT_FALSE(values.write({}, value, kMostSmallWords, batch));
}

}  // namespace
}  // namespace lazuli::graph
