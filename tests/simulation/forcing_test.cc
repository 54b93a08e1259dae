// Large values with cheap thunks in them are forced before they move, checked in virtual time. The shapes
// `forcing` of `simulate` take the same program through faults.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

#include "policy/forcing.h"
#include "simulation/known_bug.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

constexpr int kEntries = 8000;

Program program_of(const std::string& shape) {
  return Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/forcing/Main.hs",
                          {shape, std::to_string(kEntries), "400"});
}

struct Ending {
  Duration took{};
  store::Stats stats;
  std::string log;

  [[nodiscard]] double operator[](const char* name) const { return store::counter(stats, name); }
};

Ending run(const std::string& shape, size_t evaluators = 1) {
  const Program program = program_of(shape);
  Trial trial(program, 4, 60us, {}, 1, evaluators);
  const Duration took = trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate()) << shape;
  EXPECT_GT(trial.stats().sparks_stolen(), 0) << shape;
  return {took, trial.stats(), trial.stats().log()};
}

TEST(Forcing, ALazyInputIsSealedAndNoneOfItsThunksIsSent) {
  for (const char* shape : {"appends", "lazy", "late", "selectors", "state"}) {
    const Ending ending = run(shape, 2);
    EXPECT_GT(ending["thunks_forced"], kEntries / 8) << shape;
    EXPECT_EQ(ending["forcings_given_up"], 0) << shape;
    EXPECT_GT(ending["regions"], 0) << shape;
    EXPECT_LT(ending["thunks_copied"], 64) << shape;
  }
}

TEST(Forcing, AThunkEarnsByWhatItHolds) {
  const Ending ending = run("sorted");
  EXPECT_GT(ending["thunks_forced"], 48);
  EXPECT_EQ(ending["forcings_given_up"], 0);
}

TEST(Forcing, TheResultsOfSparksAreForcedWhereTheyAreMade) {
  EXPECT_GT(run("rounds")["thunks_forced"], 2 * kEntries);
}

class Unneeded : public testing::TestWithParam<std::string> {};

TEST_P(Unneeded, AFewSuchThunksChangeNothing) {
  const Ending ending = run("rare-" + GetParam());
  EXPECT_EQ(ending.log, "");
  EXPECT_EQ(ending["tasks_evicted"], 0);
  EXPECT_EQ(ending["nodes_searching"], 0);
  EXPECT_EQ(ending["forcings_given_up"], 0);
  EXPECT_GT(ending["thunks_forced"], kEntries / 2);
}

TEST_P(Unneeded, ManySuchThunksCostABoundedTimeAndMemory) {
  constexpr Duration kMostLoss = 50ms;
  constexpr double kMostBytes = (size_t{64} << 20) / policy::kLimitPerForced;
  const std::string shape = "often-" + GetParam();
  const Ending forced = run(shape);
  const ScopedSwitch off(policy::kForcing, false);
  const Ending lazy = run(shape);
  EXPECT_GT(forced["forcings_given_up"], 0);
  EXPECT_LT(forced.took, lazy.took + kMostLoss);
  EXPECT_LT(forced["max_node_live_bytes"], lazy["max_node_live_bytes"] + 2 * kMostBytes);
  EXPECT_EQ(forced["tasks_evicted"], 0);
  EXPECT_EQ(forced.log, "");
}

INSTANTIATE_TEST_SUITE_P(Forcing, Unneeded,
                         testing::Values("error", "loop", "spin", "endless", "hoard", "huge", "trace",
                                         "search", "sparks", "parallel"),
                         [](const auto& info) { return info.param; });

TEST(Forcing, WhatANeededThunkWritesIsLoggedOnce) { EXPECT_EQ(run("traced").log, "read\n"); }

TEST(Forcing, ANeededThunkGoesOnToMakeItsSparks) {
  EXPECT_GT(run("sparking").stats.sparks_created(), 32 + kEntries / 64);
}

// As on a half-full node. Its thunks are then evaluated ahead of its packets.
TEST(Forcing, TheSparksOfAnUnneededThunkDoNotRunThoughItsInputIsNotForced) {
  const ScopedSwitch off(policy::kForcing, false);
  const Program program = Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/forcing/Main.hs",
                                           {"often-parallel", "8000", "400"});
  Trial trial(program, 4, 60us);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  KNOWN_BUG(EXPECT_EQ(trial.stats().log(), ""), "unread");
}

TEST(Forcing, ANeededFailureIsTheJobs) {
  const Program program = program_of("failing");
  Trial trial(program, 4, 20us);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_THAT(trial.answer().error, testing::HasSubstr("read"));
}

TEST(Forcing, AnExpensiveThunkIsEvaluatedOnce) {
  const Ending ending = run("hot");
  EXPECT_GT(ending["thunks_forced"], kEntries / 2);
  EXPECT_EQ(ending.stats.duplicate_evaluations(), 0);
}

TEST(Forcing, SparksAreLentThoughTheirInputWaitsForThem) { EXPECT_GT(run("knot")["forcings_given_up"], 0); }

TEST(Forcing, AJobGoesOnWhenItsRootDrainsInTheMiddle) {
  for (const char* shape : {"rare-spin", "often-spin", "often-trace", "often-huge", "often-search"}) {
    const Program program = program_of(shape);
    Trial trial(program, 4, 4ms);
    const auto is_forcing = [&] {
      const std::optional<size_t> root = trial.root();
      if (!root) return false;
      for (const auto& [run, job] : trial.node(*root)->node().jobs()) {
        if (job->evaluation() == nullptr) continue;
        for (const sched::TaskRecord* task : job->evaluation()->scheduler().tasks().all()) {
          if (!task->is_root && !task->grain && task->ran.load() > Duration{}) return true;
        }
      }
      return false;
    };
    trial.run_until_answered(kNever, is_forcing);
    ASSERT_TRUE(is_forcing()) << shape;
    const size_t root = trial.root().value();
    trial.node(root)->node().drain(trial.network().now());
    trial.network().transport(trial.address(root)).wake();
    trial.finish();
    EXPECT_EQ(trial.answer(), program.evaluate()) << shape;
    EXPECT_EQ(store::counter(trial.stats(), "rollbacks"), 1) << shape;
    EXPECT_EQ(trial.stats().log().find("unread"), std::string::npos) << shape;
  }
}

}  // namespace
}  // namespace lazuli::simulation
