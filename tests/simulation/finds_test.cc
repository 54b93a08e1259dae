// What `status` shows of a job's searches. See Note [Finds].
#include <gmock/gmock.h>

#include "simulation/trial.h"
#include "store/encoding.h"

namespace lazuli::simulation {
namespace {

constexpr int64_t kLeastCost = 100'000;  // Of the last search of each program.

Program finds(const char* kind) {
  return Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Finds.hs", {kind});
}

store::JobLimits limit(Duration time) {
  store::JobLimits limits;
  limits.set_seconds(seconds(time));
  return limits;
}

void expect_last_search(const store::Stats& stats) {
  EXPECT_GE(stats.search().best_cost(), kLeastCost);
  EXPECT_EQ(stats.search().best(), "cost " + std::to_string(stats.search().best_cost()));
}

TEST(Finds, ASearchThatNothingNeedsHidesNoLaterOne) {
  for (const char* kind : {"abandoned", "useless"}) {
    for (const size_t nodes : {1, 2}) {
      SCOPED_TRACE(fmt::format("{} on {}", kind, nodes));
      Trial trial(finds(kind), nodes, 1ms, limit(12s), 1, /*evaluators=*/2);
      trial.finish();
      expect_last_search(trial.stats());
    }
  }
}

TEST(Finds, ASavedJobShowsNoSearch) {
  Trial trial(finds("ended"), 1, 1ms);
  trial.finish();
  EXPECT_EQ(trial.answer().output, "True\n");
  EXPECT_FALSE(trial.stats().has_search());
}

TEST(Finds, ASolutionIsShownHoweverLongItTookToReach) {
  Trial trial(finds("dear"), 1, 1ms, limit(10s));
  trial.finish();
  expect_last_search(trial.stats());
}

TEST(Finds, ATextMayRepeatTheWorkOfItsTest) {
  Trial trial(finds("slow text"), 1, 1ms);
  trial.finish();
  EXPECT_EQ(trial.stats().found(), "seed 101 passes");
}

TEST(Finds, AFindWithoutATextHidesTheOneBefore) {
  Trial trial(finds("no text"), 1, 1ms);
  trial.finish();
  EXPECT_EQ(trial.answer().output, "(True,True)\n");
  EXPECT_FALSE(trial.stats().has_found());
}

// The new run makes the first search again, whose costs are lower.
TEST(Finds, TheBestSoFarOutlivesTheRoot) {
  Trial trial(finds("later"), 2, 1ms, limit(8s));
  trial.run_until_answered(trial.network().now() + 7s);
  const size_t root = trial.root().value();
  trial.network().crash(trial.address(root));
  trial.finish();
  EXPECT_EQ(later_runs(trial.stats()), 1);
  expect_last_search(trial.stats());

  Trial sooner(finds("later"), 2, 1ms, limit(5s));
  sooner.finish();
  EXPECT_LE(trial.stats().search().best_cost(), sooner.stats().search().best_cost());
}

TEST(Finds, ARunSaysWhetherMainHasDrivenAllItsSearches) {
  const auto searches_of_sparks = [](const char* kind) {
    Trial trial(finds(kind), 2, 1ms, limit(12s), 1, /*evaluators=*/2);
    trial.finish();
    EXPECT_GT(store::counter(trial.stats(), "searches_of_main"), 0);
    return store::counter(trial.stats(), "searches") - store::counter(trial.stats(), "searches_of_main");
  };
  EXPECT_EQ(searches_of_sparks("later"), 0);
  EXPECT_GT(searches_of_sparks("useless"), 0);
}

TEST(Ending, AJobThatMisusesAFileKeepsItsLog) {
  Trial trial(finds("misuse"), 1);
  trial.finish();
  EXPECT_THAT(trial.answer().error, testing::HasSubstr("../up"));
  EXPECT_EQ(trial.stats().log(), "about to write\n");
}

}  // namespace
}  // namespace lazuli::simulation
