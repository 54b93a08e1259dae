// A job that runs out of memory where one node is larger than the other.
#include <gmock/gmock.h>

#include "simulation/scratch_vault.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

TEST(UnequalNodes, AJobThatFitsNeitherGetsItsRunWithoutSparksAndFails) {
  spdlog::set_level(spdlog::level::off);
  const Program program = Program::compile(
      std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Late.hs", {"2000000", "2000000"});
  // The program prefers one of the nodes as its root.
  for (const size_t small : {0, 1}) {
    SCOPED_TRACE(small);
    const ScratchVault vault;
    Cluster cluster(1,
                    {.nodes = 2,
                     .settings = {.snapshots = {.vault = vault.options(), .interval = 500ms},
                                  .nursery_bytes = 64 << 10,
                                  .safe_points_per_run = 500},
                     .slice = 1ms,
                     .adjust =
                         [small](size_t node, node::Settings& settings) {
                           settings.memory_limit_bytes = node == small ? 4 << 20 : 6 << 20;
                         }},
                    program);
    cluster.submit();
    ASSERT_TRUE(cluster.run_until_answered(cluster.network().now() + 1min));
    EXPECT_THAT(cluster.answer().error, testing::HasSubstr("out of memory"));
    const store::Stats& stats = cluster.status().stats();
    EXPECT_EQ(cluster.status().root(), fmt::format("node{}", 1 - small));
    EXPECT_THAT(stats.log(), testing::HasSubstr("without its sparks"));
    // It begins on node0. From the larger node it has no reason to move.
    if (small == 0) {
      EXPECT_GT(store::counter(stats, "rollbacks"), 0);
    } else {
      EXPECT_EQ(store::counter(stats, "rollbacks") + static_cast<double>(stats.restarts()), 1);
    }
  }
}

}  // namespace
}  // namespace lazuli::simulation
