#include "graph/fetching/fetcher.h"
#include "graph/regions/exchange.h"
#include "graph/segments/outlets.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

// Node 0 has lent 24 sparks to three others. Each has made a list of 16 lists, and kept those.
class Sheet : public testing::Test {
 protected:
  static constexpr size_t kRows = 24;
  static constexpr size_t kColumns = 16;
  static constexpr int64_t kLength = 100;
  static constexpr size_t kPartBytes = 9 * kLength;

  Sheet() {
    std::vector<heap::Handle> borrowed;
    for (size_t row = 0; row < kRows; ++row) {
      results_.push_back(heaps_[0].keep(heaps_[0].spark({})));
      borrowed.push_back(heaps_.lend(0, maker_of(row), results_.back().get()));
    }
    for (size_t row = 0; row < kRows; ++row) {
      Heaps::Node& maker = heaps_[maker_of(row)];
      Value parts = Value::nullary(0);
      for (size_t column = 0; column < kColumns; ++column) parts = maker.pair(maker.list(kLength), parts);
      maker.machine.resolve(borrowed[row].get(), parts);
    }
    heaps_.pass(10ms);
    bytes_before_ = bytes_sent();
  }

  static size_t maker_of(size_t row) { return 1 + row % 3; }
  Value part(size_t row, size_t column) {
    Value cell = results_[row].get();
    for (size_t i = 0; i < column; ++i) cell = follow(cell.pointer(1));
    return follow(cell.pointer(0));
  }
  void read(size_t row, size_t column) { EXPECT_EQ(read_list(heaps_[0], part(row, column)), kLength); }
  size_t bytes_sent() {
    size_t bytes = 0;
    for (size_t node = 1; node < 4; ++node) bytes += heaps_[node].graph.counters().bytes_sent;
    return bytes - bytes_before_;
  }
  uint64_t waits() { return heaps_[0].graph.counters().fetch_round_trips; }

  Heaps heaps_{4};
  std::vector<heap::Handle> results_;
  size_t bytes_before_ = 0;
};

TEST_F(Sheet, AReaderOfOneColumnGetsThatAndNoOther) {
  for (size_t row = 0; row < kRows; ++row) read(row, 5);
  EXPECT_EQ(waits(), 4);
  EXPECT_LT(bytes_sent(), 2 * kRows * kPartBytes);
}

TEST_F(Sheet, AReaderOfOneRowGetsThatAndNoOther) {
  for (size_t column = 0; column < kColumns; ++column) read(7, column);
  EXPECT_EQ(waits(), 3);
  EXPECT_LT(bytes_sent(), 2 * kColumns * kPartBytes);
}

TEST_F(Sheet, AReaderOfEverythingSoonStopsWaiting) {
  for (size_t row = 0; row < kRows; ++row) {
    for (size_t column = 0; column < kColumns; ++column) read(row, column);
  }
  EXPECT_LE(waits(), 6);
}

TEST_F(Sheet, APurchaseFromANodeThatDiesIsRepairedOnlyWhenItIsNeeded) {
  read(0, 5);
  read(1, 5);
  read(7, 5);
  heaps_[3].is_dead = true;
  read(3, 5);
  heaps_.kill(3);
  heaps_.settle();
  EXPECT_EQ(heaps_[0].graph.counters().repairs, 0);
  read(4, 5);
  heaps_[0].graph.on_blocked(part(5, 5), true);
  heaps_.settle();
  EXPECT_EQ(heaps_[0].graph.counters().repairs, 1);
}

// A part that a deposit mentions belongs to no packet's frontier.
TEST(LazyPart, MayBeNeededAfterItsPurchaseThoughItHasNoFrontier) {
  Heaps heaps(2);
  Tables tables({.self = Heaps::peer(0), .root = Heaps::peer(0)}, heaps[0].machine, heaps[0]);
  Unpacker unpacker(tables);
  Segments segments(tables);
  Outlets outlets(tables, segments, {});
  Intakes intakes(tables, segments, outlets);
  Sheets sheets(tables);
  RegionExchange exchange(tables);
  Fetcher fetcher(tables, unpacker, intakes, sheets, exchange.buyer());
  const PeerId maker = tables.links.id_of(Heaps::peer(1));
  const Placeholder& part =
      tables.placeholders.make({.address = {maker, 1},
                                .source = maker,
                                .is_lazy = true,
                                .wish = {.budget_bytes = kFirstPacketBytes, .goes_on = true}},
                               {});
  fetcher.want(part.remote, /*demanded=*/true);
  EXPECT_EQ(part.asked, maker);
}

TEST(OwnResults, AReaderOfOneColumnGetsNoOtherFromTheMakerOfTheSparks) {
  constexpr size_t kSide = 16;
  constexpr int64_t kLength = 300;
  Heaps heaps(2);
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

}  // namespace
}  // namespace lazuli::graph
