// What the deaths and notices of nodes other than the root cost a job, in virtual time.
#include <gmock/gmock.h>

#include <random>

#include "graph/snapshots/crossings.h"
#include "simulation/repairs_only.h"
#include "simulation/snapshot_site.h"

namespace lazuli::simulation {
namespace {

using testing::HasSubstr;

double rollbacks(const Cluster& cluster) { return store::counter(cluster.status().stats(), "rollbacks"); }

Program program_at(const char* path, std::vector<std::string> arguments) {
  return Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / path, std::move(arguments));
}

// The oldest that is alive, and does not run the root.
size_t other_node(Cluster& cluster) {
  size_t node = 0;
  while (cluster.node(node) == nullptr || cluster.root() == node) ++node;
  return node;
}

void kill(Cluster& cluster, size_t node) { cluster.network().crash(cluster.address(node)); }

// As `lazuli node` does after SIGTERM.
void drain(Cluster& cluster, const std::vector<size_t>& nodes) {
  for (const size_t node : nodes) {
    cluster.node(node)->node().drain(cluster.network().now());
    cluster.network().transport(cluster.address(node)).wake();
  }
  for (const size_t node : nodes) {
    const auto may_go = [&] { return !cluster.node(node)->node().owes_snapshot(); };
    EXPECT_TRUE(cluster.network().run_until(may_go, cluster.network().now() + 5s));
    kill(cluster, node);
  }
}

enum class Way : uint8_t { kDeath, kNotice };

// Each node that goes has a successor at once.
double seconds_with(const Program& program, Duration slice, Way way, Duration gap, int count,
                    uint64_t seed = 1) {
  Trial trial(program, 4, slice, {}, seed);
  for (int turn = 0; turn < count; ++turn) {
    EXPECT_FALSE(trial.run_until_answered(trial.network().now() + gap));
    const size_t victim = other_node(trial);
    trial.start_node(trial.size());
    way == Way::kDeath ? kill(trial, victim) : drain(trial, {victim});
  }
  const Duration time = trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_EQ(trial.stats().restarts(), 0);
  return seconds(time);
}

struct Case {
  const char* name;
  const char* path;
  std::vector<std::string> arguments;
  Duration slice;
  double most_with_deaths;  // Times the clean run.
  double most_with_notices;
  uint64_t seeds = 1;  // A tree ends with few sparks, so even its clean runs differ by 6%.
};

class ChurnTest : public testing::TestWithParam<Case> {};

TEST_P(ChurnTest, FourNodesThatGoInTurnCostLittle) {
  const auto& [name, path, arguments, slice, most_with_deaths, most_with_notices, seeds] = GetParam();
  const Program program = program_at(path, arguments);
  const auto mean_seconds = [&](Way way, Duration gap, int count) {
    double sum = 0;
    for (uint64_t seed = 1; seed <= seeds; ++seed) sum += seconds_with(program, slice, way, gap, count, seed);
    return sum / static_cast<double>(seeds);
  };
  const double clean = mean_seconds(Way::kDeath, {}, 0);
  const auto gap = std::chrono::duration_cast<Duration>(clean / 6 * 1s);
  const double deaths = mean_seconds(Way::kDeath, gap, 4) / clean;
  const double notices = mean_seconds(Way::kNotice, gap, 4) / clean;
  fmt::print("{}: {:.1f} s, {:.2f} times that with deaths, {:.2f} with notices\n", name, clean, deaths,
             notices);
  EXPECT_LT(deaths, most_with_deaths);
  EXPECT_LT(notices, most_with_notices);
}

INSTANTIATE_TEST_SUITE_P(
    Jobs, ChurnTest,
    testing::Values(
        Case{"NestedSparks", "bench/workloads/sat/Main.hs", {"90", "383", "2", "12"}, 20ms, 1.15, 1.05, 4},
        Case{"Minimise", "bench/workloads/tsp/Main.hs", {"11", "1"}, 20ms, 1.15, 1.05},
        Case{"Rounds", "bench/workloads/share/Main.hs", {"rounds", "1", "8", "30"}, 10ms, 1.5, 1.25},
        Case{"Table", "bench/tables/regroup/Main.hs", {"even", "20000", "24"}, 10ms, 1.5, 1.25},
        Case{"MemoTable", "bench/memo/ones/Main.hs", {"1000", "24", "12"}, 10ms, 1.5, 1.25},
        Case{"LazyHeap", "bench/workloads/bigheap/Main.hs", {"10000", "6", "1", "5"}, 10ms, 1.5, 1.25}),
    [](const auto& info) { return info.param.name; });

// It takes over an hour, so run it by hand. journal/churn.md has its figures.
TEST(Deaths, DISABLED_OfOneInAThousandNodesEvery86SecondsAddUnderATenth) {
  const Program program = workload("queens", {"14", "5"});
  const auto seconds_with = [&](bool has_deaths) {
    Trial trial(program, 1000, 150ms);
    std::mt19937 chance(1);
    int deaths = 0;
    for (; has_deaths && !trial.run_until_answered(trial.network().now() + 86s); ++deaths) {
      size_t victim = trial.root().value();
      while (deaths != 1 && (trial.node(victim) == nullptr || victim == trial.root()))
        victim = chance() % trial.size();
      kill(trial, victim);
      trial.start_node(trial.size());
    }
    const double time = seconds(trial.finish());
    fmt::print("{:.1f} s, with {} deaths and {} rollbacks\n", time, deaths, rollbacks(trial));
    EXPECT_EQ(trial.answer(), program.evaluate());
    return time;
  };
  EXPECT_LT(seconds_with(true), 1.1 * seconds_with(false));
}

TEST(Deaths, OfANodeWithOnlyShortSparksAreRepaired) {
  const Program program = hoards(1, 400, 1, 20'000);
  Trial trial(program, 4, 1ms);
  ASSERT_FALSE(trial.run_until_answered(trial.network().now() + 3s));
  kill(trial, other_node(trial));
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_EQ(later_runs(trial.stats()), 0);
}

const Program& rounds() {
  static const Program kProgram = workload("share", {"rounds", "1", "8", "30"});
  return kProgram;
}

TEST(Deaths, ThatComeTogetherAreOneLoss) {
  for (const bool is_silent : {false, true}) {
    Trial trial(rounds(), 6, 10ms);
    trial.network().run_for(12s);
    for (const size_t steps : {1, 3}) {
      const net::Address victim = trial.address((trial.root().value() + steps) % 6);
      is_silent ? trial.network().power_off(victim) : trial.network().crash(victim);
    }
    trial.finish();
    EXPECT_EQ(trial.answer(), rounds().evaluate());
    // The first restore may choose a host whose silence nobody has noticed yet.
    EXPECT_LE(rollbacks(trial), is_silent ? 2 : 1);
    EXPECT_EQ(trial.stats().restarts(), 0);
    EXPECT_THAT(trial.stats().log(), HasSubstr("gone back to a snapshot, because a node was lost"));
  }
}

TEST(Deaths, JustBeforeTheEndLeaveNoNoteOnTheLastMoments) {
  const Program program = program_at("bench/workloads/queens/Main.hs", {"9", "0"});
  Trial clean(program, 2, 10ms);
  const Duration time = clean.finish();
  ASSERT_THAT(clean.stats().notes(), testing::Contains(HasSubstr("made no sparks")));
  Trial trial(program, 2, 10ms);
  ASSERT_FALSE(trial.run_until_answered(trial.network().now() + time * 4 / 5));
  kill(trial, trial.root().value());
  trial.start_node(trial.size());
  trial.finish();
  EXPECT_EQ(rollbacks(trial), 1);
  EXPECT_THAT(trial.stats().notes(), testing::IsEmpty());
}

void kill_during_a_cut(uint64_t seed, double& gone_back) {
  Cluster cluster(
      seed,
      {.nodes = 4, .settings = {.snapshots = {.interval = 10s}, .safe_points_per_run = 500}, .slice = 10ms},
      rounds());
  cluster.submit();
  net::SimNetwork& network = cluster.network();
  ASSERT_TRUE(network.run_until([&] { return cluster.snapshots() == 1; }, network.now() + 1min));
  const size_t root = cluster.root().value();
  network.run_for(9700ms);
  network.pause(cluster.address((root + 1) % 4));
  network.run_for(600ms);
  kill(cluster, (root + 2) % 4);
  network.run_for(300ms);
  ASSERT_EQ(cluster.snapshots(), 1);
  network.resume(cluster.address((root + 1) % 4));
  ASSERT_TRUE(cluster.run_until_answered(network.now() + 1h));
  EXPECT_EQ(cluster.answer(), rounds().evaluate());
  EXPECT_LE(rollbacks(cluster), 1);
  gone_back += rollbacks(cluster);
}

// The snapshot before is ten seconds old, and so never worth going back to. Whether the new one is depends on
// what the node holds as it dies.
TEST(Deaths, OfANodeThatHasGivenItsPartAreWeighedWithThatSnapshot) {
  spdlog::set_level(spdlog::level::off);
  constexpr uint64_t kSeeds = 8;
  double gone_back = 0;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) kill_during_a_cut(seed, gone_back);
  EXPECT_GE(gone_back, kSeeds / 2);
}

TEST(Deaths, ThatTakeEveryCopyOfAPartAreRepaired) {
  SnapshotSite site(rounds(), {});
  site.run_for(10s);
  for (const size_t steps : {1, 3}) kill(site, site.beside_root(steps));
  site.run_for(1s);
  EXPECT_FALSE(site.root_job()->spec().is_restart());
  site.finish();
  EXPECT_EQ(site.status().stats().restarts(), 0);
}

TEST(Deaths, ABrokenLinkIsNone) {
  Trial trial(rounds(), 4, 10ms);
  trial.network().run_for(10s);
  trial.network().suspect(trial.address(trial.root().value()), trial.address(other_node(trial)));
  trial.finish();
  EXPECT_EQ(trial.answer(), rounds().evaluate());
  EXPECT_THAT(trial.stats().log(), testing::Not(HasSubstr("because a node was lost")));
}

TEST(Pauses, OfOneNodeSendAJobBackEverMoreSeldom) {
  const Program program = workload("share", {"rounds", "1", "8", "90"});
  const double on_three = seconds(Trial(program, 3, 10ms).finish());
  Trial trial(program, 4, 10ms);
  trial.network().run_for(1s);
  const net::Address victim = trial.address(other_node(trial));
  int pauses = 0;
  for (; !trial.run_until_answered(trial.network().now() + 2500ms); ++pauses) {
    trial.network().pause(victim);
    trial.network().run_for(2500ms);
    trial.network().resume(victim);
  }
  EXPECT_LT(seconds(trial.finish()), 1.15 * on_three);
  EXPECT_EQ(trial.answer(), program.evaluate());
  ASSERT_GE(pauses, 15);
  EXPECT_LE(rollbacks(trial), 3);
}

TEST(Pauses, ANodeThatHadOnlyOneWorksAgain) {
  const Program program = workload("share", {"rounds", "1", "8", "60"});
  Trial trial(program, 4, 10ms);
  trial.network().run_for(5s);
  const net::Address victim = trial.address(other_node(trial));
  trial.network().pause(victim);
  trial.network().run_for(3s);
  trial.network().resume(victim);
  trial.finish();
  EXPECT_EQ(rollbacks(trial), 1);
  EXPECT_EQ(trial.stats().nodes_used(), 4);
}

TEST(Pauses, ANodeThatHasHadOneIsNotMadeTheRoot) {
  for (size_t steps = 1; steps < 4; ++steps) {
    Trial trial(rounds(), 4, 10ms);
    trial.network().run_for(5s);
    const size_t victim = (trial.root().value() + steps) % 4;
    trial.network().pause(trial.address(victim));
    trial.network().run_for(3s);
    trial.network().resume(trial.address(victim));
    trial.network().run_for(3s);
    ASSERT_TRUE(trial.node(victim)->node().jobs().empty());
    kill(trial, trial.root().value());
    trial.network().run_for(3s);
    EXPECT_NE(trial.root().value(), victim);
  }
}

// Each node saves a quarter of the table, and gets the rest from the others.
TEST(Deaths, OfTheRootCostALargeMemoTableFewEntries) {
  const Program program = program_at("bench/memo/ones/Main.hs", {"4000", "28", "12"});
  const auto entries = [](const Trial& trial) { return store::counter(trial.stats(), "memo_entries_made"); };
  Trial clean(program, 4, 2ms);
  const Duration time = clean.finish();
  ASSERT_GT(entries(clean), 50'000);
  Trial trial(program, 4, 2ms);
  ASSERT_FALSE(trial.run_until_answered(trial.network().now() + time * 2 / 3));
  trial.start_node(trial.size());
  kill(trial, trial.root().value());
  trial.finish();
  EXPECT_EQ(trial.answer(), clean.answer());
  EXPECT_EQ(rollbacks(trial), 1);
  EXPECT_LT(entries(trial), 0.45 * entries(clean));  // It counts only those of the last run.
}

TEST(Notices, LeaveASharedLazyArrayOneArray) {
  const Program program = workload("memo", {"17000", "12", "600", "10", "1"});
  Trial clean(program, 4, 2ms);
  const Duration time = clean.finish();
  Trial trial(program, 4, 2ms);
  for (int turn = 0; turn < 4; ++turn) {
    ASSERT_FALSE(trial.run_until_answered(trial.network().now() + time / 6));
    trial.start_node(trial.size());
    drain(trial, {trial.root().value()});
  }
  trial.finish();
  const auto bytes = [](const Trial& run) { return store::counter(run.stats(), "snapshot_bytes"); };
  EXPECT_EQ(trial.answer(), clean.answer());
  EXPECT_EQ(rollbacks(trial), 4);
  EXPECT_LT(bytes(trial), 1.7 * bytes(clean));
}

// The maker's recipes keep its shards of earlier rounds.
TEST(LeanParts, AreSmallerAndOutliveTwoDeaths) {
  const Program program = program_at("bench/tables/visited/Main.hs", {"4", "12"});
  const Answer answer = program.evaluate();
  const auto bytes_with = [&](Switch::Setting setting) {
    graph::kLeanParts.set(setting);
    Trial trial(program, 4, 10ms);
    for (const bool is_root : {true, false}) {
      EXPECT_FALSE(trial.run_until_answered(trial.network().now() + 10s));
      kill(trial, is_root ? trial.root().value() : other_node(trial));
      trial.start_node(trial.size());
    }
    trial.finish();
    graph::kLeanParts.set(Switch::Setting::kDefault);
    EXPECT_EQ(trial.answer(), answer);
    EXPECT_EQ(rollbacks(trial), 2);
    EXPECT_EQ(trial.stats().restarts(), 0);
    return store::counter(trial.stats(), "snapshot_bytes");
  };
  EXPECT_LT(bytes_with(Switch::Setting::kOn), 0.9 * bytes_with(Switch::Setting::kOff));
}

TEST(LeanParts, StillRepairWhatWasLostBeforeTheCut) {
  const RepairsOnly repairs_only;
  graph::kLeanParts.set(Switch::Setting::kOn);
  const Program program = workload("bigheap", {"10000", "6", "1", "3"});
  SnapshotSite site(program, {.is_shared = true});
  site.run_for(15s);
  kill(site, site.beside_root(1));
  ASSERT_TRUE(site.await_commits(1, 10s));
  site.kill_root();
  site.finish();
  graph::kLeanParts.set(Switch::Setting::kDefault);
  EXPECT_EQ(site.lost_seconds(), 0);
  EXPECT_EQ(rollbacks(site), 1);
}

TEST(Notices, InTheMiddleOfATablesRoundCostLessThanThatRound) {
  const Program program = program_at("bench/tables/regroup/Main.hs", {"even", "20000", "5"});
  const double clean = seconds_with(program, 10ms, Way::kNotice, {}, 0);
  const double added = seconds_with(program, 10ms, Way::kNotice, 14s, 1) - clean;
  EXPECT_LT(added, clean / 5);
}

TEST(Notices, OfMostNodesAtOnceNeedNoneOfTheirDisks) {
  SnapshotSite site(rounds(), {.nodes = 6});
  site.run_for(8s);
  drain(site, {site.beside_root(1), site.beside_root(2), site.beside_root(3), site.beside_root(4)});
  site.finish();
  EXPECT_EQ(site.lost_seconds(), 0);
  EXPECT_EQ(rollbacks(site), 1);
  EXPECT_EQ(site.status().stats().repairs() + site.status().stats().restarts(), 0);
}

TEST(Notices, ThatComeDuringARestoreAreHonouredToo) {
  SnapshotSite site(rounds(), {.nodes = 5});
  site.run_for(8s);
  drain(site, {site.beside_root(1)});
  ASSERT_TRUE(site.run_until(
      [&] { return site.root_job() != nullptr && site.root_job()->spec().has_restore(); }, 5s));
  size_t host = site.size();
  ASSERT_TRUE(site.run_until(
      [&] {
        host = other_node(site);
        return !site.node(host)->node().jobs().empty();
      },
      5s));
  drain(site, {host});
  site.finish();
  EXPECT_EQ(site.lost_seconds(), 0);
  EXPECT_EQ(site.status().stats().repairs() + site.status().stats().restarts(), 0);
}

TEST(Notices, AreAnsweredEvenIfNoSnapshotCanBeStored) {
  SnapshotSite site(rounds(), {});
  site.run_for(3s);
  site.network().crash(site.replicas()[0]);
  site.network().crash(site.replicas()[1]);
  const size_t leaver = site.beside_root(1);
  site.drain(leaver);
  EXPECT_TRUE(site.run_until([&] { return !site.node(leaver)->node().owes_snapshot(); }, 20s));
}

TEST(SnapshotEvery, IsKeptThoughTheJobWouldWaitLonger) {
  Cluster cluster(
      1, {.nodes = 2, .settings = {.snapshots = {.interval = 1h}, .safe_points_per_run = 500}, .slice = 10ms},
      rounds());
  store::JobLimits limits;
  limits.set_snapshot_seconds(1);
  cluster.submit(limits);
  cluster.network().run_for(10'500ms);
  EXPECT_EQ(cluster.snapshots(), 10);
  // The next cut waits for this node, and fails once it is lost.
  cluster.network().pause(cluster.address(other_node(cluster)));
  cluster.network().run_for(600ms);
  const RepairsOnly repairs_only;
  kill(cluster, other_node(cluster));
  cluster.network().run_for(300ms);
  EXPECT_EQ(cluster.snapshots(), 11);
}

}  // namespace
}  // namespace lazuli::simulation
