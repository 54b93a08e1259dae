// Control.Parallel.Search on a cluster that fails. Checked in virtual time.
#include <gmock/gmock.h>

#include <cstdlib>

#include "simulation/targets.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

constexpr size_t kNodes = 6;

uint64_t seeds() {
  const char* given = std::getenv("LAZULI_SEARCH_SEEDS");
  return given == nullptr ? 24 : std::stoull(given);
}

// Any node may be hit, the root too.
void harm(Trial& trial) {
  net::SimNetwork& network = trial.network();
  const size_t victim = network.random()() % kNodes;
  const net::Address address = trial.address(victim);
  const Duration outage = 1ms * (network.random()() % 3000);
  switch (network.random()() % 4) {
    case 0:
      network.crash(address);
      return trial.start_node(victim);
    case 1:
      network.power_off(address);
      network.run_for(outage);
      return trial.start_node(victim);
    case 2:
      network.pause(address);
      network.run_for(outage);
      return network.resume(address);
    default:
      network.isolate(address);
      network.run_for(outage);
      return network.heal();
  }
}

Answer answer_under_faults(const Program& program, uint64_t seed) {
  Trial trial(program, kNodes, 1ms, {}, seed, 1 + seed % 3);
  for (uint64_t faults = seed % 4; faults > 0; --faults) {
    trial.network().run_for(1ms * (trial.network().random()() % 200));
    harm(trial);
  }
  trial.finish();
  return trial.answer();
}

// The program compares each answer with the plain definition's, on trees with ties, wrong bounds, and nodes
// that fail or never end.
TEST(Search, MeetsItsDefinitionUnderFaults) {
  for (uint64_t seed = 0; seed < seeds(); ++seed) {
    const Program program = Program::compile(LAZULI_SOURCE_DIR "/tests/programs/library/search.hs",
                                             {std::to_string(100 + 3 * seed), "3", "13", "1"});
    const Answer expected = program.evaluate();
    ASSERT_THAT(expected.output, testing::Not(testing::HasSubstr("WRONG"))) << "seed " << seed;
    ASSERT_EQ(answer_under_faults(program, seed).output, expected.output) << "seed " << seed;
  }
}

// As above, with infinite lists of children, and tails that fail or never end.
TEST(Search, MeetsTheDefinitionForSortedChildrenUnderFaults) {
  for (uint64_t seed = 0; seed < seeds(); seed += 2) {
    const Program program = Program::compile(LAZULI_SOURCE_DIR "/tests/programs/library/search_sorted.hs",
                                             {std::to_string(100 + 3 * seed), "3", "9", "1"});
    const Answer expected = program.evaluate();
    ASSERT_EQ(expected.error, "") << "seed " << seed;
    ASSERT_THAT(expected.output, testing::Not(testing::HasSubstr("WRONG"))) << "seed " << seed;
    ASSERT_EQ(answer_under_faults(program, seed / 2).output, expected.output) << "seed " << seed;
  }
}

// As above, with elements and tails that fail, never end or need the answer.
TEST(Search, ParAnyMeetsItsDefinitionUnderFaults) {
  for (uint64_t seed = 0; seed < seeds() / 2; ++seed) {
    const Program program = Program::compile(LAZULI_SOURCE_DIR "/tests/programs/library/search_any.hs",
                                             {std::to_string(100 + 3 * seed), "3"});
    const Answer expected = program.evaluate();
    ASSERT_EQ(expected.error, "") << "seed " << seed;
    ASSERT_THAT(expected.output, testing::Not(testing::HasSubstr("WRONG"))) << "seed " << seed;
    ASSERT_EQ(answer_under_faults(program, seed).output, expected.output) << "seed " << seed;
  }
}

TEST(Search, ParAnySpreadsItsElements) {
  for (const char* count : {"24", "2000"}) {
    const Program program = Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Anywhere.hs", {count, "0"});
    const Duration alone = Trial(program, 1, 1ms).finish();
    Trial trial(program, kNodes, 1ms);
    aim_above(std::string("gain on 6 nodes for elements: ") + count, gain(alone, trial.finish()), 4);
    EXPECT_EQ(trial.answer().output, "False\n");
  }
}

TEST(Search, ParAnyGivesTheLeftmostFailureUnderFaults) {
  const Program program = Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Anywhere.hs", {"40", "7"});
  for (uint64_t seed = 0; seed < 4; ++seed)
    EXPECT_THAT(answer_under_faults(program, seed).error, testing::HasSubstr("element 7."))
        << "seed " << seed;
}

TEST(Search, FindsTheSameTourUnderFaults) {
  const Program program = workload("tsp", {"11", "1"});
  const Answer expected = program.evaluate();
  for (uint64_t seed = 0; seed < seeds(); ++seed)
    ASSERT_EQ(answer_under_faults(program, seed).output, expected.output) << "seed " << seed;
}

TEST(Search, ANodeThatFailsAndWinsFailsTheJobWithItsMessage) {
  const Program program =
      Program::compile(LAZULI_SOURCE_DIR "/tests/programs/library/failing/search_winner.hs", {});
  EXPECT_THAT(answer_under_faults(program, 4).error, testing::HasSubstr("the bound of bb"));
}

// See Note [Searching in order].
TEST(Search, GivesTheSameAnswersInOrder) {
  for (const Program& program :
       {Program::compile(LAZULI_SOURCE_DIR "/tests/programs/library/search.hs", {"100", "60", "13", "1"}),
        Program::compile(LAZULI_SOURCE_DIR "/tests/programs/library/failing/search_winner.hs", {}),
        workload("tsp", {"11", "1"})}) {
    EXPECT_EQ(program.evaluate(/*searches_in_order=*/true), program.evaluate());
  }
}

// The first dive finds the answer, and every level leaves a sibling open.
TEST(Search, AllocatesInProportionToDepth) {
  for (const char* shape : {"left", "middle", "dear"}) {
    const auto allocated = [&](const char* depth) {
      Trial trial(Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/DeepSearch.hs", {shape, depth}), 1,
                  10us);
      trial.finish();
      EXPECT_EQ(trial.answer().output, std::string(depth) + "\n");
      return trial.stats().more().at("allocated_bytes");
    };
    EXPECT_LT(allocated("20000"), 6 * allocated("5000")) << shape;
  }
}

TEST(Search, NodesShareTheBound) {
  const Program program = workload("tsp", {"12", "1"});
  const Duration alone = Trial(program, 1, 1ms).finish();
  Trial trial(program, kNodes, 1ms);
  aim_above("gain on 6 nodes", gain(alone, trial.finish()), 4);
  EXPECT_EQ(trial.answer(), program.evaluate());
}

}  // namespace
}  // namespace lazuli::simulation
