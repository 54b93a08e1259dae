// What a reader fetches ahead, of data that is in no region.
#include "graph/protocol/fetcher.h"
#include "graph/protocol/regions/exchange.h"
#include "machine/failure.h"
#include "policy/reading.h"
#include "simulation/known_bug.h"
#include "unit/graph/trees.h"

namespace lazuli::graph {
namespace {

using namespace trees;  // NOLINT(google-build-using-namespace)

// Its reply is held up.
void start_purchase(Heaps& heaps, const heap::Handle& root) {
  heaps.stop_bulk();
  for (int number = 0; !heaps.has_stuck_bulk(); ++number) probe(heaps[1], root.get(), number);
}

TEST(Purses, ALookUpOrTwoBringLittleOfALargeTree) {
  PacketHeaps heaps(2);
  const auto shared = heaps.share(0, 1, tree(heaps[0], kDepth));
  for (int number = 0; number < 3; ++number)
    EXPECT_EQ(probe(heaps[1], shared.value.get(), number), Value::small_word(1));
  EXPECT_LT(counters(heaps[0]).bytes_sent, kTreeBytes / 8);
}

TEST(Purses, ManyProbesCostFewWaitsAndFewAddresses) {
  PacketHeaps heaps(2);
  const auto shared = heaps.share(0, 1, tree(heaps[0], kDepth + 2));
  probe_often(heaps[1], shared.value);
  EXPECT_LT(counters(heaps[1]).fetch_round_trips, 100);
  EXPECT_LT(heaps[1].graph.sizes().addresses, kLeaves / 10);
  EXPECT_LT(counters(heaps[0]).bytes_sent, 5 * kTreeBytes);
}

TEST(Purses, TasksThatMakeOneLookUpEachBringLittleAndOneThatMakesManyBringsAll) {
  PacketHeaps heaps(2);
  const heap::Handle original = heaps[0].keep(tree(heaps[0], kDepth + 3));
  const auto shared = heaps.share(0, 1, original.get());
  heaps.pass(500ms);
  for (int number = 0; number < 40; ++number) {
    ++heaps[1].task;
    EXPECT_EQ(probe(heaps[1], shared.value.get(), number), Value::small_word(1));
  }
  EXPECT_LT(counters(heaps[0]).bytes_sent, kTreeBytes);
  const uint64_t before = counters(heaps[1]).fetch_round_trips;
  probe_often(heaps[1], shared.value);
  EXPECT_LT(counters(heaps[1]).fetch_round_trips - before, 8);
}

TEST(ReadingAhead, ValuesThatAreReadLastFirstFromTheMiddleTakeFewWaits) {
  constexpr size_t kElements = 4000;
  const ScopedSwitch no_code(policy::kEvaluatingAhead, false);
  PacketHeaps heaps(2);
  const heap::Handle array =
      heaps[0].keep(heaps[0].machine.heap().allocate(Header::make(Kind::Array, kElements)));
  for (Value& element : array.get().pointers()) heaps[0].machine.heap().write(element, heaps[0].spark({}));
  const auto shared = heaps.share(0, 1, array.get());
  heaps[1].force(shared.value.get());
  heaps.pass(50ms);
  ASSERT_TRUE(shared.value.get().is_evaluated());
  for (size_t i = 0; i < kElements; ++i) {
    const Value thunk = array.get().pointer(i);
    ASSERT_TRUE(heaps[0].machine.try_claim(thunk));
    heaps[0].machine.resolve(thunk, Value::small_word(static_cast<int64_t>(i)));
  }
  for (size_t i = kElements / 2; i-- > 0;)
    ASSERT_EQ(heaps[1].force(shared.value.get().pointer(i)), Value::small_word(static_cast<int64_t>(i)));
  EXPECT_LT(counters(heaps[1]).fetch_round_trips, 20);
}

TEST(Purses, AWrongGuessCostsABoundedAmount) {
  PacketHeaps heaps(2);
  const heap::Handle original = heaps[0].keep(tree(heaps[0], kDepth + 3));
  const auto shared = heaps.share(0, 1, original.get());
  heaps.pass(5ms);
  for (int number = 0; number < 6; ++number)
    EXPECT_EQ(probe(heaps[1], shared.value.get(), number), Value::small_word(1));
  EXPECT_LT(counters(heaps[0]).bytes_sent, 2 * kTreeBytes);
}

TEST(Purses, ANewVersionCostsItsChangesAlsoAfterCollections) {
  PacketHeaps heaps(2);
  const heap::Handle original = heaps[0].keep(tree(heaps[0], kDepth));
  const auto shared = heaps.share(0, 1, original.get());
  ASSERT_EQ(sum(heaps[1], shared.value.get()), kLeaves);
  heaps.collect_everywhere();
  const auto update = [&](const auto& self, Value value, uint64_t key) -> Value {
    if (value.is_immediate()) return Value::small_word(value.payload() + 1);
    const Value child = self(self, follow(value.pointer(key >> 63)), key << 1);
    return key >> 63 == 0 ? heaps[0].pair(child, value.pointer(1)) : heaps[0].pair(value.pointer(0), child);
  };
  constexpr int kChanges = 500;
  Value version = original.get();
  for (int change = 0; change < kChanges; ++change) version = update(update, version, key_of(change));
  const uint64_t before = counters(heaps[0]).bytes_sent;
  const auto changed = heaps.share(0, 1, version);
  EXPECT_EQ(sum(heaps[1], changed.value.get()), kLeaves + kChanges);
  const uint64_t bytes = counters(heaps[0]).bytes_sent - before;
  EXPECT_LT(bytes, kChanges * 400);
  // Old objects between a change and the next landmark come again.
  KNOWN_BUG(EXPECT_LT(bytes, kChanges * kDepth * 8), "kDepth");
}

TEST(Purses, APacketMayMentionABoughtObjectTwice) {
  PacketHeaps heaps(3);
  const heap::Handle original = heaps[0].keep(tree(heaps[0], kDepth));
  const auto shared = heaps.share(0, 1, original.get());
  ASSERT_EQ(sum(heaps[1], shared.value.get()), kLeaves);
  Value inner = shared.value.get();
  for (int level = 0; level < kDepth - 2; ++level) inner = heaps[1].force(inner.pointer(level % 2));
  const auto passed = heaps.share(1, 2, inner);
  heaps.collect_everywhere();
  const heap::Handle result = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle borrowed = heaps.lend(0, 2, result.get());
  heaps[2].machine.resolve(borrowed.get(), heaps[2].pair(passed.value.get(), passed.value.get()));
  EXPECT_EQ(sum(heaps[0], result.get()), 8);
}

TEST(Purses, LongBytesCrossOnceButTheDigitsOfAnIntegerGoAlong) {
  PacketHeaps heaps(2);
  const std::string text(20'000'000, 'x');
  const heap::Handle bytes = heaps[0].keep(heaps[0].machine.heap().make_bytes(text));
  std::vector<Heaps::Shared> kept;
  for (int loan = 0; loan < 3; ++loan)
    ASSERT_TRUE(heaps[1].force(kept.emplace_back(heaps.share(0, 1, bytes.get())).value.get()).bytes() ==
                text);
  EXPECT_LT(counters(heaps[0]).bytes_sent, text.size() + 2000);
  EXPECT_LT(heaps[0].largest_message_bytes, Pieces::kBytes + 64);

  const Value digits = heaps[0].machine.heap().make_bytes(text);
  const Value integer = heaps[0].make(Header::make(Kind::Constructor, 1, 1), {digits});
  const auto both = heaps.share(0, 1, heaps[0].pair(digits, integer));
  EXPECT_TRUE(heaps[1].force(heaps[1].force(both.value.get()).pointer(1)).pointer(0).is_evaluated());
}

TEST(Purses, AReaderThatHasDroppedAPurchaseGetsItAgain) {
  PacketHeaps heaps(2);
  const heap::Handle original = heaps[0].keep(tree(heaps[0], kDepth));
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(sum(heaps[1], heaps.share(0, 1, original.get()).value.get()), kLeaves);
    heaps[1].graph.shed();
    heaps.collect_everywhere();
  }
  EXPECT_EQ(counters(heaps[1]).repairs, 0);
}

TEST(Purses, AListThatItsReaderHasDroppedComesAgainInFewWaits) {
  constexpr int64_t kCells = 100'000;
  PacketHeaps heaps(2);
  Value list = Value::nullary(0);
  for (int64_t cell = 0; cell < kCells; ++cell)
    list = heaps[0].pair(heaps[0].pair(Value::small_word(cell), {}), list);
  const heap::Handle original = heaps[0].keep(list);
  for (int round = 0; round < 3; ++round) {
    const uint64_t before = counters(heaps[1]).fetch_round_trips;
    {
      const auto shared = heaps.share(0, 1, original.get());
      int64_t cells = 0;
      for (Value cell = heaps[1].force(shared.value.get()); !cell.is_immediate(); ++cells) {
        const heap::Handle rest = heaps[1].keep(cell.pointer(1));
        heaps[1].force(cell.pointer(0));
        cell = heaps[1].force(rest.get());
      }
      ASSERT_EQ(cells, kCells);
    }
    EXPECT_LT(counters(heaps[1]).fetch_round_trips - before, 60);
    heaps[1].graph.shed();
    heaps.collect_everywhere();
  }
}

TEST(Purses, CollectionsMayComeBetweenPurchases) {
  PacketHeaps heaps(2);
  const auto shared = heaps.share(0, 1, tree(heaps[0], kDepth));
  start_purchase(heaps, shared.value);
  for (bool is_major = false; heaps.has_stuck_bulk(); is_major = !is_major) {
    heaps.pass_bulk();
    heaps[1].machine.heap().collect(is_major);
  }
  heaps.resume_bulk();
  EXPECT_EQ(sum(heaps[1], shared.value.get()), kLeaves);
}

TEST(Purses, AWaitEndsWithItsSource) {
  PacketHeaps heaps(3);
  for (const size_t i : {1, 2}) heaps[i].graph.set_parent(Heaps::peer(i - 1));
  const auto first = heaps.share(0, 1, tree(heaps[0], kDepth));
  const auto second = heaps.share(1, 2, first.value.get());
  heaps.pass(100ms);
  heaps.stop_bulk();
  Value stuck;
  for (int number = 0; stuck.is_evaluated(); ++number) stuck = probe(heaps[2], second.value.get(), number);
  const heap::Handle awaited = heaps[2].keep(stuck);
  heaps.kill(0);
  heaps.resume_bulk();
  EXPECT_TRUE(machine::is_failure(heaps[2].force(awaited.get())));
}

TEST(Purses, AFetchFromAnotherPurseDoesNotWaitForAPurchase) {
  PacketHeaps heaps(2);
  const auto shared = heaps.share(0, 1, tree(heaps[0], kDepth));
  const heap::Handle home = heaps[1].keep(heaps[1].spark({}));
  const heap::Handle borrowed = heaps.lend(1, 0, home.get());
  start_purchase(heaps, shared.value);
  heaps[0].machine.resolve(borrowed.get(), heaps[0].list(500));
  EXPECT_EQ(read_list(heaps[1], home.get()), 500);
}

// A region's exit belongs to no packet's frontier.
TEST(LazyPart, MayBeScannedThoughItHasNoFrontier) {
  Heaps heaps(2);
  Tables tables({.self = Heaps::peer(0), .root = Heaps::peer(0)}, heaps[0].machine, heaps[0]);
  Copying copying(tables);
  Regions regions(tables);
  Reruns reruns;
  DroppedInputs dropped_inputs;
  Unpacker unpacker(tables, regions, copying, dropped_inputs);
  RegionExchange exchange(tables, regions);
  Fetcher fetcher(tables, reruns, unpacker, exchange.buyer());
  const PeerId maker = tables.links.id_of(Heaps::peer(1));
  const Placeholder& part = tables.placeholders.make(
      {.address = {maker, 1},
       .source = maker,
       .reading = {.wish = {.budget_bytes = kFirstPacketBytes, .goes_on = true}, .is_lazy = true}},
      {});
  fetcher.want(part.remote, /*demanded=*/true);
  EXPECT_EQ(part.request.peer, maker);
}

TEST(Purses, ResultsThatAreReadWholeComeBeforeTheyAreNeeded) {
  constexpr int kResults = 200;
  PacketHeaps heaps(2);
  std::vector<heap::Handle> results;
  for (int i = 0; i < kResults; ++i) results.push_back(result(heaps, 1, tree(heaps[1], 12)));
  for (const heap::Handle& one : results) ASSERT_EQ(sum(heaps[0], one.get()), 1 << 12);
  EXPECT_LT(counters(heaps[0]).fetch_round_trips, kResults / 4);
}

TEST(Purses, ResultsThatAreNotReadStayWhereTheyWereMade) {
  constexpr int kResults = 200;
  PacketHeaps heaps(2);
  std::vector<heap::Handle> results;
  for (int i = 0; i < kResults; ++i) results.push_back(result(heaps, 1, tree(heaps[1], 14)));
  ASSERT_EQ(sum(heaps[0], results.front().get()), 1 << 14);
  heaps.pass(1s);
  EXPECT_LT(counters(heaps[1]).bytes_sent, kResults * (2 << 14) / 10);
}

}  // namespace
}  // namespace lazuli::graph
