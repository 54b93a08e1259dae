// What a reader of regions asks for, and what becomes of them afterwards.
#include <random>

#include "graph/codec/regions/reference.h"
#include "machine/failure.h"
#include "simulation/known_bug.h"
#include "unit/graph/trees.h"

namespace lazuli::graph {
namespace {

using namespace trees;  // NOLINT(google-build-using-namespace)

constexpr Header kRecord = Header::make(Kind::Constructor, 0, 2);

Value boxed(Heaps::Node& node, Value value) { return node.make(kRecord, {value, {}}); }

// Adds 1 to the leaf that the key leads to.
Value update(Heaps::Node& node, Value value, uint64_t key) {
  value = node.force(value);
  if (value.is_immediate()) return Value::small_word(value.payload() + 1);
  const Value child = update(node, value.pointer(key >> 63), key << 1);
  return key >> 63 == 0 ? node.pair(child, value.pointer(1)) : node.pair(value.pointer(0), child);
}

TEST(Regions, AShardThatOnlyItsOwnerReadsIsNeverSealed) {
  RegionHeaps heaps(2);
  const heap::Handle shard = heaps[1].keep(tree(heaps[1], 14));
  const heap::Handle pair = result(heaps, 1, heaps[1].make(kRecord, {shard.get(), tree(heaps[1], 14)}));
  EXPECT_EQ(sum(heaps[0], pair.get().pointer(1)), 1 << 14);
  heaps.collect_everywhere();
  EXPECT_EQ(heaps.share(0, 1, pair.get().pointer(0)).value.get(), shard.get());
  EXPECT_EQ(counters(heaps[1]).regions, 1);
}

TEST(Regions, ALookUpOrTwoBringLittleOfALargeTree) {
  RegionHeaps heaps(2);
  const auto shared = heaps.share(0, 1, tree(heaps[0], kDepth + 4));
  for (int number = 0; number < 3; ++number)
    EXPECT_EQ(probe(heaps[1], shared.value.get(), number), Value::small_word(1));
  EXPECT_LT(counters(heaps[0]).bytes_sent, 16 * kTreeBytes / 8);
}

TEST(Regions, AVeryLargeTreeIsSealedInPartsAndOnlyWhereItIsRead) {
  RegionHeaps heaps(2);
  const auto shared = heaps.share(0, 1, tree(heaps[0], kDepth + 5));
  EXPECT_EQ(probe(heaps[1], shared.value.get(), 0), Value::small_word(1));
  const uint64_t sealed = counters(heaps[0]).regions;
  probe_often(heaps[1], shared.value);
  EXPECT_GT(counters(heaps[0]).regions, 2 * sealed);
  const uint64_t waits = counters(heaps[1]).fetch_round_trips;
  EXPECT_LE(waits, 140);
  KNOWN_BUG(EXPECT_LT(waits, 40), "waits");
}

TEST(Regions, ManyProbesCostFewWaitsFewAddressesAndBoundedMessages) {
  RegionHeaps heaps(2);
  const auto shared = heaps.share(0, 1, tree(heaps[0], kDepth + 2));
  probe_often(heaps[1], shared.value);
  EXPECT_LT(counters(heaps[1]).fetch_round_trips, 20);
  EXPECT_LT(heaps[1].graph.sizes().addresses, 1000);
  EXPECT_LT(counters(heaps[0]).bytes_sent, 5 * kTreeBytes);
  EXPECT_LT(heaps[0].largest_message_bytes, 600'000);
}

TEST(Regions, ALongListTakesFewWaitsAndTwelveBytesACell) {
  constexpr int64_t kCells = 1'000'000;
  RegionHeaps heaps(2);
  EXPECT_EQ(read_list(heaps[1], heaps.share(0, 1, heaps[0].list(kCells)).value.get()), kCells);
  EXPECT_LT(counters(heaps[1]).fetch_round_trips, 20);
  EXPECT_LT(counters(heaps[0]).bytes_sent, 12 * kCells);
}

TEST(Regions, AListWhoseTailsHaveEachGoneWithASparkComesInFewRegions) {
  constexpr int64_t kCells = 100'000;
  RegionHeaps heaps(3);
  const heap::Handle list = heaps[0].keep(heaps[0].list(kCells));
  std::vector<Heaps::Shared> loans;
  for (heap::Handle tail = heaps[0].keep(list.get()); loans.size() < 1000; tail.set(tail.get().pointer(1)))
    loans.push_back(heaps.share(0, loans.empty() ? 1 : 2, tail.get()));
  EXPECT_EQ(read_list(heaps[1], loans.front().value.get()), kCells);
  // Each region names the next, so it costs a round trip, whether or not a task waits for that.
  EXPECT_LT(counters(heaps[0]).regions, 50);
  EXPECT_LT(counters(heaps[0]).bytes_sent, 20 * kCells);
}

TEST(Regions, AReaderOfTenCellsIsSentLittleOfALongList) {
  RegionHeaps heaps(2);
  EXPECT_EQ(read_list(heaps[1], heaps.share(0, 1, heaps[0].list(1'000'000)).value.get(), 10), 10);
  heaps.pass(1s);
  EXPECT_LT(counters(heaps[0]).bytes_sent, 32'000);
}

TEST(Regions, LongBytesCrossOnceInBoundedMessages) {
  for (const size_t length : {10'000'000, 100'000'000}) {
    RegionHeaps heaps(2);
    const std::string text(length, 'x');
    const heap::Handle bytes = heaps[0].keep(heaps[0].machine.heap().make_bytes(text));
    std::vector<Heaps::Shared> kept;
    for (int loan = 0; loan < 3; ++loan)
      ASSERT_TRUE(heaps[1].force(kept.emplace_back(heaps.share(0, 1, bytes.get())).value.get()).bytes() ==
                  text);
    EXPECT_LT(counters(heaps[0]).bytes_sent, length + length / 2500);
    EXPECT_LT(heaps[0].largest_message_bytes, 600'000);
    KNOWN_BUG(EXPECT_LT(heaps[0].largest_message_bytes, 70'000), "largest_message_bytes");
  }
}

TEST(Regions, BytesMayLoseTheirLastReferenceWhileTheyAreSent) {
  RegionHeaps heaps(2);
  const std::string text(size_t{4} << 20, '7');
  const heap::Handle home = result(heaps, 1, boxed(heaps[1], heaps[1].machine.heap().make_bytes(text)));
  heaps.stop_bulk();
  ASSERT_FALSE(heaps[0].force(home.get().pointer(0)).is_evaluated());
  heaps.pass_bulk();
  heaps.collect_everywhere();
  ASSERT_LT(heaps[1].machine.heap().statistics().live_bytes, text.size());
  heaps.resume_bulk();
  EXPECT_TRUE(heaps[0].force(home.get().pointer(0)).bytes() == text);
}

// Its home answers, but gets no core for the seal.
TEST(Regions, NoLookUpWaitsLongForOneThatDoesNotCome) {
  RegionHeaps heaps(2);
  const auto shared = heaps.share(0, 1, tree(heaps[0], kDepth));
  heaps[0].is_sealing_held = true;
  ASSERT_FALSE(probe(heaps[1], shared.value.get(), 0).is_evaluated());
  heaps.pass(3s);
  EXPECT_TRUE(probe(heaps[1], shared.value.get(), 0).is_evaluated());
  heaps[0].is_sealing_held = false;
  EXPECT_EQ(sum(heaps[1], shared.value.get()), kLeaves);
}

TEST(Regions, ANewVersionCostsItsChangesWhoeverMakesIt) {
  constexpr int kChanges = 20;
  for (const size_t maker : {0, 1}) {
    RegionHeaps heaps(2);
    const heap::Handle original = heaps[0].keep(tree(heaps[0], kDepth + 2));
    const auto shared = heaps.share(0, 1, original.get());
    ASSERT_EQ(sum(heaps[1], shared.value.get()), 4 * kLeaves);
    heaps.collect_everywhere();
    Value version = maker == 0 ? original.get() : shared.value.get();
    for (int change = 0; change < kChanges; ++change) version = update(heaps[maker], version, key_of(change));
    const uint64_t before = counters(heaps[maker]).bytes_sent;
    EXPECT_EQ(sum(heaps[1 - maker], heaps.share(maker, 1 - maker, version).value.get()),
              4 * kLeaves + kChanges);
    const uint64_t bytes = counters(heaps[maker]).bytes_sent - before;
    EXPECT_LT(bytes, kChanges * 2000);
  }
}

TEST(Regions, OldVersionsDoNotKeepEachOtherForEver) {
  RegionHeaps heaps(2);
  heap::Handle version = heaps[0].keep(tree(heaps[0], kDepth));
  Heaps::Shared shared;
  for (int round = 0; round < 60; ++round) {
    for (int change = 0; change < 300; ++change)
      version.set(update(heaps[0], version.get(), key_of(300 * round + change)));
    shared = heaps.share(0, 1, version.get());
    ASSERT_EQ(sum(heaps[1], shared.value.get()), kLeaves + 300 * (round + 1));
    heaps.pass(1500ms);
    heaps.collect_everywhere();
  }
  EXPECT_GT(counters(heaps[0]).bytes_sent, 20 * kTreeBytes);
  EXPECT_LT(heaps[0].graph.table_bytes(), 8 * kTreeBytes);
}

TEST(Regions, TheyCountAgainstMemoryUntilTheirLastReaderLetsGo) {
  RegionHeaps heaps(3);
  heap::Handle second;
  {
    const heap::Handle first = result(heaps, 1, tree(heaps[1], kDepth + 3));
    ASSERT_EQ(sum(heaps[0], first.get()), 8 * kLeaves);
    const heap::Handle loan = heaps[0].keep(heaps[0].spark(first.get()));
    second = heaps[2].keep(heaps.lend(0, 2, loan.get()).get().pointer(0));
  }
  heaps.collect_everywhere();
  EXPECT_GT(heaps[1].graph.table_bytes(), 4 * kTreeBytes);
  EXPECT_EQ(sum(heaps[2], second.get()), 8 * kLeaves);
  second = {};
  for (int round = 0; round < 4; ++round) {
    heaps.pass(2100ms);
    heaps.collect_everywhere();
  }
  for (size_t node = 0; node < 3; ++node) {
    EXPECT_EQ(heaps[node].graph.table_bytes(), 0);
    EXPECT_LT(heaps[node].machine.heap().statistics().live_bytes, 10'000);
    EXPECT_EQ(counters(heaps[node]).detours, 0);
  }
}

// Each element is long enough for a piece of its own.
TEST(Regions, AnUnreadElementDoesNotKeepTheRestOfItsList) {
  RegionHeaps heaps(2);
  heap::Handle element;
  {
    Value list = Value::nullary(0);
    for (int cell = 0; cell < 2000; ++cell) list = heaps[1].pair(heaps[1].list(200), list);
    const heap::Handle home = result(heaps, 1, list);
    element = heaps[0].keep(heaps[0].force(heaps[0].force(home.get()).pointer(1)).pointer(0));
  }
  for (int round = 0; round < 4; ++round) {
    heaps.pass(2100ms);
    heaps.collect_everywhere();
  }
  const size_t kept_bytes = heaps[1].graph.table_bytes() + heaps[1].machine.heap().statistics().live_bytes;
  EXPECT_LT(kept_bytes, 4'500'000);
  KNOWN_BUG(EXPECT_LT(kept_bytes, 100'000), "kept_bytes");
  EXPECT_EQ(read_list(heaps[0], element.get()), 200);
}

// No time passes while it reads, so no collection comes by the clock. The stream takes 80 MB.
TEST(Regions, AHomeKeepsLittleOfAStreamThatItsReaderHasPassed) {
  constexpr int64_t kCells = 20'000;
  RegionHeaps heaps(2);
  heap::Handle tail = heaps[1].keep(heaps[1].spark({}));
  const auto grow = [&] {
    tail.set(heaps[1].spark({}));
    Value list = tail.get();
    for (int64_t cell = kCells; cell-- > 0;)
      list = heaps[1].pair(heaps[1].machine.heap().make_word(Heaps::element(cell)), list);
    return list;
  };
  heap::Handle rest = heaps[0].keep(result(heaps, 1, grow()).get());
  for (int stretch = 0; stretch < 100; ++stretch) {
    for (int64_t cell = 0; cell < kCells; ++cell) rest.set(heaps[0].force(rest.get()).pointer(1));
    const heap::Handle thunk = heaps[1].keep(tail.get());
    const Value more = grow();
    heaps[1].machine.resolve(thunk.get(), more);
    heaps.settle();
  }
  ASSERT_GE(counters(heaps[1]).regions, 100);
  heaps.pass(15ms);
  heaps[1].machine.heap().collect(true);
  EXPECT_LT(heaps[1].machine.heap().statistics().live_bytes, 20'000'000);
}

TEST(Regions, AFullReaderDropsItsCopyAndGetsItAgain) {
  RegionHeaps heaps(2);
  const heap::Handle home = result(heaps, 1, tree(heaps[1], kDepth));
  for (int round = 0; round < 3; ++round) {
    ASSERT_EQ(sum(heaps[0], home.get()), kLeaves);
    heaps[0].graph.shed();
    EXPECT_LT(heaps[0].machine.heap().statistics().live_bytes, 10'000);
    heaps.collect_everywhere();
  }
  EXPECT_EQ(counters(heaps[0]).detours, 0);
  EXPECT_EQ(counters(heaps[1]).regions, 2);
}

TEST(Regions, ACycleThroughAnExitIsCollectedByACensus) {
  RegionHeaps heaps(2);
  {
    const heap::Handle back = heaps[0].keep(heaps[0].spark({}));
    heap::Handle list = heaps[0].keep(heaps[0].pair(back.get(), {}));
    for (int i = 0; i < 60'000; ++i) list.set(heaps[0].pair({}, list.get()));
    const auto shared = heaps.share(0, 1, list.get());
    const heap::Handle copy =
        heaps[1].keep(heaps[1].pair({}, heaps[1].pair(shared.value.get(), heaps[1].list(60'000))));
    heaps[1].force(heaps[1].force(shared.value.get()).pointer(1));
    const auto returned = heaps.share(1, 0, copy.get());
    heaps[0].machine.resolve(back.get(), heaps[0].pair(returned.value.get(), {}));
  }
  for (int round = 0; round < 5; ++round) {
    heaps.pass(2100ms);
    heaps.collect_everywhere();
  }
  ASSERT_GT(heaps[1].machine.heap().statistics().live_bytes, 1'000'000);
  heaps[0].graph.begin_census();
  heaps.pass(1s);
  heaps.collect_everywhere();
  EXPECT_LT(heaps[1].machine.heap().statistics().live_bytes, 10'000);
}

TEST(Regions, ResultsThatAreReadWholeComeBeforeTheyAreNeeded) {
  constexpr int kResults = 200;
  RegionHeaps heaps(2);
  std::vector<heap::Handle> results;
  for (int i = 0; i < kResults; ++i) results.push_back(result(heaps, 1, tree(heaps[1], 12)));
  for (const heap::Handle& one : results) ASSERT_EQ(sum(heaps[0], one.get()), 1 << 12);
  EXPECT_LT(counters(heaps[0]).fetch_round_trips, kResults / 10);
}

TEST(Regions, ResultsThatAreNotReadStayWhereTheyWereMade) {
  constexpr int kResults = 200;
  RegionHeaps heaps(2);
  std::vector<heap::Handle> results;
  for (int i = 0; i < kResults; ++i) results.push_back(result(heaps, 1, tree(heaps[1], 14)));
  ASSERT_EQ(sum(heaps[0], results.front().get()), 1 << 14);
  heaps.pass(1s);
  EXPECT_LT(counters(heaps[1]).bytes_sent, kResults * (2 << 14) / 10);
  EXPECT_LT(counters(heaps[1]).regions, 2 * kResults / 10);
}

TEST(Regions, ALookAtTheTopOfEachResultBringsLittleElse) {
  constexpr int kResults = 20;
  RegionHeaps heaps(2);
  std::vector<heap::Handle> results;
  for (int i = 0; i < kResults; ++i) results.push_back(result(heaps, 1, tree(heaps[1], 17)));
  for (size_t i = 0; i < kResults / 2; ++i)
    heaps[0].force(heaps[0].force(results[i].get().pointer(0)).pointer(0));
  EXPECT_LE(counters(heaps[1]).regions, kResults / 2 + 1);
  EXPECT_LT(counters(heaps[1]).bytes_sent, kResults * 8192);
}

TEST(Regions, AnArrayWhoseUnusedRoomHoldsOneThunkIsSealed) {
  constexpr size_t kUsed = 2000;
  RegionHeaps heaps(2);
  const Value array = heaps[0].machine.heap().allocate(Header::make(Kind::Array, 2 * kUsed));
  std::ranges::fill(array.pointers(), heaps[0].spark({}));
  for (size_t i = 0; i < kUsed; ++i) heaps[0].machine.heap().write(array.pointer(i), heaps[0].list(1));
  const auto shared = heaps.share(0, 1, array);
  for (size_t i = 0; i < kUsed; ++i)
    ASSERT_EQ(read_list(heaps[1], heaps[1].force(shared.value.get()).pointer(i)), 1);
  EXPECT_EQ(counters(heaps[0]).regions, 1);
}

TEST(Regions, ALongListOfMiddlingPartsHasNoRegionForEach) {
  constexpr size_t kParts = 96;
  constexpr int64_t kLength = 200;
  RegionHeaps heaps(2);
  Value parts = Value::nullary(0);
  for (size_t part = 0; part < kParts; ++part) parts = heaps[1].pair(heaps[1].list(kLength), parts);
  heap::Handle rest = result(heaps, 1, parts);
  for (size_t part = 0; part < kParts; ++part, rest.set(heaps[0].force(rest.get()).pointer(1)))
    ASSERT_EQ(read_list(heaps[0], heaps[0].force(rest.get()).pointer(0)), kLength);
  EXPECT_LE(counters(heaps[1]).regions, 2);
}

// Three nodes have each made many outboxes, with a list for every column.
class Outboxes : public testing::TestWithParam<std::tuple<Kind, size_t>> {
 protected:
  static constexpr size_t kRows = 100;
  static constexpr int64_t kLength = 100;
  static constexpr size_t kPartBytes = 11 * kLength;

  Outboxes() { make_round(); }

  void make_round() {
    results_.clear();
    for (size_t row = 0; row < kRows; ++row) {
      Heaps::Node& maker = heaps_[1 + row % 3];
      Value box =
          is_array_ ? maker.machine.heap().allocate(Header::make(Kind::Array, columns_)) : Value::nullary(0);
      if (is_array_) std::ranges::fill(box.pointers(), Value{});
      for (size_t column = 0; column < columns_; ++column)
        is_array_ ? maker.machine.heap().write(box.pointer(column), maker.list(kLength))
                  : static_cast<void>(box = maker.pair(maker.list(kLength), box));
      results_.push_back(result(heaps_, 1 + row % 3, boxed(maker, box)));
    }
  }

  void read(size_t row, size_t column) {
    Value place = heaps_[0].force(results_[row].get().pointer(0));
    for (size_t i = 0; i < column && !is_array_; ++i) place = heaps_[0].force(place.pointer(1));
    EXPECT_EQ(read_list(heaps_[0], place.pointer(is_array_ ? column : 0)), kLength);
  }
  size_t bytes_sent() {
    return counters(heaps_[1]).bytes_sent + counters(heaps_[2]).bytes_sent + counters(heaps_[3]).bytes_sent;
  }
  uint64_t waits() { return counters(heaps_[0]).fetch_round_trips; }

  const bool is_array_ = std::get<0>(GetParam()) == Kind::Array;
  const size_t columns_ = std::get<1>(GetParam());
  RegionHeaps heaps_{4};
  std::vector<heap::Handle> results_;
};
INSTANTIATE_TEST_SUITE_P(Shapes, Outboxes,
                         testing::Values(std::tuple(Kind::Array, 64), std::tuple(Kind::Constructor, 32),
                                         std::tuple(Kind::Constructor, 140)));

TEST_P(Outboxes, AReaderOfOneColumnGetsLittleElseInAFewWaits) {
  for (const size_t column : {5, 20}) {
    ++heaps_[0].task;
    const uint64_t before = waits();
    for (size_t row = 0; row < kRows; ++row) read(row, column);
    EXPECT_LE(waits() - before, 4);
  }
  EXPECT_LT(bytes_sent(), kRows * (3 * kPartBytes + 30 * columns_));
}

TEST_P(Outboxes, TheColumnsOfABatchOfSparksComeTogetherAndThoseOfEarlierRoundsDoNot) {
  constexpr size_t kBatch = 8;
  const auto round = [&](size_t first) {
    const size_t bytes_before = bytes_sent();
    const uint64_t waits_before = waits();
    make_round();
    for (size_t column = first; column < first + kBatch; ++column, ++heaps_[0].task) {
      heaps_[0].readers = first + kBatch - column;
      for (size_t row = 0; row < kRows; ++row) read(row, column);
    }
    return std::pair(waits() - waits_before, bytes_sent() - bytes_before);
  };
  EXPECT_LE(round(0).first, 4);
  for (const size_t first : {0, 10, 20}) {
    const auto [waits, bytes] = round(first);
    EXPECT_LE(waits, 2);
    EXPECT_LT(bytes, kRows * ((kBatch + 1) * kPartBytes + 60 * columns_));
  }
}

TEST_P(Outboxes, AColumnTakesFewWaitsWhenTheListOfRowsIsARegionToo) {
  heap::Handle rows = heaps_[0].keep(Value::nullary(0));
  for (const heap::Handle& row : results_)
    rows.set(heaps_[0].pair(heaps_[0].make(kRecord, {row.get(), heaps_[0].list(kLength)}), rows.get()));
  const auto shared = heaps_.share(0, 1, rows.get());
  Heaps::Node& reader = heaps_[1];
  heap::Handle rest = reader.keep(shared.value.get());
  for (size_t row = 0; row < kRows; ++row, rest.set(reader.force(rest.get()).pointer(1))) {
    Value place = rest.get();
    for (int depth = 0; depth < 4; ++depth) place = reader.force(place).pointer(0);
    EXPECT_EQ(read_list(reader, place), kLength);
  }
  EXPECT_LT(counters(reader).fetch_round_trips, kRows / 5);
}

TEST_P(Outboxes, AReaderOfOneRowGetsThatAndNoOther) {
  const size_t before = bytes_sent();
  for (size_t column = 0; column < columns_; ++column) read(7, column);
  EXPECT_LE(waits(), 3);
  EXPECT_LT(bytes_sent() - before, 2 * columns_ * kPartBytes);
}

TEST_P(Outboxes, AReaderOfEverythingSoonStopsWaiting) {
  for (size_t row = 0; row < kRows; ++row) {
    for (size_t column = 0; column < columns_; ++column) read(row, column);
  }
  EXPECT_LE(waits(), 6);
}

TEST_P(Outboxes, APurchaseFromANodeThatDiesIsRepairedOnlyWhenItIsNeeded) {
  heaps_[3].is_dead = true;
  for (const size_t row : {0, 1, 3}) read(row, 5);
  heaps_.kill(3);
  read(4, 5);
  EXPECT_EQ(counters(heaps_[0]).repairs, 0);
  Value place = heaps_[0].force(results_[5].get().pointer(0));
  if (place.is_evaluated()) place = heaps_[0].force(place.pointer(0));
  if (place.is_evaluated()) heaps_[0].force(place.pointer(1));
  EXPECT_EQ(counters(heaps_[0]).repairs, 1);
}

TEST(OwnResults, AReaderOfOneColumnGetsNoOtherFromTheMakerOfTheSparks) {
  constexpr size_t kSide = 16;
  constexpr int64_t kLength = 300;
  RegionHeaps heaps(2);
  Heaps::Node& maker = heaps[0];
  heap::Handle rows = maker.keep(Value::nullary(0));
  for (size_t row = 0; row < kSide; ++row) {
    const Value spark = maker.spark({});
    maker.graph.on_listed(spark, spark.header());
    Value parts = Value::nullary(0);
    for (size_t column = 0; column < kSide; ++column) parts = maker.pair(maker.list(kLength), parts);
    maker.machine.resolve(spark, parts);
    rows.set(maker.pair(spark, rows.get()));
  }
  const auto shared = heaps.share(0, 1, rows.get());
  heap::Handle rest = heaps[1].keep(shared.value.get());
  for (size_t row = 0; row < kSide; ++row) {
    const Value parts = heaps[1].force(heaps[1].force(rest.get()).pointer(0));
    EXPECT_EQ(read_list(heaps[1], parts.pointer(0)), kLength);
    rest.set(heaps[1].force(rest.get()).pointer(1));
  }
  EXPECT_LT(maker.graph.counters().bytes_sent, 2 * kSide * kLength * 9);
}

// Node 1 has made outboxes, whose lists of trees share a few of them between all their columns.
class SharedOutboxes : public testing::Test {
 protected:
  static constexpr size_t kRows = 20;
  static constexpr size_t kColumns = 64;
  static constexpr int64_t kLength = 200;
  static constexpr size_t kKinds = 50;

  void make(const heap::Handle& kinds) {
    Heaps::Node& maker = heaps_[1];
    for (size_t row = 0; row < kRows; ++row) {
      const Value box = maker.machine.heap().allocate(Header::make(Kind::Array, kColumns));
      for (size_t column = 0; column < kColumns; ++column) {
        Value list = Value::nullary(0);
        for (int64_t i = kLength; i-- > 0;)
          list = maker.pair(kinds.get().pointer((row + column + i) % kKinds), list);
        box.pointer(column) = list;
      }
      boxes_.push_back(maker.keep(box));
      results_.push_back(result(heaps_, 1, box));
    }
  }
  static heap::Handle make_kinds(Heaps::Node& node, int64_t least_length) {
    const Value kinds = node.machine.heap().allocate(Header::make(Kind::Array, kKinds));
    for (size_t kind = 0; kind < kKinds; ++kind)
      kinds.pointer(kind) = node.list(least_length + static_cast<int64_t>(kind));
    return node.keep(kinds);
  }
  static void read(Heaps::Node& node, const heap::Handle& box, size_t row, size_t column,
                   size_t least_length) {
    heap::Handle cell = node.keep(node.force(box.get()).pointer(column));
    for (size_t i = 0; i < kLength; ++i, cell.set(cell.get().pointer(1)))
      ASSERT_EQ(read_list(node, node.force(cell.get()).pointer(0)),
                least_length + (row + column + i) % kKinds);
  }
  size_t live_bytes(size_t node) {
    heaps_[node].machine.heap().collect(true);
    return heaps_[node].machine.heap().statistics().live_bytes;
  }

  static constexpr size_t kCells = kRows * kColumns * kLength;

  RegionHeaps heaps_{3};
  std::vector<heap::Handle> boxes_;
  std::vector<heap::Handle> results_;
};

TEST_F(SharedOutboxes, AReaderOfOneColumnGetsThatAndWhatAllShare) {
  make(make_kinds(heaps_[1], 10));
  for (size_t row = 0; row < kRows; ++row) read(heaps_[0], results_[row], row, 40, 10);
  EXPECT_LE(counters(heaps_[0]).fetch_round_trips, 12);
  EXPECT_LT(counters(heaps_[1]).bytes_sent, kCells / 2);
}

TEST_F(SharedOutboxes, SoDoesOneTaskThatReadsSeveralInTurn) {
  make(make_kinds(heaps_[1], 10));
  for (size_t column = 40; column < 44; ++column) {
    for (size_t row = 0; row < kRows; ++row) read(heaps_[0], results_[row], row, column, 10);
  }
  EXPECT_LT(counters(heaps_[1]).bytes_sent, kCells);
}

TEST_F(SharedOutboxes, ColumnsStayAsObjectsOnlyOnceTheyHaveBeenReadTwice) {
  make(make_kinds(heaps_[1], 10));
  EXPECT_LT(live_bytes(1), 4 * kCells);
  for (const bool is_again : {false, true}) {
    for (size_t row = 0; row < kRows; ++row) {
      for (size_t column = 0; column < kColumns; ++column) read(heaps_[0], results_[row], row, column, 10);
    }
    EXPECT_EQ(live_bytes(0) > 4 * kCells, is_again);
  }
}

TEST_F(SharedOutboxes, TheirMakerLosesNothingWithTheHomeOfWhatTheyShare) {
  const heap::Handle original = make_kinds(heaps_[2], 300);
  {
    const auto kinds = heaps_.share(2, 1, original.get());
    for (size_t kind = 0; kind < kKinds; ++kind)
      read_list(heaps_[1], heaps_[1].force(kinds.value.get()).pointer(kind));
    for (size_t kind = 0; kind < kKinds; ++kind) heaps_[1].force(kinds.value.get().pointer(kind));
    make(kinds.value);
  }
  heaps_[1].graph.shed();
  heaps_.kill(2);
  heaps_.collect_everywhere();
  for (size_t row = 0; row < kRows; ++row) read(heaps_[1], boxes_[row], row, 7, 300);
}

class Relays : public testing::Test {
 protected:
  static constexpr size_t kReaders = 12;

  Relays() {
    for (size_t i = 1; i <= kReaders; ++i) shared_.push_back(heaps_.share(0, i, original_.get()));
  }
  int64_t read(size_t node) { return sum(heaps_[node], shared_[node - 1].value.get()); }

  RegionHeaps heaps_{1 + kReaders};
  heap::Handle original_ = heaps_[0].keep(tree(heaps_[0], kDepth));
  std::vector<Heaps::Shared> shared_;
};

TEST_F(Relays, LaterReadersTakeFromEarlierOnesWhatWasSealedOnce) {
  for (size_t node = 1; node <= kReaders; ++node) ASSERT_EQ(read(node), kLeaves);
  EXPECT_EQ(counters(heaps_[0]).regions, 2);
  EXPECT_LT(counters(heaps_[0]).bytes_sent, 8 * kTreeBytes);
}

TEST_F(Relays, OneGetsWhatItLacks) {
  for (size_t node = 1; node < kReaders; ++node) probe(heaps_[node], shared_[node - 1].value.get(), 0);
  heaps_[1].graph.shed();
  EXPECT_EQ(read(kReaders), kLeaves);
  EXPECT_GT(counters(heaps_[1]).bytes_sent, kTreeBytes / 4);
}

TEST_F(Relays, OneThatDiesOrFallsSilentCostsNoRepair) {
  for (size_t node = 1; node < kReaders - 1; ++node) ASSERT_EQ(read(node), kLeaves);
  heaps_[1].is_dead = true;
  for (const size_t node : {kReaders - 1, kReaders}) EXPECT_NE(read(node), kLeaves);
  heaps_[kReaders].graph.on_peer_lost(Heaps::peer(1));
  EXPECT_EQ(read(kReaders), kLeaves);
  heaps_.pass(3s);
  EXPECT_EQ(read(kReaders - 1), kLeaves);
  EXPECT_EQ(counters(heaps_[kReaders - 1]).detours + counters(heaps_[kReaders]).detours, 0);
}

// In a large job. Node 1 has only passed the sparks on.
TEST(Relay, ALenderPassesOnACommonInputThatItHasNotRead) {
  RegionHeaps heaps(4);
  for (const size_t i : {1, 2, 3}) heaps[i].graph.set_parent(Heaps::peer(i - 1));
  const auto first = heaps.share(0, 1, tree(heaps[0], kDepth));
  const auto second = heaps.share(1, 2, first.value.get());
  const heap::Handle left = heaps[1].keep(first.value.get().pointer(0));
  const auto third = heaps.share(1, 3, left.get());
  EXPECT_EQ(sum(heaps[3], third.value.get()), kLeaves / 2);
  EXPECT_GT(counters(heaps[1]).bytes_sent, kTreeBytes / 2);
  EXPECT_EQ(counters(heaps[1]).regions, 0);
}

// Node 1 has made a tree whose leaves are all different, and node 0 has read a part of it.
class LostRegion : public testing::TestWithParam<size_t> {
 protected:
  static constexpr int kLevels = 12;

  static Value numbered(Heaps::Node& node, int depth, int64_t first = 0) {
    if (depth == 0) return node.pair(Value::small_word(first), node.list(first % 40));
    return node.pair(numbered(node, depth - 1, first), numbered(node, depth - 1, first + (1 << (depth - 1))));
  }
  // It evaluates each recipe that node 0 is asked for.
  Value force(size_t reader, Value value) {
    const heap::Handle handle = heaps_[reader].keep(value);
    heaps_[reader].force(value);
    for (const heap::Handle& recipe : std::exchange(heaps_[0].wanted, {})) {
      if (recipe.get().header().is_thunk())
        heaps_[0].machine.resolve(recipe.get(), numbered(heaps_[0], kLevels));
    }
    return heaps_[reader].force(handle.get());
  }
  void read(size_t reader, const heap::Handle& root, int64_t number) {
    Value place = force(reader, root.get());
    for (int level = kLevels; level-- > 0;) place = force(reader, place.pointer(number >> level & 1));
    const heap::Handle leaf = heaps_[reader].keep(place);
    ASSERT_EQ(force(reader, place.pointer(0)), Value::small_word(number));
    int64_t cells = 0;
    for (place = force(reader, leaf.get().pointer(1)); !place.is_immediate();
         place = force(reader, place.pointer(1)))
      ++cells;
    ASSERT_EQ(cells, number % 40);
  }
  void read_all(size_t reader, const heap::Handle& root) {
    for (int64_t number = 0; number < 1 << kLevels; number += 3) read(reader, root, number);
    EXPECT_EQ(counters(heaps_[0]).repairs, 1);
  }

  RegionHeaps heaps_{3, GetParam()};
  heap::Handle home_ = result(heaps_, 1, numbered(heaps_[1], kLevels));
};
INSTANTIATE_TEST_SUITE_P(Sizes, LostRegion, testing::Values(0, 100));

TEST_P(LostRegion, EachReferenceFindsItsOwnPlaceInOneEvaluation) {
  read(0, home_, 39);
  heaps_.collect_everywhere();
  heaps_.kill(1);
  read_all(0, home_);
}

TEST_P(LostRegion, AThirdNodeIsServedByTheLender) {
  const auto shared = heaps_.share(0, 2, home_.get());
  read(2, shared.value, 39);
  heaps_.collect_everywhere();
  heaps_.kill(1);
  read_all(2, shared.value);
}

TEST_P(LostRegion, OneThatIsCollectedEarlyIsRepairedLikeADeath) {
  read(0, home_, 39);
  heaps_[1].graph.drop_references(0, 1);
  heaps_.collect_everywhere();
  read_all(0, home_);
}

TEST(LostRegions, WhatHasArrivedIsPassedOnInFewWaits) {
  RegionHeaps heaps(3);
  const heap::Handle home = result(heaps, 1, tree(heaps[1], kDepth));
  for (int number = 0; number < 30; ++number) probe(heaps[0], home.get(), number);
  heaps.kill(1);
  EXPECT_EQ(sum(heaps[2], heaps.share(0, 2, home.get()).value.get()), kLeaves);
  EXPECT_LT(counters(heaps[2]).fetch_round_trips, 20);
  EXPECT_EQ(counters(heaps[0]).repairs, 0);
}

TEST(LostRegions, BytesThatManyShareAreRepairedOnce) {
  constexpr size_t kSlices = 100;
  const std::string text(1'000'000, 'x');
  RegionHeaps heaps(3);
  const auto slices = [&](Heaps::Node& node) {
    const Value bytes = node.machine.heap().make_bytes(text);
    const Value array = node.machine.heap().allocate(Header::make(Kind::Array, 50 * kSlices));
    for (Value& slice : array.pointers()) slice = boxed(node, bytes);
    return array;
  };
  const heap::Handle home = result(heaps, 1, slices(heaps[1]));
  const auto shared = heaps.share(0, 2, home.get());
  ASSERT_TRUE(heaps[2].force(shared.value.get()).is_evaluated());
  const heap::Handle array = heaps[2].keep(shared.value.get());
  heaps[2].graph.shed();
  heaps.kill(1);
  const auto bytes_of = [&](size_t slice) {
    return heaps[2].force(heaps[2].force(array.get().pointer(slice)).pointer(0));
  };
  bytes_of(0);
  ASSERT_FALSE(heaps[0].wanted.empty());
  heaps[0].machine.resolve(heaps[0].wanted.front().get(), slices(heaps[0]));
  for (size_t slice = 0; slice < kSlices; ++slice) ASSERT_TRUE(bytes_of(slice).bytes() == text);
  EXPECT_LT(counters(heaps[0]).bytes_sent, 2 * text.size());
}

// Depth-first, the way to a vertex passes most of the others.
TEST(LostRegions, AThunkInALargeCyclicGraphIsRepairedByItsShortestWay) {
  constexpr size_t kVertices = 60'000;
  const auto graph = [&](Heaps::Node& node, bool are_notes_lazy) {
    const Value array = node.machine.heap().allocate(Header::make(Kind::Array, kVertices));
    for (size_t i = 0; i < kVertices; ++i) {
      const Value number = Value::small_word(static_cast<int64_t>(i));
      const Value note = are_notes_lazy && i % 10'000 == 1 ? node.spark({}) : number;
      array.pointer(i) = node.make(Header::make(Kind::Constructor, 0, 3), {note, {}, {}});
    }
    for (size_t i = 0; i < 2 * kVertices; ++i)
      node.machine.heap().write(array.pointer(i / 2).pointer(1 + i % 2),
                                array.pointer(std::minstd_rand(i * i + 1)() % kVertices));
    return array;
  };
  RegionHeaps heaps(2);
  const heap::Handle home = result(heaps, 1, graph(heaps[1], true));
  for (size_t i = 0; i < kVertices; ++i) heaps[0].force(heaps[0].force(home.get()).pointer(i));
  heaps.kill(1);
  const auto note = [&](size_t i) {
    return heaps[0].force(heaps[0].force(home.get().pointer(i)).pointer(0));
  };
  for (size_t i = 1; i < kVertices; i += 10'000) note(i);
  ASSERT_FALSE(heaps[0].wanted.empty());
  heaps[0].machine.resolve(heaps[0].wanted.front().get(), graph(heaps[0], false));
  for (int64_t i = 1; i < int64_t{kVertices}; i += 10'000) EXPECT_EQ(note(i), Value::small_word(i)) << i;
}

TEST(LostRegions, WithoutARouteItIsAFailureAndNeverAPart) {
  RegionHeaps heaps(2);
  const auto shared = heaps.share(0, 1, heaps[0].machine.heap().make_bytes(std::string(1'000'000, 'x')));
  heaps.stop_bulk();
  heaps[1].force(shared.value.get());
  heaps.pass_bulk();
  heaps.kill(0);
  EXPECT_TRUE(machine::is_failure(heaps[1].force(shared.value.get())));
}

}  // namespace
}  // namespace lazuli::graph
