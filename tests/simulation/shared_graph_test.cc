// A cyclic graph that every spark walks.
#include <gtest/gtest.h>

#include "simulation/trial.h"
#include "store/encoding.h"

namespace lazuli::simulation {
namespace {

// About one seed in four leaves a reader with gaps in its copy, as these did when they were chosen.
class SharedGraph : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seed, SharedGraph, testing::Values(1, 6, 8));

TEST_P(SharedGraph, OneThatPacketsCutIsNeitherSealedNorSentAgainAtEachCut) {
  spdlog::set_level(spdlog::level::off);
  const Program program =
      Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/CyclicGraph.hs", {});
  const ClusterOptions options{
      .nodes = 4,
      .settings = {.evaluators = 2, .memory_limit_bytes = size_t{256} << 20, .safe_points_per_run = 500},
      .slice = 20us};
  Cluster cluster(GetParam(), options, program);
  cluster.submit({});
  ASSERT_TRUE(cluster.run_until_answered(cluster.network().now() + 15s));
  EXPECT_EQ(cluster.answer(), program.evaluate());
  // About 30 are needed, and one for each cut would be thousands.
  EXPECT_LT(store::counter(cluster.status().stats(), "regions"), 500);
  EXPECT_LT(cluster.status().stats().graph_bytes_sent(), 60'000'000);  // It takes 7 MB for each reader.
}

}  // namespace
}  // namespace lazuli::simulation
