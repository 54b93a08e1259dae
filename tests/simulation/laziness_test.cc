// How shared lazy tables move, checked in virtual time.
#include <gtest/gtest.h>

#include "simulation/targets.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

store::Stats run(const std::string& name, int size) {
  const Program program =
      Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/charts/Main.hs", {name, std::to_string(size)});
  Trial trial(program, 4, 1ms);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_GT(trial.stats().sparks_stolen(), 0);
  return trial.stats();
}

TEST(Laziness, ATableOfLazyRowsTravelsAsItsRecipe) {
  const store::Stats stats = run("rows", 60);
  EXPECT_GT(store::counter(stats, "trees_sent"), 0);
  EXPECT_LT(store::counter(stats, "thunks_copied"), 100);
  EXPECT_GT(store::counter(stats, "findings_read"), 1000);
}

TEST(Laziness, ATableTravelsAsItsRecipeAfterARestore) {
  const Program program =
      Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/charts/Main.hs", {"rows", "60"});
  Trial trial(program, 4, 20ms);
  trial.run_until_answered(kNever, [&] { return trial.snapshots() >= 2; });
  trial.network().crash(trial.address(trial.root().value()));
  for (const size_t node : {4, 5, 6}) trial.start_node(node);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_EQ(store::counter(trial.stats(), "rollbacks"), 1);
  EXPECT_GT(store::counter(trial.stats(), "trees_sent"), 0);
  EXPECT_LT(store::counter(trial.stats(), "thunks_copied"), 100);
}

// As on crowded cores. The root drops a recipe that no node has asked for within a second.
TEST(Laziness, ATableTravelsAsItsRecipeThoughTheOtherNodesAreHeldUpAtTheStart) {
  const Program program =
      Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/charts/Main.hs", {"rows", "60"});
  Trial trial(program, 4, 20ms);
  trial.run_until_answered(kNever, [&] { return trial.root().has_value(); });
  const size_t root = trial.root().value();
  for (const size_t other : {1, 2, 3}) trial.network().pause(trial.address((root + other) % 4));
  trial.network().run_for(1500ms);
  for (const size_t other : {1, 2, 3}) trial.network().resume(trial.address((root + other) % 4));
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_GT(trial.stats().sparks_stolen(), 0);
  hope_below("thunks copied", store::counter(trial.stats(), "thunks_copied"), 100);
}

// With one node fewer, a host has two of them.
TEST(Laziness, TheTriesThatNodesHadGrownAreStillOneAfterARestore) {
  const Program program =
      Program::compile(LAZULI_SOURCE_DIR "/tests/cluster/open/programs/Kalah.hs", {"8", "1000"});
  for (const uint64_t seed : {1, 2}) {
    Trial trial(program, 4, 40us, {}, seed);
    ASSERT_FALSE(trial.run_until_answered(trial.network().now() + 110ms));
    if (seed % 2 == 0) trial.start_node(4);
    trial.network().run_for(5ms);
    const size_t root = trial.root().value();
    trial.node(root)->node().drain(trial.network().now());
    trial.network().transport(trial.address(root)).wake();
    trial.finish();
    EXPECT_EQ(trial.answer(), program.evaluate());
    EXPECT_EQ(store::counter(trial.stats(), "rollbacks"), 1);
    EXPECT_LT(store::counter(trial.stats(), "thunks_copied"), 100) << seed;
  }
}

// Short runs end while a tree is being made, inside the thunk that picks it.
TEST(Laziness, AThunkThatOnlyFindsATreeIsNotItsRecipe) {
  for (const auto& [steps, depth] :
       {std::pair{"3", "0"}, {"6", "0"}, {"12", "0"}, {"3", "1"}, {"6", "1"}, {"12", "1"}}) {
    const Program program =
        Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/picks/Main.hs", {"64", steps, depth});
    for (const uint32_t run : {23, 50, 101}) {
      Cluster cluster(1, {.nodes = 4, .settings = {.safe_points_per_run = run}, .slice = 100us}, program);
      cluster.submit({});
      ASSERT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
      EXPECT_EQ(cluster.answer(), program.evaluate())
          << steps << " steps, in runs of " << run << ", at depth " << depth;
    }
  }
}

// Once its region's home has died, a decoded piece travels like any other tree.
TEST(Laziness, NorIsOneThatFindsItInARegion) {
  spdlog::set_level(spdlog::level::off);
  const Program program =
      Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Arrivals.hs", {"6", "3", "1"});
  for (const uint64_t sent : {1, 4, 8}) {
    for (const size_t victim : {1, 2, 3}) {
      Cluster cluster(
          1, {.nodes = 4, .settings = {.packet_bytes = 256, .safe_points_per_run = 500}, .slice = 100us},
          program);
      cluster.submit({});
      cluster.run_until_answered(kNever, [&] {
        const auto heaps = cluster.heaps(cluster.root().value_or(0));
        return !heaps.empty() && heaps.front()->counters().trees_sent >= sent;
      });
      cluster.network().crash(cluster.address((cluster.root().value_or(0) + victim) % 4));
      ASSERT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
      EXPECT_EQ(cluster.answer(), program.evaluate()) << sent << ", " << victim;
    }
  }
}

TEST(Laziness, RowsWithoutARecipeTravelTogether) {
  const store::Stats stats = run("begun", 100);
  EXPECT_GT(store::counter(stats, "thunks_copied"), 30'000);
  EXPECT_LT(stats.fetch_round_trips(), 100);
}

}  // namespace
}  // namespace lazuli::simulation
