#include "policy/snapshots.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace lazuli::policy {
namespace {

using testing::ElementsAre;

constexpr uint64_t kGiB = uint64_t{1} << 30;

TEST(Snapshots, CostAFiftiethAtMostAndRiskLittleOfTheRun) {
  EXPECT_EQ(snapshot_interval(1h, {.evaluators = 3s}), 150s);
  EXPECT_EQ(snapshot_interval(64s, {.evaluators = 1ms}), 2s);
  EXPECT_EQ(snapshot_interval(100h, {.evaluators = 1ms}), 30s);
}

TEST(Snapshots, ArePassedOverAsTroublesMount) {
  EXPECT_TRUE(may_restore(6, 5, /*is_newest=*/true));
  EXPECT_FALSE(may_restore(7, 5, /*is_newest=*/true));
  EXPECT_TRUE(may_restore(7, 5, /*is_newest=*/false));
  EXPECT_FALSE(may_restore(8, 5, /*is_newest=*/false));
}

TEST(Snapshots, SpreadTheirPartsByWeight) {
  EXPECT_THAT(place_parts(std::vector<uint64_t>{1, 1, 1}, 5), ElementsAre(0, 1, 2));
  EXPECT_THAT(place_parts(std::vector<uint64_t>{1, kGiB, 4 * kGiB, 2 * kGiB}, 2), ElementsAre(0, 0, 1, 0));
}

TEST(Snapshots, WaitForNodesOnlyIfTooManyAreMissing) {
  const std::vector<uint64_t> parts(8, kGiB);
  EXPECT_EQ(wait_for_hosts(parts, 7, 8 * kGiB), 0s);
  EXPECT_LT(wait_for_hosts(parts, 2, 8 * kGiB), 1s);
  EXPECT_GT(wait_for_hosts(parts, 2, 4 * kGiB), 10s);
}

}  // namespace
}  // namespace lazuli::policy
