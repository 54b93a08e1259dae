// One node of several evaluators, which is the default on a machine. The seeded scenarios always have peers.
#include <gmock/gmock.h>

#include "simulation/shapes.h"
#include "simulation/targets.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

TEST(LoneNode, GivesTheAnswerOfEvalForEveryShape) {
  for (const Shape& shape : compile_shapes("")) {
    for (const size_t evaluators : {2, 7}) {
      Trial trial(shape.program, 1, 200us, {}, evaluators, evaluators);
      trial.finish();
      EXPECT_EQ(trial.answer(), shape.answer) << shape.name << " on " << evaluators;
    }
  }
}

TEST(LoneNode, KeepsItsEvaluatorsBusyAndSeldomStopsThem) {
  const Program program = workload("queens", {"10", "3"});
  const Duration alone = Trial(program, 1, 20us).finish();
  Trial trial(program, 1, 20us, {}, 1, 8);
  const Duration together = trial.finish();
  aim_above("gain on 8 threads", gain(alone, together), 4);
  EXPECT_EQ(trial.stats().more().at("threads_used"), 8);
  EXPECT_LT(trial.stats().more().at("pauses"), 20 + together / 1ms);
}

// The block matches its hash, so the store would give the same bytes however often it was asked.
TEST(LoneNode, FailsAJobWhoseCodeItCannotLoadAndSaysWhy) {
  Program program = workload("queens", {"4", "1"});
  program.executable.blocks.push_back({Hash::of("not a block"), "not a block"});
  Trial trial(program, 1);
  ASSERT_TRUE(trial.run_until_answered(trial.network().now() + 60s));
  EXPECT_THAT(trial.answer().error, testing::HasSubstr("its code cannot be loaded"));
  EXPECT_EQ(later_runs(trial.stats()), 15);
}

TEST(LoneNode, AWaitForAFullDiskDoesNotCountAgainstTheTimeLimit) {
  const Program program = Program::compile(
      std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Overflow.hs", {"forM", "350", "2"});
  spdlog::set_level(spdlog::level::off);
  Cluster cluster(1,
                  {.nodes = 1,
                   .settings = {.memory_limit_bytes = 2 << 20,
                                .disk_bytes = 16 << 20,
                                .nursery_bytes = 64 << 10,
                                .safe_points_per_run = 500},
                   .slice = 1ms},
                  program);
  store::JobLimits limits;
  limits.set_seconds(15);
  cluster.submit(limits);
  EXPECT_FALSE(cluster.run_until_answered(cluster.network().now() + 30s, [&] {
    for (SimWorker* worker : cluster.node(0)->workers()) worker->fill_disk();
    return false;
  }));
  for (SimWorker* worker : cluster.node(0)->workers()) worker->free_disk();
  ASSERT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
  EXPECT_EQ(cluster.answer(), program.evaluate());
}

}  // namespace
}  // namespace lazuli::simulation
