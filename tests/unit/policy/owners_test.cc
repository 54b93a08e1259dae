#include "policy/owners.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "policy/owner_speeds.h"

namespace lazuli::policy {
namespace {

constexpr size_t kShards = 1024;

TEST(Owners, AModestTableStaysHomeWhileSparksKeepTheNodesBusy) {
  EXPECT_TRUE(spreads({.shards = 32}));
  EXPECT_FALSE(spreads({.shards = 32, .spark_age = 10ms}));
  EXPECT_FALSE(spreads({.shards = 32, .waiting_work = 1s}));
  EXPECT_TRUE(spreads({.shards = 32, .spark_age = 1s}));
  EXPECT_TRUE(spreads({.shards = 64, .spark_age = 10ms, .waiting_work = 1s}));
}

TEST(Owners, OnlyANodeThatIsFarBehindSharesItsSources) {
  EXPECT_EQ(sources_to_share({.begun = 1, .waiting = 8, .so_far = 1s}), 4);
  EXPECT_EQ(sources_to_share({.begun = 1, .waiting = 1, .so_far = 1s}), 1);
  EXPECT_EQ(sources_to_share({.begun = 1, .waiting = 0, .so_far = 1s}), 0);
  EXPECT_EQ(sources_to_share({.begun = 10, .waiting = 8, .so_far = 1s}), 0);
  EXPECT_EQ(sources_to_share({.begun = 1, .waiting = 8, .so_far = 1ms}), 0);
  EXPECT_EQ(sources_to_share({.begun = 10, .waiting = 8, .so_far = 2s}), 4);
  EXPECT_EQ(sources_to_share({.begun = 30, .waiting = 8, .so_far = 20s}), 0);
}

TEST(Owners, PausesWaitOnlyWhileEveryThreadHasAnotherShardToRun) {
  EXPECT_GT(gap_between_pauses(1ms, 8, 8), 10ms);
  EXPECT_GT(gap_between_pauses(1ms, 1, 1), 10ms);
  EXPECT_EQ(gap_between_pauses(1ms, 7, 8), 0ms);
  EXPECT_EQ(gap_between_pauses(1ms, 0, 1), 0ms);
  EXPECT_EQ(gap_between_pauses(1s, 8, 8), 0ms);
}

constexpr double kGigabyte = 1e9;

// Each node has a gigabyte, and the first is the maker.
std::vector<double> shares_at(const std::vector<double>& speeds, double table_bytes = 0) {
  std::vector<Candidate> candidates;
  for (const double speed : speeds) candidates.push_back({speed, kGigabyte, candidates.empty()});
  return shares(candidates, table_bytes);
}

std::vector<double> equal_shares(size_t nodes) { return shares_at(std::vector<double>(nodes, 1)); }

TEST(Owners, TheFirstNodesOwnEqualStretchesThatOutlastASplit) {
  const std::vector<size_t> coarse = owners(32, equal_shares(8));
  const std::vector<size_t> fine = owners(kShards, equal_shares(8), coarse);
  for (size_t shard = 0; shard < kShards; ++shard) {
    EXPECT_EQ(fine[shard], shard * 8 / kShards);
    EXPECT_EQ(fine[shard], coarse[shard * 32 / kShards]);
  }
}

TEST(Owners, AnAbsentNodesShardsGoEvenlyToAllAndNoOtherMoves) {
  std::vector<double> speeds(9, 1);
  const std::vector<size_t> before = owners(kShards, shares_at(speeds));
  speeds[4] = 0;
  const std::vector<size_t> after = owners(kShards, shares_at(speeds), before);
  for (size_t shard = 0; shard < kShards; ++shard)
    EXPECT_EQ(after[shard] != before[shard], before[shard] == 4);
  for (const size_t place : {0, 3, 8}) EXPECT_EQ(std::ranges::count(after, place), 128);
}

TEST(Owners, ALaterNodeTakesItsShareAndNoOtherShardMoves) {
  const std::vector<size_t> before = owners(kShards, equal_shares(7));
  const std::vector<size_t> after = owners(kShards, equal_shares(8), before);
  for (size_t shard = 0; shard < kShards; ++shard)
    EXPECT_TRUE(after[shard] == before[shard] || after[shard] == 7);
  EXPECT_EQ(std::ranges::count(after, 7), 128);
}

TEST(Owners, NothingMovesWhileTheSharesStayTheSame) {
  for (const size_t nodes : {3, 7, 100, 2000}) {
    const std::vector<size_t> before = owners(kShards, equal_shares(nodes));
    EXPECT_EQ(owners(kShards, equal_shares(nodes), before), before) << nodes;
  }
}

TEST(Owners, StretchesStayFewWhileNodesAreReplaced) {
  constexpr size_t kNodes = 16;
  std::vector<double> speeds(kNodes, 1);
  std::vector<size_t> owner = owners(kShards, shares_at(speeds));
  for (size_t turn = 0; turn < 200; ++turn) {
    speeds[owner[turn * 397 % kShards]] = 0;
    owner = owners(kShards, shares_at(speeds), owner);
    speeds.push_back(1);
    owner = owners(kShards, shares_at(speeds), owner);
    std::vector<size_t> stretches;
    std::ranges::unique_copy(owner, std::back_inserter(stretches));
    ASSERT_LE(stretches.size(), 2 * kNodes) << turn;
  }
}

TEST(Shares, FollowTheSpeedsDownToNone) {
  EXPECT_NEAR(shares_at({3, 3, 3, 1})[3], 0.1, 1e-9);
  EXPECT_EQ(shares_at({1, 1, 0.1, 0.1})[3], 0);
  EXPECT_NEAR(shares_at({1, 1, 0.1, 0.1})[0], 0.5, 1e-6);
  EXPECT_GT(shares_at({0.1, 1, 1})[0], 0);
}

TEST(Shares, GiveASlowNodeWhatDoesNotFitInTheOthers) {
  const std::vector<double> found = shares_at({1, 1, 0.1, 0.1}, 1.25 * kGigabyte);
  EXPECT_NEAR(found[0], 0.4, 1e-6);
  EXPECT_NEAR(found[3], 0.1, 1e-6);
}

TEST(Shares, GiveASmallNodeLessOnlyOfALargeTable) {
  const std::array<Candidate, 3> nodes{{{1, 8 * kGigabyte, true}, {1, 8 * kGigabyte}, {1, kGigabyte}}};
  EXPECT_NEAR(shares(nodes, kGigabyte)[2], 1.0 / 3, 1e-6);
  EXPECT_NEAR(shares(nodes, 5 * kGigabyte)[2], 0.1, 1e-6);
  const std::vector<double> overfull = shares(nodes, 50 * kGigabyte);
  EXPECT_NEAR(std::reduce(overfull.begin(), overfull.end()), 1, 1e-6);
}

TEST(Speeds, ANodeThatOthersHaveHelpedCountsAsLate) {
  const std::array<Delivery, 3> deliveries{{{0.25, 300, 120ms}, {0.5, 600, 120ms}, {0.25, 100, 120ms}}};
  EXPECT_NEAR(lateness(deliveries, 64)[1], 1, 1e-3);
  EXPECT_NEAR(lateness(deliveries, 64)[2], 3, 1e-3);
  EXPECT_TRUE(lateness(deliveries, 8).empty());
}

TEST(Speeds, ChangeOnlyIfMostRoundsAgree) {
  EXPECT_EQ(judged_speed(4, 4, true, {1, 9, 8}, Evidence::kLong), 4);
  EXPECT_EQ(judged_speed(4, 4, true, {2, 1.5, 8}, Evidence::kLong), 2);
  EXPECT_EQ(judged_speed(4, 4, true, {2, 1.5, 8}, Evidence::kShort), 4);
  EXPECT_EQ(judged_speed(4, 4, true, {4, 3, 8}, Evidence::kShort), 1);
  EXPECT_EQ(judged_speed(1, 4, true, {2, 1.5, 8}, Evidence::kShort), 0.5);
  EXPECT_EQ(judged_speed(2, 4, true, {0.5, 0.4, 0.6}, Evidence::kLong), 4);
  EXPECT_EQ(judged_speed(4, 4, true, {0.5, 0.4, 0.6}, Evidence::kLong), 4);
  EXPECT_EQ(judged_speed(4, 4, may_lead(false, 4), {0.2, 0.4, 0.3}, Evidence::kLong), 8);
  EXPECT_EQ(judged_speed(4, 4, may_lead(true, 4), {0.2, 0.4, 0.3}, Evidence::kLong), 4);
  EXPECT_EQ(judged_speed(4, 4, may_lead(false, 200), {0.2, 0.4, 0.3}, Evidence::kLong), 4);
}

}  // namespace
}  // namespace lazuli::policy
