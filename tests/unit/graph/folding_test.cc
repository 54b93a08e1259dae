#include <gtest/gtest.h>

#include "graph/names/tables.h"
#include "graph/snapshots/crossings.h"
#include "simulation/known_bug.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

// Node 1 has an array with a placeholder for each element.
class Folding : public testing::Test {
 protected:
  static constexpr int64_t kLength = 5000;

  Folding() {
    const heap::Handle original = heaps_[0].keep(heaps_[0].make(Header::make(Kind::Array, kLength), {}));
    for (int64_t i = 0; i < kLength; ++i)
      original.get().pointer(i) = heaps_[0].pair(Value::small_word(i), {});
    array_ = heaps_[1].keep(heaps_[1].force(heaps_.share(0, 1, original.get()).value.get()));
  }

  Heaps heaps_{2, /*packet_bytes=*/1, {kSpark}, /*has_regions=*/false};
  Placeholders& placeholders_ = heaps_[1].graph.innards().tables.placeholders;
  heap::Handle array_;
};

TEST_F(Folding, AFullNodeKeepsLittleForEachElementAndStillFindsThemAll) {
  ASSERT_GE(placeholders_.size(), kLength);
  heaps_[1].graph.shed(true);
  heaps_.collect_everywhere();
  EXPECT_LT(placeholders_.bytes(), 24 * kLength);
  for (int64_t turn = 0; turn < kLength; ++turn) {
    if (turn % 100 == 0) heaps_[1].graph.shed(true);
    const int64_t index = turn * 7919 % kLength;
    ASSERT_EQ(heaps_[1].force(array_.get().pointer(index)).pointer(0), Value::small_word(index));
  }
  EXPECT_EQ(heaps_[1].graph.counters().detours, 0);
}

// Nothing of this can be spilled, so an array that is long enough still fills its reader.
TEST_F(Folding, UnreadElementsTakeNoMoreThanTheirArray) {
  heaps_[1].graph.shed(true);
  heaps_.collect_everywhere();
  const size_t bytes_each =
      (placeholders_.bytes() + heaps_[1].machine.heap().statistics().live_bytes) / kLength;
  EXPECT_LT(bytes_each, 90);
  KNOWN_BUG(EXPECT_LE(bytes_each, 2 * sizeof(Value)), "bytes_each");
}

TEST_F(Folding, RecordsThatDieFoldedReleaseTheirHolds) {
  const Directory& home = heaps_[0].graph.innards().tables.directory;
  heaps_[1].graph.shed(true);
  ASSERT_GE(home.holds().size(), kLength);
  array_ = {};
  heaps_.collect_everywhere();
  heaps_.collect_everywhere();
  EXPECT_EQ(placeholders_.bytes(), 0);
  EXPECT_EQ(home.holds().size(), 0);
}

}  // namespace
}  // namespace lazuli::graph
