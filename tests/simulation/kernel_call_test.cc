// Calls of kernels under seeded faults, and what they do to the choice of going back.
#include <gtest/gtest.h>

#include "base/file.h"
#include "code/compile.h"
#include "simulation/scenario.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

Shape shape_of(const std::string& name) {
  static const code::NamedBlock kKernel =
      code::compile({.main = {"Main.hs", "main = print 1"}, .kernels = {{"mix", read_file(LAZULI_KERNEL)}}})
          .executable.blocks.back();
  Program program = Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/kernels/Main.hs", {"plain", name});
  const Answer answer = program.evaluate();
  program.arguments[0] = "attached";
  program.executable.blocks.push_back(kKernel);
  return {.name = name, .program = program, .answer = answer, .memory_bytes = size_t{64} << 20};
}

class KernelCalls : public testing::TestWithParam<const char*> {};

TEST_P(KernelCalls, GiveTheAnswerOfHaskellWhateverFails) {
  spdlog::set_level(spdlog::level::off);
  const Shape shape = shape_of(GetParam());
  EXPECT_EQ(shape.answer.error.empty(), shape.name != "failure");
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    const Verdict verdict =
        run_scenario(seed, shape, seed % 4 == 0 ? Faults::kRollbacksAndAny : Faults::kMixed);
    EXPECT_EQ(verdict.problem, "") << verdict.story;
  }
}

INSTANTIATE_TEST_SUITE_P(Meetings, KernelCalls,
                         testing::Values("leaves", "selectors", "copies", "state", "memo", "minimise",
                                         "table", "waste", "failure"),
                         [](const auto& one) { return one.param; });

// The last snapshot is recent, but holds none of the work.
TEST(KernelCall, OneDeathDoesNotRestartTheLongCallsOfAllNodes) {
  const Shape shape = shape_of("long");
  store::JobLimits limits;
  limits.set_snapshot_seconds(0.3);
  for (size_t step = 1; step < 4; ++step) {
    Trial trial(shape.program, 4, 10ms, limits);
    ASSERT_FALSE(trial.run_until_answered(trial.network().now() + 6s));
    EXPECT_GT(trial.snapshots(), 5);
    trial.network().crash(trial.address((trial.root().value() + step) % 4));
    trial.finish();
    EXPECT_EQ(trial.answer(), shape.answer);
    EXPECT_EQ(later_runs(trial.stats()), 0);
  }
}

}  // namespace
}  // namespace lazuli::simulation
