// A heap that is walked again and again moves to the nodes that wait for it. See Note [Slack].
#include <gtest/gtest.h>

#include "policy/spreading.h"
#include "simulation/repairs_only.h"
#include "simulation/targets.h"
#include "simulation/trial.h"
#include "store/encoding.h"

namespace lazuli::simulation {
namespace {

constexpr size_t kNodes = 6;
constexpr size_t kHeapBytes = size_t{16} << 20;

Program uneven(const char* rounds) {
  spdlog::set_level(spdlog::level::off);
  return Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "bench/workloads/bigheap/Uneven.hs",
                          {"18", "8", "1", rounds});
}

// An object is walked in about 0.6 microseconds, so no spark is worth a copy of its input.
ClusterOptions options(size_t nodes) {
  return {.nodes = nodes,
          .settings = {.evaluators = 1, .memory_limit_bytes = 256 << 20, .safe_points_per_run = 10'000},
          .slice = 100us};
}

// The root has built the tree when the others start.
void join_late(Cluster& cluster) {
  cluster.submit();
  cluster.run_until_answered(cluster.network().now() + 1s);
  for (size_t node = 1; node < kNodes; ++node) cluster.start_node(node);
}

TEST(Spreading, AHeapMovesToNodesThatJoin) {
  const Program program = uneven("14");
  Cluster cluster(1, options(1), program);
  join_late(cluster);
  ASSERT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
  EXPECT_EQ(cluster.answer(), program.evaluate());
  const store::Stats& stats = cluster.status().stats();
  EXPECT_EQ(stats.nodes_used(), kNodes);
  EXPECT_GT(store::counter(stats, "given_bytes"), kHeapBytes / 2);
  // No part keeps moving.
  EXPECT_LT(store::counter(stats, "given_bytes"), 2 * kHeapBytes);
  aim_above("threads at work, with five nodes that join late",
            store::counter(stats, "work_seconds") / stats.run_seconds(), 1.8);
}

TEST(Spreading, AShortJobMovesNothing) {
  const Program program = uneven("2");
  Cluster cluster(1, options(kNodes), program);
  cluster.submit();
  ASSERT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
  EXPECT_EQ(store::counter(cluster.status().stats(), "gifts"), 0);
}

TEST(Spreading, TheLossOfEveryTakerSendsNoJobBack) {
  const RepairsOnly repairs_only;
  const Program program = uneven("8");
  Cluster cluster(1, options(1), program);
  join_late(cluster);
  ASSERT_TRUE(cluster.run_until_answered(kNever, [&] {
    return !cluster.heaps(0).empty() && cluster.heaps(0).front()->counters().given_bytes > kHeapBytes / 8;
  }));
  cluster.run_until_answered(cluster.network().now() + 100ms);
  for (size_t node = 1; node < kNodes; ++node) cluster.network().crash(cluster.address(node));
  ASSERT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
  EXPECT_EQ(cluster.answer(), program.evaluate());
  EXPECT_GT(cluster.status().stats().repairs(), 0);
  EXPECT_EQ(later_runs(cluster.status().stats()), 0);
}

}  // namespace
}  // namespace lazuli::simulation
