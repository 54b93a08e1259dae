// What tables cost beside other work and after a death, in virtual time.
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

Program program_at(const char* path, std::vector<std::string> arguments) {
  return Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / path, std::move(arguments));
}

// Long tasks get half of the time.
TEST(Tables, SearchesThatNothingDemandsTakeNoMoreThanTheirShare) {
  for (const auto& [discs, needed] : {std::pair("9", "2"), std::pair("10", "1")}) {
    const auto time = [&](const char* sparks) {
      const Program program = program_at("tests/simulation/Deepening.hs", {discs, sparks, needed});
      Trial trial(program, 4, 200us, {}, 1, 2);
      const Duration took = trial.finish();
      EXPECT_TRUE(trial.answer().output.ends_with("50\n"));
      return seconds(took);
    };
    EXPECT_LT(time("20"), 3 * time("0")) << discs;
  }
}

TEST(Tables, AFullMakerRepairsALostShard) {
  spdlog::set_level(spdlog::level::off);
  const Program program = program_at("bench/tables/regroup/Main.hs", {"even", "150000", "8"});
  for (const uint64_t seed : {1, 2, 3}) {
    Cluster cluster(seed,
                    {.nodes = 4,
                     .settings = {.memory_limit_bytes = size_t{12} << 20,
                                  .disk_bytes = size_t{48} << 20,
                                  .snapshots = {.interval = 1h},
                                  .nursery_bytes = 64 << 10,
                                  .safe_points_per_run = 500},
                     .slice = 20us},
                    program);
    cluster.submit();
    const auto is_due = [&] {
      const auto heaps = cluster.heaps(cluster.root().value_or(0));
      return !heaps.empty() && heaps.front()->counters().loans_made >= 24 * (8 + seed);
    };
    cluster.run_until_answered(kNever, is_due);
    ASSERT_TRUE(is_due());
    cluster.network().run_for(3ms);
    cluster.network().crash(cluster.address((cluster.root().value_or(0) + seed) % 4));
    ASSERT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
    EXPECT_EQ(cluster.answer(), program.evaluate());
    EXPECT_EQ(later_runs(cluster.status().stats()), 0) << seed << cluster.status().stats().log();
  }
}

}  // namespace
}  // namespace lazuli::simulation
