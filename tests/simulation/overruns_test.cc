// A thunk that was taken for cheap, and is not, finishes once.
#include <gtest/gtest.h>

#include "simulation/known_bug.h"
#include "simulation/observer.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

// The cell takes 20 ms.
Program cell() { return Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Cell.hs", {"32000"}); }

int runs_that_finish_it_twice(const Program& program, Duration delay, int runs = 8) {
  const Answer answer = program.evaluate();
  spdlog::set_level(spdlog::level::off);
  int count = 0;
  for (int seed = 0; seed < runs; ++seed) {
    ClusterOptions options{.nodes = 4,
                           .settings = {.evaluators = 1,
                                        .memory_limit_bytes = size_t{64} << 20,
                                        .nursery_bytes = 64 << 10,
                                        .safe_points_per_run = 500},
                           .slice = 500us};
    options.network.min_delay = options.network.max_delay = delay;
    Cluster trial(seed, options, program);
    trial.submit();
    EXPECT_TRUE(trial.run_until_answered(trial.network().now() + 1h));
    EXPECT_EQ(trial.answer(), answer);
    count += repeated_entry(trial.status().stats().log()) ? 1 : 0;
  }
  return count;
}

TEST(Overruns, ACellOfAFewRoundTripsFinishesOnce) { EXPECT_EQ(runs_that_finish_it_twice(cell(), 4ms), 0); }

TEST(Overruns, SoDoesOneOfMany) { EXPECT_EQ(runs_that_finish_it_twice(cell(), 200us), 0); }

TEST(Overruns, SoDoesAThunkThatASearchWaitsFor) {
  const Program program = Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Searched.hs", {});
  for (const Duration delay : {200us, 1000us}) EXPECT_EQ(runs_that_finish_it_twice(program, delay), 0);
}

Program grown(const std::string& entries) {
  return Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Grown.hs", {entries});
}

TEST(Overruns, SoDoesOneInALargeTree) { EXPECT_EQ(runs_that_finish_it_twice(grown("70000"), 200us, 2), 0); }

TEST(Overruns, SoDoesOneInATreeThatFillsHalfOfItsNode) {
  const int twice = runs_that_finish_it_twice(grown("270000"), 200us, 2);
  KNOWN_BUG(EXPECT_EQ(twice, 0), "twice");
}

}  // namespace
}  // namespace lazuli::simulation
