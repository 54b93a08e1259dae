#include "policy/snapshots.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

namespace lazuli::policy {
namespace {

using testing::ElementsAre;

constexpr uint64_t kGiB = uint64_t{1} << 30;

TEST(Snapshots, CostAFiftiethAtMostAndRiskLittleOfTheRun) {
  EXPECT_EQ(snapshot_interval(1h, {.evaluators = 3s}), 150s);
  EXPECT_EQ(snapshot_interval(64s, {.evaluators = 1ms}), 2s);
  EXPECT_EQ(snapshot_interval(100h, {.evaluators = 1ms}), 30s);
}

TEST(Snapshots, WaitUntilTheHeapsPresentSizeIsPaidFor) {
  EXPECT_GT(snapshot_interval(0s, {}, kGiB), 10s);
  const SnapshotCost last{.evaluators = 1s, .heap_bytes = kGiB};
  EXPECT_EQ(snapshot_interval(0s, last, kGiB), 50s);
  EXPECT_GT(snapshot_interval(0s, last, 4 * kGiB), 190s);
}

TEST(Snapshots, ComeSoonerWhileTheRunHasSpentLessThanItsShare) {
  EXPECT_EQ(snapshot_interval(1h, {.evaluators = 3s, .spent = 3s}), 50s);
  EXPECT_EQ(snapshot_interval(1h, {.evaluators = 3s, .spent = 71s}), 100s);
  EXPECT_EQ(snapshot_interval(1h, {.evaluators = 3s, .spent = 80s}), 150s);
}

TEST(Snapshots, OfASmallHeapHaveAnEarlySecond) {
  const SnapshotCost first{.evaluators = 50ms, .elapsed = 60ms, .is_first = true};
  EXPECT_EQ(snapshot_interval(300ms, first, kGiB / 20), 900ms);
  EXPECT_GT(snapshot_interval(300ms, first, kGiB), 1min);
}

TEST(Snapshots, FollowTheRateOfLosses) {
  const SnapshotCost last{.evaluators = 2s};
  EXPECT_EQ(snapshot_interval(1h, last, 0, {.losses = 4.5, .watched = 400s}), 20s);
  EXPECT_EQ(snapshot_interval(1h, last, 0, {.losses = 1, .watched = 100h}), 100s);
  EXPECT_EQ(snapshot_interval(1h, last, 0, {.losses = 8, .watched = 1s}), 4s);
}

TEST(Snapshots, ComeEarlyAfterARunThatSavedNothing) {
  EXPECT_EQ(snapshot_interval(0s, {}, 8 * kGiB, {.futile_runs = 1, .futile_time = 6s}), 3s);
}

TEST(Snapshots, ComeWithinTenMinutesOrWhatTheJobAsksFor) {
  EXPECT_LT(longest_snapshot_interval(0s, {.evaluators = 2min}), 10min);
  EXPECT_LT(longest_snapshot_interval(1h, {}), 10min);
  EXPECT_EQ(longest_snapshot_interval(4s, {.evaluators = 2s}), 4s);
  EXPECT_EQ(longest_snapshot_interval(4s, {.evaluators = 20s}), 21s);
}

TEST(Losses, FadeOnceTheirRateChanges) {
  LossRecord record = LossRecord().after(24h, 0);
  EXPECT_EQ(record.time_between_losses(), std::nullopt);
  for (int loss = 0; loss < 80; ++loss) record = record.after(10s, 1);
  EXPECT_LT(record.time_between_losses(), 15s);
}

TEST(Losses, SendAJobBackOnlyIfThatIsFarBelowTheStake) {
  EXPECT_TRUE(should_go_back(1min, 10s, 0));
  EXPECT_FALSE(should_go_back(1min, 30s, 0));
  EXPECT_FALSE(should_go_back(1min, 10s, /*futile_runs=*/5));
  EXPECT_TRUE(should_go_back_from_dead_end(1min, 30s));
}

TEST(Losses, OfValuesAreNotRepairedToSaveAFewSeconds) {
  EXPECT_TRUE(should_go_back(stake_of(kUnboundedStake, 2s), 2s, 0));
  EXPECT_FALSE(should_go_back(stake_of(kUnboundedStake, 2min), 1min, 0));
  EXPECT_FALSE(should_go_back(stake_of(1s, 2s), 2s, 0));
}

TEST(Snapshots, BeginInTimeToBeCommittedBeforeALoss) {
  const SnapshotCost last{.evaluators = 1s, .elapsed = 3s, .heap_bytes = kGiB};
  EXPECT_GT(lead_before_loss(last, kGiB), 3s);
  EXPECT_GT(lead_before_loss(last, 2 * kGiB), lead_before_loss(last, kGiB) + 1s);
}

TEST(Snapshots, BeforeALossMayTakeTwiceAsLongAsExpectedIfMuchIsUnsaved) {
  const SnapshotCost last{.evaluators = 1s, .elapsed = 1s, .heap_bytes = kGiB};
  EXPECT_LT(lead_before_loss(last, kGiB, 2s), 1500ms);
  EXPECT_GT(lead_before_loss(last, kGiB, 15s), 2s);
  EXPECT_EQ(lead_before_loss(last, kGiB, 1h), lead_before_loss(last, kGiB, 15s));
}

TEST(Snapshots, WaitForASuccessorOnlyIfAHostWouldLoadTwoLargeParts) {
  const auto wait = [](const std::vector<uint64_t>& parts, size_t nodes) {
    return wait_for_successors(place_parts(parts, std::vector<uint64_t>(nodes, 8 * kGiB)).excess_bytes, 1);
  };
  EXPECT_GT(wait({kGiB, kGiB, kGiB}, 2), 1s);
  EXPECT_EQ(wait({kGiB, kGiB, kGiB}, 3), 0s);
  EXPECT_LT(wait({kGiB, kGiB, 1000}, 2), 1ms);
}

TEST(Snapshots, ArePassedOverAsTroublesMount) {
  EXPECT_TRUE(may_restore(6, 5, /*is_newest=*/true));
  EXPECT_FALSE(may_restore(7, 5, /*is_newest=*/true));
  EXPECT_TRUE(may_restore(7, 5, /*is_newest=*/false));
  EXPECT_FALSE(may_restore(8, 5, /*is_newest=*/false));
}

using Bytes = std::vector<uint64_t>;

TEST(Snapshots, SpreadTheirPartsByWeight) {
  EXPECT_THAT(place_parts(Bytes{1, 1, 1}, Bytes(5, kGiB)).hosts, ElementsAre(0, 1, 2));
  EXPECT_THAT(place_parts(Bytes{1, kGiB, 4 * kGiB, 2 * kGiB}, Bytes(2, 64 * kGiB)).hosts,
              ElementsAre(0, 0, 1, 0));
}

TEST(Snapshots, PutTheirPartsWhereThereIsRoom) {
  EXPECT_THAT(place_parts(Bytes(2, kGiB), Bytes{8 * kGiB, kGiB / 2}).hosts, ElementsAre(0, 0));
  EXPECT_TRUE(place_parts(Bytes(2, kGiB), Bytes{8 * kGiB, 0}).fits);
  EXPECT_FALSE(place_parts(Bytes(2, kGiB), Bytes{kGiB / 2, 8 * kGiB}).fits);
  EXPECT_FALSE(place_parts(Bytes(3, 2 * kGiB), Bytes(2, 3 * kGiB)).fits);
}

TEST(Snapshots, OverloadAHostIfTheOthersHaveRoomForTheExcess) {
  const Placement placement = place_parts(Bytes(8, 5 * kGiB), Bytes(7, 8 * kGiB));
  EXPECT_TRUE(placement.fits);
  EXPECT_GT(placement.crowded_share, 40.0 / 56);
  EXPECT_GT(placement.wait, 10s);
  EXPECT_FALSE(place_parts(Bytes(8, 5 * kGiB), Bytes(5, 8 * kGiB)).fits);
  EXPECT_EQ(place_parts(Bytes(8, kGiB), Bytes(7, 8 * kGiB)).crowded_share, 0);
}

TEST(Snapshots, HoldUpAStopOnlyToSaveMuchMoreTimeThanThat) {
  EXPECT_GT(parting_patience(10min, 2min, {}, kGiB), 2s);
  EXPECT_LE(parting_patience(100h, 50h, {.elapsed = 50s}, kGiB), 1min);
  EXPECT_EQ(parting_patience(1h, 30s, {}, 0), 0s);
  EXPECT_EQ(parting_patience(10s, 10s, {}, 20 * kGiB), 0s);
  EXPECT_GT(parting_patience(10min, 2min, {}, kGiB, /*link_bytes_per_second=*/100e6), 2s);
  EXPECT_EQ(parting_patience(10min, 2min, {}, kGiB, /*link_bytes_per_second=*/1e6), 0s);
}

TEST(Snapshots, WaitForNodesOnlyIfTooManyAreMissing) {
  const Bytes parts(8, kGiB);
  EXPECT_EQ(place_parts(parts, Bytes(7, 8 * kGiB)).wait, 0s);
  EXPECT_LT(place_parts(parts, Bytes(2, 8 * kGiB)).wait, 1s);
  EXPECT_GT(place_parts(parts, Bytes(2, 5 * kGiB)).wait, 10s);
}

TEST(Snapshots, WaitForNoMoreRoomThanWroteThem) {
  const Bytes parts(3, 2 * kGiB);
  const Bytes nodes(2, 4 * kGiB);
  EXPECT_GT(place_parts(parts, nodes, {}, {}, 12 * kGiB).wait, 10s);
  EXPECT_EQ(place_parts(parts, nodes, {}, {}, 8 * kGiB).wait, 0s);
}

TEST(Partners, AreOnOtherMachinesAndShareTheLoad) {
  const std::vector<uint32_t> machines{1, 1, 2, 2, 3, 3, 4, 4};
  for (size_t writer = 0; writer < machines.size(); ++writer) {
    const Partnership plan = choose_partners(machines, writer);
    EXPECT_EQ(plan.wanted, 1);
    EXPECT_EQ(plan.candidates.front(), (writer + 4) % 8);
    for (const size_t node : plan.candidates) EXPECT_NE(machines[node], machines[writer]);
  }
  EXPECT_EQ(choose_partners(std::vector<uint32_t>{1}, 0).wanted, 0);
  EXPECT_EQ(choose_partners(std::vector<uint32_t>{1, 1}, 0).candidates, std::vector<size_t>{1});
}

TEST(Losses, ARepairHoldsARunUpOnlyIfItsNodesFallIdle) {
  EXPECT_FALSE(is_held_up_by_repair({30, 10s}, {50, 20s}));
  EXPECT_TRUE(is_held_up_by_repair({30, 10s}, {20, 20s}));
  EXPECT_TRUE(is_held_up_by_repair({0, 100ms}, {20, 20s}));
}

TEST(MemoEntries, AreSavedAsFarAsTheRunHasEarnedThem) {
  MemoEntries entries{
      .own_bytes = 40'000'000, .group_bytes = 320'000'000, .limit_bytes = size_t{4} << 30, .age = 15s};
  EXPECT_LT(share_of_memo_entries(entries), 0.25);
  entries.is_restored = true;
  EXPECT_EQ(share_of_memo_entries(entries), 1);
  entries.age = 1s;
  EXPECT_LT(share_of_memo_entries(entries), 0.1);
}

TEST(Partners, OutnumberATenthOfTheMachinesOrElseFormClosedGroups) {
  for (const size_t count : {10, 11, 20, 30, 300}) {
    std::vector<uint32_t> machines(count);
    std::iota(machines.begin(), machines.end(), 0);
    EXPECT_EQ(choose_partners(machines, 0).wanted, std::min<size_t>((count + 9) / 10, 3));
    if (count < 300) continue;
    const std::vector<size_t> candidates = choose_partners(machines, 160).candidates;
    EXPECT_EQ(std::vector(candidates.begin(), candidates.begin() + 3), (std::vector<size_t>{235, 10, 85}));
  }
}

}  // namespace
}  // namespace lazuli::policy
