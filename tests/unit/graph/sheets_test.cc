// Reading the results of an exchange, as regions and as lazy data moves.
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

// Node 0 has lent 24 sparks to three others. Each has made a list of 16 lists, and kept those.
class Sheet : public testing::TestWithParam<bool> {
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

  Heaps heaps_{4, 0, {kSpark}, GetParam()};
  std::vector<heap::Handle> results_;
  size_t bytes_before_ = 0;
};

INSTANTIATE_TEST_SUITE_P(WithRegionsOrNot, Sheet, testing::Bool());

TEST_P(Sheet, AReaderOfOneColumnGetsThatAndNoOther) {
  for (size_t row = 0; row < kRows; ++row) read(row, 5);
  EXPECT_LE(waits(), 4);
  EXPECT_LT(bytes_sent(), 2 * kRows * kPartBytes);
}

TEST_P(Sheet, AReaderOfOneRowGetsThatAndNoOther) {
  for (size_t column = 0; column < kColumns; ++column) read(7, column);
  EXPECT_LE(waits(), 3);
  EXPECT_LT(bytes_sent(), 2 * kColumns * kPartBytes);
}

TEST_P(Sheet, AReaderOfEverythingSoonStopsWaiting) {
  for (size_t row = 0; row < kRows; ++row) {
    for (size_t column = 0; column < kColumns; ++column) read(row, column);
  }
  EXPECT_LE(waits(), 6);
}

TEST_P(Sheet, APurchaseFromANodeThatDiesIsRepairedOnlyWhenItIsNeeded) {
  heaps_[3].is_dead = true;
  for (const size_t row : {0, 1, 7, 3}) read(row, 5);
  heaps_.kill(3);
  heaps_.settle();
  EXPECT_EQ(heaps_[0].graph.counters().repairs, 0);
  read(4, 5);
  heaps_[0].force(part(5, 5));
  EXPECT_EQ(heaps_[0].graph.counters().repairs, 1);
}

}  // namespace
}  // namespace lazuli::graph
