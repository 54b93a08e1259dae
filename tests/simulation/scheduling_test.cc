// What the scheduler promises, checked in virtual time, where a slice of work always takes as long.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/targets.h"
#include "simulation/trial.h"
#include "store/encoding.h"

namespace lazuli::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

Program shape(std::string name) {
  return Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/shapes/Main.hs", {std::move(name)});
}

TEST(Scheduling, AJobWithoutSparksStaysOnItsRoot) {
  const Program program = workload("queens", {"9", "0"});
  Trial trial(program, 8, 2ms);
  trial.finish();
  EXPECT_EQ(trial.answer().output, "352\n");
  EXPECT_EQ(trial.stats().nodes_used(), 1);
  EXPECT_EQ(trial.stats().code_bytes_sent(), 0);
  EXPECT_THAT(trial.stats().notes(), Contains(HasSubstr("no sparks")));
}

// It must give the right answer.
Duration time_on(const Program& program, size_t nodes, size_t evaluators = 1, Duration slice = 200us) {
  Trial trial(program, nodes, slice, {}, 1, evaluators);
  const Duration time = trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  return time;
}

TEST(Scheduling, ASearchScales) {
  const Program program = workload("queens", {"11", "4"});
  aim_above("gain on 16 nodes", gain(time_on(program, 1), time_on(program, 16)), 13);
}

// The answer is in the sixth branch, so nodes that each kept to a branch would be at most six times faster.
// It takes 680, 440 or 340 ms on one node.
TEST(Scheduling, ASearchForTheFirstSolutionScales) {
  const Program program = workload("clique", {"first", "200", "50", "11", "1", "2"});
  const Answer answer = program.evaluate();
  for (const Duration slice : {400us, 258us, 200us}) {
    const Duration alone = time_on(program, 1, 1, slice);
    // The network's delays move one run by a tenth.
    std::vector<double> gains;
    for (uint64_t seed = 1; seed <= 31; ++seed) {
      Trial trial(program, 16, slice, {}, seed);
      gains.push_back(gain(alone, trial.finish()));
      EXPECT_EQ(trial.answer(), answer);
    }
    std::ranges::sort(gains);
    aim_above(fmt::format("median gain on 16 nodes, in slices of {} us", slice / 1us),
              gains[gains.size() / 2], 8);
    aim_above(fmt::format("least gain on 16 nodes, in slices of {} us", slice / 1us), gains.front(), 6);
  }
}

double slowdown_of_grain(std::vector<std::string> arguments) {
  const Program program = workload("grain", std::move(arguments));
  return gain(time_on(program, 8, 1, 20us), time_on(program, 1, 1, 20us));
}

TEST(Scheduling, AJobThatGainsNothingLosesLittle) {
  aim_below("time on 8 nodes over one", slowdown_of_grain({"chain", "1000", "3000"}), 1.1);
}

TEST(Scheduling, AWavefrontOfTinySparksLosesLittle) {
  const double slowdown = slowdown_of_grain({"wavefront", "500", "1"});
  aim_below("time on 8 nodes over one, so far", slowdown, 20);
  hope_below("time on 8 nodes over one", slowdown, 1.1);
}

// Every leaf runs for so long that it might be endless. A node that started one after another would hold
// many at the end, which no other node can take.
TEST(Scheduling, LongLeavesLeaveNoTail) {
  constexpr size_t kNodes = 16;
  const Program program = workload("queens", {"12", "4"});
  Trial trial(program, kNodes, 40ms);
  const Duration time = trial.finish();
  EXPECT_EQ(trial.answer().output, "14200\n");
  aim_below("time over that of an even split", seconds(time) * kNodes / trial.stats().cpu_seconds(), 1.05);
}

// A leaf takes over a second, so the job would wait for half a minute for the last one of the slow node.
TEST(Scheduling, AStragglerIsRelieved) {
  const Program program = workload("queens", {"11", "1"});
  Trial healthy(program, 4, 1ms);
  const Duration usual = healthy.finish();
  EXPECT_EQ(healthy.stats().more().at("loans_taken_back"), 0);

  Trial trial(program, 4, 1ms);
  trial.network().run_for(50ms);
  trial.node((trial.root().value_or(0) + 1) % 4)->slow_down(30);
  EXPECT_LT(trial.finish(), 2 * usual);
  EXPECT_EQ(trial.answer().output, "2680\n");
}

TEST(Scheduling, AStragglerWhoseProcessorIsSlowIsRelieved) {
  const Program program = workload("queens", {"10", "1"});
  const Duration usual = Trial(program, 4, 5ms).finish();
  Trial trial(program, 4, 5ms);
  trial.network().run_for(50ms);
  trial.node((trial.root().value_or(0) + 1) % 4)->slow_processor(30);
  EXPECT_LT(trial.finish(), 2 * usual);
  EXPECT_EQ(trial.answer().output, "724\n");
}

// Each spark needs the one before, so nearly all that start elsewhere only wait.
TEST(Scheduling, AChainOfSparksCostsLittleAndNoRepairs) {
  const Program program = workload("grain", {"chain", "1000", "3000"});
  const Duration alone = Trial(program, 1).finish();
  Trial trial(program, 8);
  aim_above("gain on 8 nodes", gain(alone, trial.finish()), 0.9);
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_GT(trial.stats().sparks_stolen(), 0);
  EXPECT_EQ(trial.stats().repairs(), 0);
  EXPECT_EQ(trial.stats().duplicate_evaluations(), 0);
}

// The consumers are sparked first and shallowest, so every thief gets one, and waits for the producers.
TEST(Scheduling, ANodeThatWaitsTakesTheProducers) {
  const Program program = workload("regroup", {"28", "7", "16"});
  const Duration alone = Trial(program, 1).finish();
  Trial trial(program, 8);
  aim_above("gain on 8 nodes", gain(alone, trial.finish()), 4);
  EXPECT_EQ(trial.answer(), program.evaluate());
}

TEST(Shares, RoundsThatExchangeDataGoOutUnasked) {
  const Program program = workload("cayley", {"9", "3", "12", "16", "1"});
  Trial trial(program, 4);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_GT(store::counter(trial.stats(), "rounds_of_shards"), 2);
}

// A node other than the root that has work, once the root has cut a round into shares.
std::optional<size_t> holder_of_a_share(Trial& trial) {
  std::optional<size_t> holder;
  bool has_cut = false;
  for (size_t index = 0; index < trial.size(); ++index) {
    for (const auto& [run, job] : trial.node(index)->node().jobs()) {
      if (job->evaluation() == nullptr) continue;
      sched::Scheduler& scheduler = job->evaluation()->scheduler();
      has_cut = has_cut || scheduler.shares().rounds() > 0;
      if (index != trial.root() && scheduler.tasks().root() == nullptr && !scheduler.sparks().empty())
        holder = index;
    }
  }
  return has_cut ? holder : std::nullopt;
}

TEST(Shares, ThoseOfADeadNodeAreRepaired) {
  const Program program = workload("cayley", {"9", "3", "12", "16", "1"});
  Trial trial(program, 4);
  for (int step = 0; step < 100'000 && !holder_of_a_share(trial); ++step) trial.network().run_for(200us);
  ASSERT_TRUE(holder_of_a_share(trial));
  trial.network().crash(trial.address(holder_of_a_share(trial).value()));
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_GT(trial.stats().repairs(), 0);
}

// A round takes a few round trips' worth of work, and a dozen round trips if it is spread.
TEST(Scheduling, ShortRoundsLoseLittleByTryingToSpread) {
  const Program program = workload("relay", {"16", "300", "300"});
  const Duration alone = Trial(program, 1).finish();
  // A thief must come just in time, so it tries seeds until one has. Each must lose little.
  uint64_t stolen = 0;
  for (uint64_t seed = 1; stolen == 0 && seed <= 20; ++seed) {
    Trial trial(program, 8, 200us, {}, seed);
    aim_above("gain on 8 nodes", gain(alone, trial.finish()), 0.9);
    EXPECT_EQ(trial.answer(), program.evaluate());
    stolen = trial.stats().sparks_stolen();
  }
  EXPECT_GT(stolen, 0);
}

Program indexes(std::string kind) {
  return Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Indexes.hs", {std::move(kind)});
}

TEST(Indexes, AVectorThatHasGrownIsSealedOnceForAllReaders) {
  const Program program = indexes("vector");
  Trial trial(program, 8);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_GT(store::counter(trial.stats(), "regions"), 0);
}

TEST(Indexes, AMapWithThunksInItsValuesIsReadRight) {
  const Program program = indexes("lists");
  Trial trial(program, 8);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_GT(trial.stats().sparks_stolen(), 0);
  aim_below("round trips", trial.stats().fetch_round_trips(), 200);
}

Program hands(std::string name) {
  return Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Hands.hs", {std::move(name)});
}

// Each of its 128 sparks reads 64 cells.
TEST(Scheduling, APoolIsDealtBeforeItsSparksAreLent) {
  const Program program = hands("whole");
  const Duration alone = Trial(program, 1).finish();
  Trial trial(program, 8);
  aim_above("gain on 8 nodes", gain(alone, trial.finish()), 5);
  aim_below("round trips", trial.stats().fetch_round_trips(), 128);
  EXPECT_EQ(trial.answer(), program.evaluate());
}

TEST(Scheduling, AHandMayBeEndlessOrFailBeyondWhatIsRead) {
  for (const char* name : {"endless", "failing"}) {
    const Program program = hands(name);
    Trial trial(program, 4, 200us, {}, 1, 2);
    trial.finish();
    EXPECT_EQ(trial.answer(), program.evaluate());
    EXPECT_EQ(trial.answer().error, "");
  }
}

TEST(Threads, ASearchScales) {
  const Program program = workload("queens", {"11", "4"});
  aim_above("gain on 16 threads", gain(time_on(program, 1), time_on(program, 1, 16)), 14);
}

TEST(Threads, ASearchForTheFirstSolutionScales) {
  const Program program = workload("clique", {"first", "200", "50", "11", "1", "2"});
  aim_above("gain on 16 threads", gain(time_on(program, 1), time_on(program, 1, 16)), 8);
}

// Its answer lies far to the left, so the work beyond that of one thread is on branches that are never
// needed.
void expect_little_waste(const std::vector<std::string>& arguments, Duration slice) {
  const Program program = Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/FirstLeaf.hs", arguments);
  Trial alone(program, 1, slice);
  const Duration time_alone = alone.finish();
  Trial trial(program, 1, slice, {}, 1, 16);
  aim_above("gain on 16 threads", gain(time_alone, trial.finish()), 8);
  EXPECT_EQ(trial.answer(), alone.answer());
}

// See Note [Lists made by recursion].
TEST(Threads, AListThatIsSparkedByRecursionIsSearchedFromItsFront) {
  expect_little_waste({"recursion", "10", "12", "14", "10000000"}, 5ms);
}

TEST(Threads, ASearchWithLongLeavesKeepsItsOrder) {
  expect_little_waste({"loop", "10", "5", "19", "10000000"}, 20ms);
}

// Sparks are made row by row, so a row of them must block before any two can run side by side.
TEST(Threads, AWavefrontScales) {
  const Program program = workload("grain", {"wavefront", "40", "2000"});
  const Duration alone = Trial(program, 1).finish();
  Trial trial(program, 1, 200us, {}, 1, 8);
  aim_above("gain on 8 threads", gain(alone, trial.finish()), 5);
  EXPECT_EQ(trial.answer(), program.evaluate());
}

TEST(Threads, EndlessSparksDoNotKeepThemAll) {
  const Program clean = workload("badsparks", {"held", "400000", "200", "0"});
  const Program spoiled = workload("badsparks", {"held", "400000", "200", "4"});
  EXPECT_LT(Trial(spoiled, 1, 200us, {}, 1, 4).finish(), Trial(clean, 1, 200us, {}, 1, 4).finish() * 2);
}

// With only the buffer's eight sparks at a time, it would be at most eight times faster.
TEST(Scheduling, AClusterLooksBeyondAShortBuffer) {
  const Program program =
      Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/shapes/Main.hs", {"scouted", "2000"});
  const Duration alone = Trial(program, 1, 2ms).finish();
  Trial trial(program, 16, 2ms);
  aim_above("gain on 16 nodes", gain(alone, trial.finish()), 10);
  EXPECT_EQ(trial.answer(), program.evaluate());
}

// A loan and its reply take over 20 bytes.
TEST(Scheduling, TinySparksMoveWithoutALoanEach) {
  const Program program = workload("items", {"50000", "30"});
  Trial trial(program, 8);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  aim_above("sparks stolen", trial.stats().sparks_stolen(), 30000);
  EXPECT_LT(trial.stats().graph_bytes_sent(), trial.stats().sparks_stolen() * 4);
}

TEST(Scheduling, EndlessAndGreedySparksStarveNothing) {
  const Program clean = workload("badsparks", {"held", "200000", "200", "0"});
  const Program spoiled = workload("badsparks", {"held", "200000", "200", "4"});
  Trial trial(spoiled, 4);
  aim_below("time over that without them", gain(trial.finish(), Trial(clean, 4).finish()), 1.5);
  EXPECT_EQ(trial.answer().output, "17984\n");
}

TEST(Scheduling, GarbageSparksStopEverywhere) {
  const Program program = shape("garbage");
  Trial trial(program, 8);
  ASSERT_TRUE(
      trial.network().run_until([&] { return trial.nodes_at_work() == 8; }, trial.network().now() + 1s));
  trial.network().run_for(500ms);
  EXPECT_EQ(trial.nodes_at_work(), 1);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
}

TEST(Scheduling, AThousandNodesWorkWithinASecond) {
  const Program program = workload("queens", {"16", "6"});
  Trial trial(program, 1000, 2ms);
  trial.network().run_for(1s);
  aim_above("nodes at work", trial.nodes_at_work(), 899);
}

TEST(Scheduling, ASmallJobStartsNoMoreWorkersOnALargerCluster) {
  const Program program = workload("queens", {"9", "3"});
  for (const size_t nodes : {16, 300}) {
    Trial trial(program, nodes);
    trial.finish();
    EXPECT_EQ(trial.answer().output, "352\n");
    EXPECT_EQ(store::counter(trial.stats(), "nodes_with_code"), 16);
  }
}

TEST(Code, NobodySendsMoreThanEightCopiesThoughHoldersDieAndLie) {
  const Program program = workload("queens", {"11", "4"});
  Trial trial(program, 200, 20ms);
  const size_t root = trial.root().value_or(0);
  trial.network().crash(trial.address((root + 1) % 200));
  trial.node((root + 2) % 200)->spoil_blocks();
  trial.node((root + 20) % 200)->spoil_blocks();
  trial.finish();
  EXPECT_EQ(trial.answer().output, "2680\n");
  EXPECT_EQ(trial.stats().nodes_used(), 199);
  EXPECT_LE(trial.stats().max_block_sends(), 8);
}

TEST(Limits, ALeakFailsItsJob) {
  const Program program = shape("leak");
  store::JobLimits limits;
  limits.set_memory_bytes(8 << 20);
  Trial trial(program, 2, 200us, limits);
  trial.finish();
  EXPECT_TRUE(trial.status().cluster_failure());
  EXPECT_THAT(trial.answer().error, HasSubstr("out of memory: the job needs more than its limit of 8 MiB"));
}

TEST(Limits, ARunawayFailsAtItsTime) {
  const Program program = workload("queens", {"16", "3"});
  store::JobLimits limits;
  limits.set_seconds(1.5);
  Trial trial(program, 3, 2ms, limits);
  EXPECT_NEAR(seconds(trial.finish()), 1.5, 0.1);
  EXPECT_THAT(trial.answer().error, HasSubstr("limit of 1.5 s"));
  EXPECT_EQ(trial.nodes_at_work(), 0);
}

TEST(Membership, NewNodesTakeWork) {
  const Program program = workload("queens", {"11", "4"});
  Trial trial(program, 2, 1ms);
  trial.network().run_for(500ms);
  for (size_t node = 2; node < 10; ++node) trial.start_node(node);
  trial.finish();
  EXPECT_EQ(trial.stats().nodes_used(), 10);
}

}  // namespace
}  // namespace lazuli::simulation
