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

}  // namespace
}  // namespace lazuli::simulation
