#include "policy/owners.h"

#include <gtest/gtest.h>

#include <algorithm>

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
}

TEST(Owners, TheFirstNodesOwnEqualStretchesThatOutlastASplit) {
  const std::vector<bool> eight(8, true);
  const std::vector<size_t> coarse = owners(32, 8, eight);
  const std::vector<size_t> fine = owners(kShards, 8, eight);
  for (size_t shard = 0; shard < kShards; ++shard) {
    EXPECT_EQ(fine[shard], shard * 8 / kShards);
    EXPECT_EQ(fine[shard], coarse[shard * 32 / kShards]);
  }
}

TEST(Owners, AnAbsentNodesShardsGoEvenlyToAllAndNoOtherMoves) {
  std::vector<bool> able(9, true);
  const std::vector<size_t> before = owners(kShards, 9, able);
  able[4] = false;
  const std::vector<size_t> after = owners(kShards, 9, able);
  for (size_t shard = 0; shard < kShards; ++shard)
    EXPECT_EQ(after[shard] != before[shard], before[shard] == 4);
  for (const size_t place : {0, 3, 8}) EXPECT_NEAR(std::ranges::count(after, place), 128, 2);
}

TEST(Owners, ALaterNodeTakesItsShareAndNoOtherShardMoves) {
  const std::vector<size_t> before = owners(kShards, 7, std::vector<bool>(7, true));
  const std::vector<size_t> after = owners(kShards, 7, std::vector<bool>(8, true));
  for (size_t shard = 0; shard < kShards; ++shard)
    EXPECT_TRUE(after[shard] == before[shard] || after[shard] == 7);
  EXPECT_NEAR(std::ranges::count(after, 7), 128, 32);
}

}  // namespace
}  // namespace lazuli::policy
