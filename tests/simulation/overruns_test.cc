// A thunk that was taken for cheap, and is not, finishes once.
#include <gtest/gtest.h>

#include "simulation/observer.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

// The cell takes 20 ms.
Program cell() { return Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Cell.hs", {"32000"}); }

int runs_that_finish_it_twice(const Program& program, Duration delay) {
  const Answer answer = program.evaluate();
  spdlog::set_level(spdlog::level::off);
  int count = 0;
  for (int seed = 0; seed < 8; ++seed) {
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

}  // namespace
}  // namespace lazuli::simulation
