// What memo tables promise, checked in virtual time.
#include <gtest/gtest.h>

#include "simulation/known_bug.h"
#include "simulation/observer.h"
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
    Trial trial(program, 1, 200us, memory_of(6 << 20), 1, 8);
    ASSERT_TRUE(trial.run_until_answered(trial.network().now() + 2 * alone)) << name;
    EXPECT_EQ(trial.answer(), program.evaluate());
    EXPECT_GT(count(trial, "memo_entries_dropped"), 0);
  }
}

TEST(Memo, NeitherManyTablesNorEntriesUnderWayFailAJobWhoseHeapFits) {
  for (const Program& program : {remembering("many", 40'000), remembering("deep", 60'000)}) {
    Trial trial(program, 1, 200us, memory_of(8 << 20));
    trial.finish();
    EXPECT_EQ(trial.answer(), program.evaluate());
  }
}

// Either the answer or a failure for memory would do.
TEST(Memo, ARecursionWhoseEntriesDoNotFitEndsSoon) {
  const Program program = remembering("alone", 16);
  const Duration with_room = Trial(program, 1).finish();
  Trial trial(program, 1, 200us, memory_of(512 << 10));
  const bool has_ended = trial.run_until_answered(trial.network().now() + 30 * with_room);
  KNOWN_BUG(EXPECT_TRUE(has_ended), "has_ended");
}

// The root takes live nodes for lost, so it evaluates again what they go on to finish.
std::string disagreement_after_repairs(const Program& program, Observer::Exemptions exemptions) {
  for (int seed = 1; seed <= 200; ++seed) {
    Trial trial(program, 3, 2ms, {}, seed);
    Observer observer(trial, exemptions);
    const auto disagrees = [&] { return !observer.on_event(); };
    trial.run_until_answered(trial.network().now() + seed * 2ms, disagrees);
    const size_t root = trial.root().value_or(0);
    for (const size_t other : {(root + 1) % 3, (root + 2) % 3})
      trial.network().cut_one_way(trial.address(other), trial.address(root));
    trial.run_until_answered(trial.network().now() + 1min, disagrees);
    if (!observer.disagreement().empty()) return observer.disagreement();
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
