// A thunk that was taken for cheap, and is not, finishes once.
#include <gtest/gtest.h>

#include "simulation/known_bug.h"
#include "simulation/observer.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

// The cell takes 20 ms.
Program cell() { return Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Cell.hs", {"32000"}); }

// Those of each run.
std::vector<store::Stats> run(const Program& program, Duration delay, int runs = 8) {
  const Answer answer = program.evaluate();
  spdlog::set_level(spdlog::level::off);
  std::vector<store::Stats> all;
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
    all.push_back(trial.status().stats());
  }
  return all;
}

bool finishes_it_twice(const store::Stats& stats) { return repeated_entry(stats.log()).has_value(); }

int64_t runs_that_finish_it_twice(const Program& program, Duration delay, int runs = 8) {
  return std::ranges::count_if(run(program, delay, runs), finishes_it_twice);
}

TEST(Overruns, ACellOfAFewRoundTripsFinishesOnce) { EXPECT_EQ(runs_that_finish_it_twice(cell(), 4ms), 0); }

TEST(Overruns, ACellOfManyRoundTripsFinishesOnce) { EXPECT_EQ(runs_that_finish_it_twice(cell(), 200us), 0); }

TEST(Overruns, AThunkThatASearchWaitsForFinishesOnce) {
  const Program program = Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Searched.hs", {});
  for (const Duration delay : {200us, 1000us}) EXPECT_EQ(runs_that_finish_it_twice(program, delay), 0);
}

Program grown(const std::string& entries) {
  return Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Grown.hs", {entries});
}

TEST(Overruns, AThunkInALargeTreeFinishesOnce) {
  EXPECT_EQ(runs_that_finish_it_twice(grown("70000"), 200us, 2), 0);
}

TEST(Overruns, SoDoesOneInATreeThatFillsHalfOfItsNode) {
  const int64_t twice = runs_that_finish_it_twice(grown("270000"), 200us, 2);
  KNOWN_BUG(EXPECT_EQ(twice, 0), "twice");
}

std::vector<store::Stats> run_passed_on(const char* way) {
  return run(Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/PassedOn.hs", {way}), 200us, 4);
}

TEST(Overruns, AThunkOfACodeThatNoSampleHasShownFinishesOnce) {
  for (const store::Stats& stats : run_passed_on("kept")) {
    ASSERT_GT(store::counter(stats, "abandoned_copies"), 0) << "no node has met it in a copy";
    EXPECT_FALSE(finishes_it_twice(stats));
  }
}

// The node takes it for an original, since it has the node's own address.
TEST(Overruns, AThunkThatGrewFromACopyAndWasPassedOnWithASparkFinishesOnce) {
  const std::vector<store::Stats> runs = run_passed_on("passed");
  for (const store::Stats& stats : runs)
    ASSERT_GT(store::counter(stats, "thunks_copied"), 0) << "no node has a copy";
  const int64_t twice = std::ranges::count_if(runs, finishes_it_twice);
  KNOWN_BUG(EXPECT_EQ(twice, 0), "twice");
}

}  // namespace
}  // namespace lazuli::simulation
