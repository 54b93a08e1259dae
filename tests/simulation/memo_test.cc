// What memo tables promise, checked in virtual time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "graph/names/tables.h"
#include "graph/snapshots/crossings.h"
#include "machine/spill/bales.h"
#include "simulation/known_bug.h"
#include "simulation/observer.h"
#include "simulation/scratch_vault.h"
#include "simulation/targets.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

Program memos(const std::string& name, int size) {
  return Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/memos/Main.hs", {name, std::to_string(size)});
}

double count(const Trial& trial, const std::string& name) { return trial.stats().more().at(name); }

double entries_made(const Program& program, size_t nodes, size_t evaluators = 1) {
  Trial trial(program, nodes, 200us, {}, 1, evaluators);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_GT(trial.stats().nodes_used(), nodes / 2);
  return count(trial, "memo_entries_made");
}

TEST(Memo, TheThreadsOfANodeEvaluateEachEntryOnce) {
  const Program program = memos("words", 200);
  EXPECT_EQ(entries_made(program, 1, 4), entries_made(program, 1));
}

TEST(Memo, NodesRepeatFewCheapEntriesWhereverTheTableWasMade) {
  for (const char* name : {"words", "constant", "returned"}) {
    const Program program = memos(name, 600);
    EXPECT_LT(entries_made(program, 8), 1.3 * entries_made(program, 1)) << name;
  }
}

TEST(Memo, AHundredNodesWaitForOneEvaluationOfAnExpensiveEntry) {
  EXPECT_EQ(entries_made(memos("hot", 600), 100), 2);
}

// Each time copies the stack.
TEST(Memo, ADeepRecursionIsSeldomSetAside) {
  const Program program = memos("deep", 30'000);
  Trial trial(program, 4);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_GT(count(trial, "memo_claims"), 3000);
  EXPECT_LT(count(trial, "abandoned_copies"), 1000);
}

TEST(Memo, ATableThatOutgrowsItsNodeDropsEntries) {
  const Program program = memos("full", 100);
  store::JobLimits limits;
  limits.set_memory_bytes(256 << 10);
  Trial trial(program, 3, 200us, limits);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_GT(count(trial, "memo_entries_dropped"), 0);
  EXPECT_EQ(trial.stats().restarts(), 0);
}

Program remembering(const std::string& name, int size) {
  return Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Remembering.hs", {name, std::to_string(size)});
}

store::JobLimits memory_of(size_t bytes) {
  store::JobLimits limits;
  limits.set_memory_bytes(bytes);
  return limits;
}

TEST(Memo, SparksThatNothingDemandsPushOutNoEntryThatIsNeeded) {
  for (const char* name : {"own", "shared"}) {
    const Program program = remembering(name, 15);
    const Duration alone = Trial(program, 1, 200us, memory_of(6 << 20)).finish();
    // Whether the sparks come to fill the table depends on the order in which the threads run.
    bool has_filled = false;
    for (uint64_t seed = 1; seed <= 20 && !has_filled; ++seed) {
      Trial trial(program, 1, 200us, memory_of(6 << 20), seed, 8);
      ASSERT_TRUE(trial.run_until_answered(trial.network().now() + 2 * alone)) << name << ", seed " << seed;
      EXPECT_EQ(trial.answer(), program.evaluate());
      has_filled = count(trial, "memo_entries_dropped") > 0;
    }
    EXPECT_TRUE(has_filled) << name;
  }
}

TEST(Memo, NeitherManyTablesNorEntriesUnderWayFailAJobWhoseHeapFits) {
  for (const Program& program : {remembering("many", 40'000), remembering("deep", 60'000)}) {
    Trial trial(program, 1, 200us, memory_of(8 << 20));
    trial.finish();
    EXPECT_EQ(trial.answer(), program.evaluate());
  }
}

TEST(Memo, ARecursionWhoseEntriesDoNotFitEndsSoon) {
  const Program program = remembering("alone", 16);
  const Duration with_room = Trial(program, 1).finish();
  Trial trial(program, 1, 200us, memory_of(512 << 10));
  const bool has_ended = trial.run_until_answered(trial.network().now() + 30 * with_room);
  hope_below("jobs still running after 30 times as long as with room", has_ended ? 0 : 1, 1);
  EXPECT_EQ(trial.answer(), has_ended ? program.evaluate() : Answer{});
}

class MemoOnDisk : public testing::Test {
 protected:
  void start(const std::string& name, int size, size_t disk_bytes) {
    spdlog::set_level(spdlog::level::off);
    program_.emplace(remembering(name, size));
    cluster_.emplace(1,
                     ClusterOptions{.settings = {.memory_limit_bytes = 1 << 20,
                                                 .disk_bytes = disk_bytes,
                                                 .snapshots = snapshots_,
                                                 .nursery_bytes = 64 << 10,
                                                 .safe_points_per_run = 500},
                                    .slice = 200us},
                     *program_);
    cluster_->submit();
  }
  bool run(const std::function<bool()>& must_stop = {}) {
    return cluster_->run_until_answered(cluster_->network().now() + 1min, must_stop);
  }

  ScratchVault vault_;
  node::SnapshotSettings snapshots_;
  std::optional<Program> program_;
  std::optional<Cluster> cluster_;
};

TEST_F(MemoOnDisk, ARecursionWhoseEntriesFitThereHasItsAnswer) {
  start("alone", 16, 8 << 20);
  ASSERT_TRUE(run());
  EXPECT_EQ(cluster_->answer(), program_->evaluate());
  EXPECT_EQ(later_runs(cluster_->status().stats()), 0);
}

TEST_F(MemoOnDisk, SoHasOneWithLongValues) {
  start("long", 13, 64 << 20);
  ASSERT_TRUE(run());
  EXPECT_EQ(cluster_->answer(), program_->evaluate());
}

// No call below the outermost repeats itself.
class LayersOnDisk : public MemoOnDisk {
 protected:
  static constexpr int kWidth = 400;
  static constexpr int kEntries = 8 * kWidth;

  machine::Machine* machine() {
    const auto heaps = cluster_->heaps(0);
    return heaps.empty() ? nullptr : &heaps.front()->innards().tables.machine;
  }
  void expect_few_repeats() {
    ASSERT_TRUE(run());
    EXPECT_EQ(cluster_->answer(), program_->evaluate());
    EXPECT_LT(store::counter(cluster_->status().stats(), "memo_entries_made"), 4 * kEntries);
  }
};

TEST_F(LayersOnDisk, ACallThatIsRestoredFromASnapshotUsesIt) {
  snapshots_ = {.vault = vault_.options(), .interval = 2ms};
  start("layers", kWidth, 64 << 20);
  run([&] { return cluster_->snapshots() > 1; });
  ASSERT_GT(machine()->memo().counts().made, 0);
  cluster_->network().crash(cluster_->address(0));
  cluster_->start_node(0);
  expect_few_repeats();
  EXPECT_EQ(store::counter(cluster_->status().stats(), "rollbacks"), 1);
}

TEST_F(LayersOnDisk, SoDoesOneWhoseTableWasDropped) {
  start("layers", kWidth, 64 << 20);
  run([&] { return machine() != nullptr && machine()->memo().counts().made > 0; });
  machine()->memo().drop_tables();
  expect_few_repeats();
}

TEST_F(MemoOnDisk, ARecursionThatOutgrowsItsDiskTooEndsSoon) {
  start("long", 12, 256 << 10);
  const bool has_ended = run();
  hope_below("jobs still running after a minute", has_ended ? 0 : 1, 1);
  EXPECT_EQ(cluster_->answer(), has_ended ? program_->evaluate() : Answer{});
}

TEST_F(MemoOnDisk, DamageCostsOnlyTime) {
  start("long", 11, 16 << 20);
  run([&] {
    const auto heaps = cluster_->heaps(0);
    return !heaps.empty() &&
           heaps.front()->innards().tables.machine.bales().cellar().disk().room_bytes() < 15 << 20;
  });
  cluster_->node(0)->workers().at(0)->damage_disk();
  ASSERT_TRUE(run());
  EXPECT_EQ(cluster_->answer(), program_->evaluate());
}

// Each makes its entries dozens of times.
TEST(Memo, ACacheThatIsTooSmallFailsNoJob) {
  for (const char* name : {"sweeps", "chains", "inner-chains"}) {
    const Program program = remembering(name, 20'000);
    Trial trial(program, 1, 200us, memory_of(512 << 10));
    trial.finish();
    EXPECT_EQ(trial.answer(), program.evaluate());
    EXPECT_GT(count(trial, "memo_entries_made"), 40 * 20'000);
  }
}

// The root takes live nodes for lost, so it evaluates again what they go on to finish.
std::string disagreement_after_a_cut(Trial& trial, Duration delay, Observer::Exemptions exemptions) {
  Observer observer(trial, exemptions);
  const auto disagrees = [&] { return !observer.on_event(); };
  trial.run_until_answered(trial.network().now() + delay, disagrees);
  const size_t root = trial.root().value_or(0);
  for (const size_t other : {(root + 1) % 3, (root + 2) % 3})
    trial.network().cut_one_way(trial.address(other), trial.address(root));
  trial.run_until_answered(trial.network().now() + 1min, disagrees);
  return observer.disagreement();
}

std::string disagreement_after_repairs(const Program& program, Observer::Exemptions exemptions) {
  for (int seed = 1; seed <= 200; ++seed) {
    Trial trial(program, 3, 2ms, {}, seed);
    if (std::string seen = disagreement_after_a_cut(trial, seed * 2ms, exemptions); !seen.empty())
      return seen;
  }
  return "";
}

TEST(OneValue, ARepairedReportOfASearchHasANewAddress) {
  EXPECT_EQ(disagreement_after_repairs(memos("search", 6), {.names_of_tables = false}), "");
}

TEST(OneValue, SoHasARepairedMemoisedFunction) {
  const std::string seen = disagreement_after_repairs(memos("returned", 12), {.names_of_tables = false});
  KNOWN_BUG(EXPECT_EQ(seen, ""), "another value");
}

TEST(OneValue, AFunctionWithTwoTablesGivesOneAnswer) {
  const Program program = memos("returned", 12);
  int seen = 0;
  for (int seed = 1; seed <= 200 && seen < 3; ++seed) {
    Trial trial(program, 3, 2ms, {}, seed);
    if (disagreement_after_a_cut(trial, seed * 2ms, {.names_of_tables = false}).empty()) continue;
    ++seen;
    trial.finish();
    EXPECT_EQ(trial.answer(), program.evaluate()) << seed;
  }
  EXPECT_GT(seen, 0);
}

TEST(Memo, ASearchWithMemoisedCostsOutlivesADeath) {
  const Program program = memos("search", 6);
  const Answer answer = program.evaluate();
  for (int seed = 1; seed <= 12; ++seed) {
    Trial trial(program, 4, 2ms, {}, seed, 1 + seed % 3);
    trial.network().run_for(seed * 15ms);
    trial.network().crash(trial.address((trial.root().value_or(0) + 1) % 4));
    trial.finish();
    EXPECT_EQ(trial.answer(), answer);
  }
}

// Together they are many times the limit.
TEST(Memo, ATableGoesFromEveryNodeWhenItsFunctionDoes) {
  const Program program = memos("rounds", 1000);
  store::JobLimits limits;
  limits.set_memory_bytes(4 << 20);
  Trial trial(program, 3, 1ms, limits);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_GT(count(trial, "memo_entries_read"), 1000);
  EXPECT_EQ(count(trial, "memo_entries_dropped"), 0);
}

}  // namespace
}  // namespace lazuli::simulation
