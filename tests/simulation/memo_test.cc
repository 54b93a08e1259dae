// What memo tables promise, checked in virtual time.
#include <gtest/gtest.h>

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
