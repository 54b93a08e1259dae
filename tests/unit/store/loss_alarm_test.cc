// The warning that results may be lost, in whatever order the replicas start and meet.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "unit/store/world.h"

namespace lazuli::store {
namespace {

constexpr uint64_t kSeeds = 40;

void wipe(World& world, size_t replica) {
  world.store.kill(replica);
  world.store.disk(replica).wipe();
}

void start_in_any_order(World& world, std::mt19937_64& random) {
  std::array<size_t, kReplicas> order{};
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, random);
  for (const size_t replica : order) {
    world.store.start(replica);
    world.network.run_for(random() % 2 * (random() % 600) * 1ms);
  }
}

size_t warning_replicas(World& world) {
  world.network.run_for(3s);
  size_t count = 0;
  for (size_t replica = 0; replica < kReplicas; ++replica) {
    EXPECT_TRUE(world.store.replica(replica).merged());
    count += world.store.replica(replica).counters().results_may_be_lost ? 1 : 0;
  }
  return count;
}

TEST(LossAlarm, TwoEmptyDisksRaiseItEverywhere) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    World world(seed, 0);
    std::mt19937_64 random(seed);
    if (seed % 2 == 0) world.store.kill(2);
    wipe(world, 0);
    wipe(world, 1);
    start_in_any_order(world, random);
    EXPECT_EQ(warning_replicas(world), kReplicas) << "seed " << seed;
  }
}

TEST(LossAlarm, ANewClusterDoesNotRaiseItThoughAReplicaRestartsAsTheyMeet) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    World world(seed, 0);
    std::mt19937_64 random(seed);
    for (size_t replica = 0; replica < kReplicas; ++replica) wipe(world, replica);
    start_in_any_order(world, random);
    world.store.kill(random() % kReplicas);
    start_in_any_order(world, random);
    EXPECT_EQ(warning_replicas(world), 0) << "seed " << seed;
  }
}

TEST(LossAlarm, NorDoDisksThatAreEachReplacedAsSoonAsTheLastHasMerged) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    World world(seed, 0);
    for (size_t replica = 0; replica < kReplicas; ++replica) {
      wipe(world, replica);
      world.store.start(replica);
      ASSERT_TRUE(world.network.run_until([&] { return world.store.replica(replica).merged(); },
                                          world.network.now() + 1min));
    }
    EXPECT_EQ(warning_replicas(world), 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace lazuli::store
