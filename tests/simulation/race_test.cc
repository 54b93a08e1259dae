// A job that loses by spreading, and what its race and its retreat meet. See Note [The race].
#include <gmock/gmock.h>

#include "node/root_job.h"
#include "policy/referee.h"
#include "simulation/scratch_vault.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

Program losing(const char* kind, int rounds = 150) {
  return Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Losing.hs", {kind, std::to_string(rounds)});
}

struct Course {
  size_t nodes = 4;
  size_t memory_bytes = size_t{64} << 20;
  store::JobLimits limits;
};

// Its links are so slow that those programs take half as long again if they keep spreading.
class SlowCluster : private ScratchVault, public Cluster {
 public:
  explicit SlowCluster(const Program& program, const Course& course = {})
      : Cluster(1, options_of(course, options()), program) {
    submit(course.limits);
    start_ = network().now();
  }

  // The nodes that run a copy.
  std::vector<size_t> hosts() {
    std::vector<size_t> found;
    for (size_t index = 0; index < size(); ++index) {
      if (node(index) == nullptr) continue;
      for (const auto& [run, job] : node(index)->node().jobs()) {
        if (job->has_copy()) found.push_back(index);
      }
    }
    return found;
  }
  void run_for(Duration time) { run_until_answered(network().now() + time); }
  // Gives its node, once it is well under way.
  size_t await_copy() {
    run_until_answered(start_ + 1min, [&] { return !hosts().empty(); });
    run_for(1s);
    return hosts().at(0);
  }
  // For which the node's own part of the run has evaluated.
  Duration worked(size_t index) {
    return node(index)->node().jobs().begin()->second->evaluation()->scheduler().worked();
  }
  Duration end() {
    EXPECT_TRUE(run_until_answered(start_ + 1h));
    return network().now() - start_;
  }
  Duration finish() {
    const Duration time = end();
    EXPECT_EQ(answer(), program().evaluate());
    return time;
  }
  [[nodiscard]] const store::Stats& stats() const { return status().stats(); }
  [[nodiscard]] double count(const char* name) const { return store::counter(stats(), name); }

 private:
  static ClusterOptions options_of(const Course& course, node::Vault::Options vault) {
    spdlog::set_level(spdlog::level::off);
    return {.nodes = course.nodes,
            .network = {.min_delay = 800us, .max_delay = 1200us, .bytes_per_second = 1.5e6},
            .settings = {.memory_limit_bytes = course.memory_bytes,
                         .snapshots = {.vault = std::move(vault), .interval = 1s, .small_part_bytes = 0},
                         .nursery_bytes = 64 << 10,
                         .safe_points_per_run = 500},
            .slice = 100us};
  }

  Time start_;
};

TEST(Race, AJobThatLosesBySpreadingHasNineTenthsOfOneNodesSpeed) {
  const Program program = losing("plain");
  const Duration alone = SlowCluster(program, {.nodes = 1}).finish();
  for (const size_t nodes : {3, 8, 12}) {
    SlowCluster cluster(program, {.nodes = nodes});
    EXPECT_LT(cluster.finish(), alone * 10 / 9);
    EXPECT_EQ(cluster.count("races_lost"), 1);
    EXPECT_EQ(cluster.stats().repairs() + later_runs(cluster.stats()), 0);
    EXPECT_THAT(cluster.stats().notes(), Contains(HasSubstr("spreading did not pay")));
  }
  const ScopedSwitch no_race(policy::kRace, false), no_retreat(policy::kRetreat, false);
  EXPECT_GT(SlowCluster(program, {.nodes = 8}).finish(), alone * 10 / 9);
  EXPECT_GT(SlowCluster(program, {.nodes = 12}).finish(), alone * 5 / 4);
}

TEST(Race, TheLoserLeavesAllButItsRootIdle) {
  const Program program = losing("plain", 400);
  SlowCluster cluster(program, {.nodes = 6});
  cluster.await_copy();
  const auto worked_elsewhere = [&] {
    Duration sum{};
    for (size_t index = 0; index < cluster.size(); ++index)
      sum += index == cluster.root() ? 0s : cluster.worked(index);
    return sum;
  };
  int idle_turns = 0;
  constexpr int kTurns = 16;
  for (int turn = 0; turn < kTurns; ++turn) {
    const Duration before = worked_elsewhere();
    cluster.run_for(500ms);
    idle_turns += worked_elsewhere() == before ? 1 : 0;
  }
  EXPECT_GT(idle_turns, kTurns / 3);
  cluster.finish();
  cluster.network().run_for(1s);
  for (size_t index = 0; index < cluster.size(); ++index) EXPECT_TRUE(cluster.node(index)->workers().empty());
}

TEST(Race, TwoNodesRetreatWithoutACopy) {
  const Program program = losing("plain", 400);
  const Duration alone = SlowCluster(program, {.nodes = 1}).finish();
  SlowCluster cluster(program, {.nodes = 2});
  EXPECT_LT(cluster.finish(), alone * 5 / 4);
  EXPECT_EQ(cluster.count("races"), 0);
  EXPECT_GT(cluster.count("at_home_seconds"), 0);
}

TEST(Race, AJobThatGrowsUntilItGainsSpreadsAgainAndDropsItsCopy) {
  const Program program = losing("growing", 140);
  SlowCluster cluster(program, {.nodes = 8});
  const Duration time = cluster.finish();
  EXPECT_GT(cluster.count("at_home_seconds"), 0);
  EXPECT_EQ(cluster.count("races_lost"), 0);
  EXPECT_LT(cluster.count("copy_seconds"), seconds(time) * 3 / 4);
  EXPECT_LT(seconds(time), cluster.stats().cpu_seconds() / 3);
}

TEST(Race, AnIndependentSearchRunsNoCopy) {
  const Program program = workload("queens", {"11", "4"});
  for (const size_t nodes : {3, 8, 40}) {
    Trial trial(program, nodes, 1ms);
    trial.finish();
    EXPECT_EQ(store::counter(trial.stats(), "races") + store::counter(trial.stats(), "at_home_seconds"), 0);
  }
}

TEST(Race, ReadersThatWaitForOneThunkRunNoCopy) {
  const Program program = workload("hotthunk", {"let", "64", "100", "1", "1"});
  for (const size_t nodes : {4, 32}) {
    SlowCluster cluster(program, {.nodes = nodes});
    cluster.finish();
    EXPECT_GT(cluster.stats().nodes_used(), nodes / 2);
    EXPECT_EQ(cluster.count("races"), 0);
  }
}

class CopysAnswer : public testing::TestWithParam<const char*> {};

TEST_P(CopysAnswer, IsThatOfOneRunAndSoIsItsLog) {
  const Program program = losing(GetParam(), 100);
  SlowCluster cluster(program);
  cluster.finish();
  EXPECT_EQ(cluster.count("races_lost"), 1);
  EXPECT_THAT(cluster.stats().log(), testing::StartsWith("round 50\n"));
  EXPECT_EQ(cluster.stats().log().find("round 50"), cluster.stats().log().rfind("round 50"));
}

INSTANTIATE_TEST_SUITE_P(Race, CopysAnswer,
                         testing::Values("state", "main", "selectors", "search", "table", "error", "loop",
                                         "chatty"),
                         [](const auto& kind) { return kind.param; });

TEST(Race, TheCopysFindIsTheJobs) {
  const Program program = Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Finds.hs", {"after losing"});
  SlowCluster cluster(program);
  cluster.finish();
  EXPECT_EQ(cluster.count("races_lost"), 1);
  EXPECT_EQ(cluster.stats().found(), "seed 7");
}

// In the copy, `main` drives the first three searches, whose costs are lower. In the run, sparks drive some.
TEST(Race, TheCopysFindsHideNoLaterSearch) {
  const Program program = Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Finds.hs", {"series"});
  SlowCluster cluster(program);
  bool has_shown_last = false;
  for (int step = 0; step < 20; ++step) {
    cluster.run_for(100ms);
    const bool shows_last = cluster.stats().search().best_cost() >= 100'000;
    EXPECT_TRUE(shows_last || !has_shown_last) << step;
    has_shown_last |= shows_last;
  }
  EXPECT_TRUE(has_shown_last);
  EXPECT_EQ(cluster.count("races"), 1);
}

TEST(Race, TheCopyReadsTheJobsInput) {
  Program program = losing("input", 100);
  program.input = std::string(3000, 'x');
  SlowCluster alone(program, {.nodes = 1}), cluster(program);
  alone.end();
  cluster.end();
  EXPECT_EQ(cluster.count("races_lost"), 1);
  EXPECT_EQ(cluster.answer(), alone.answer());
  EXPECT_NE(cluster.answer(), losing("plain", 100).evaluate());
}

TEST(Race, TheCopysDeathCostsOnlyTheCopy) {
  const Program program = losing("plain");
  SlowCluster cluster(program);
  cluster.node(cluster.await_copy())->workers().back()->crash();
  cluster.finish();
  EXPECT_EQ(cluster.count("races_lost"), 0);
  EXPECT_EQ(cluster.stats().repairs() + later_runs(cluster.stats()), 0);
  EXPECT_THAT(cluster.stats().log(), testing::Not(HasSubstr("lazuli:")));
}

TEST(Race, TheRunOutlivesTheCopysNodeThoughThatHasPrintedMore) {
  const Program program = losing("plain");
  SlowCluster cluster(program);
  const size_t host = cluster.await_copy();
  cluster.run_for(2s);
  cluster.network().crash(cluster.address(host));
  cluster.finish();
  EXPECT_EQ(cluster.count("races_lost"), 0);
}

TEST(Race, OutputThatALinkLosesLeavesNoGap) {
  const Program program = losing("plain");
  SlowCluster cluster(program);
  const size_t host = cluster.await_copy();
  cluster.run_for(1s);
  cluster.network().cut(cluster.address(host), cluster.address(cluster.root().value()));
  cluster.run_for(1600ms);
  cluster.network().heal();
  cluster.finish();
  EXPECT_EQ(cluster.count("races_lost"), 0);
}

TEST(Race, ADrainingNodeEndsItsCopy) {
  const Program program = losing("plain");
  SlowCluster cluster(program);
  const size_t host = cluster.await_copy();
  cluster.node(host)->node().drain(cluster.network().now());
  cluster.network().transport(cluster.address(host)).wake();
  cluster.run_for(100ms);
  EXPECT_THAT(cluster.hosts(), testing::IsEmpty());
  cluster.finish();
}

// The store then has more output than the snapshot's `main` has printed.
TEST(Race, ASnapshotThatWasTakenBehindTheCopyIsRestored) {
  const Program program = losing("plain", 300);
  SlowCluster cluster(program);
  cluster.await_copy();
  cluster.run_for(2s);
  const uint64_t before = cluster.snapshots();
  cluster.run_until_answered(kNever, [&] { return cluster.snapshots() > before; });
  ASSERT_FALSE(cluster.hosts().empty());
  cluster.network().crash(cluster.address(cluster.root().value()));
  cluster.finish();
  EXPECT_EQ(cluster.count("rollbacks"), 1);
  EXPECT_EQ(cluster.stats().restarts(), 0);
}

// Halfway it makes a list of 4 MB, which it keeps.
TEST(Race, TheCopysWantOfMemoryOnlyDropsIt) {
  const Program program = losing("hoard");
  SlowCluster cluster(program, {.memory_bytes = size_t{5} << 20});
  cluster.await_copy();
  cluster.run_until_answered(kNever, [&] { return cluster.hosts().empty(); });
  EXPECT_EQ(cluster.answer().output, "");
  cluster.finish();
  EXPECT_EQ(cluster.count("races_lost"), 0);
  EXPECT_EQ(later_runs(cluster.stats()), 0);
}

TEST(Race, AJobThatNeedsSeveralNodesMemoryRunsNoCopyAndDoesNotRetreat) {
  const Program program = losing("laden");
  SlowCluster cluster(program, {.memory_bytes = size_t{3} << 20});
  cluster.finish();
  EXPECT_GT(cluster.count("deposited_bytes"), 0);
  EXPECT_EQ(cluster.count("races") + cluster.count("at_home_seconds"), 0);
}

TEST(Race, AJobIsChargedForOneOfItsTwoRuns) {
  const Program program = losing("plain");
  SlowCluster alone(program, {.nodes = 1});
  alone.finish();
  Course course;
  course.limits.set_cpu_seconds(1.3 * alone.stats().cpu_seconds());
  SlowCluster within(program, course);
  within.finish();
  EXPECT_EQ(within.count("races_lost"), 1);

  course.limits.set_cpu_seconds(alone.stats().cpu_seconds() / 2);
  SlowCluster beyond(program, course);
  beyond.end();
  EXPECT_THAT(beyond.answer().error, HasSubstr("out of processor time"));
  EXPECT_EQ(beyond.count("races"), 1);
}

TEST(Race, ATimeLimitOrACancellationEndsTheCopyToo) {
  const Program program = losing("plain", 3000);
  Course course;
  course.limits.set_seconds(3);
  SlowCluster limited(program, course);
  limited.await_copy();
  EXPECT_NEAR(seconds(limited.end()), 3, 0.5);
  EXPECT_THAT(limited.hosts(), testing::IsEmpty());

  SlowCluster cancelled(program);
  cancelled.await_copy();
  cancelled.cancel();
  cancelled.end();
  cancelled.network().run_for(1s);
  EXPECT_THAT(cancelled.hosts(), testing::IsEmpty());
}

}  // namespace
}  // namespace lazuli::simulation
