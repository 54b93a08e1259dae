#include <gmock/gmock.h>

#include "simulation/known_bug.h"
#include "simulation/snapshot_site.h"

namespace lazuli::simulation {
namespace {

using testing::HasSubstr;

const Program& queens() {
  static const Program kProgram = workload("queens", {"10", "3"});
  return kProgram;
}

// Returns whether it had one.
bool crash_worker(Cluster& trial, size_t node) {
  const std::vector<SimWorker*>& workers = trial.node(node)->workers();
  if (workers.empty() || workers.back()->evaluation() == nullptr) return false;
  workers.back()->crash();
  return true;
}

TEST(WorkerDeath, AwayFromTheRootItCostsOnlyItsWork) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Trial trial(queens(), 4, 200us, {}, seed, 1 + seed % 2);
    trial.run_until_answered(kNever, [&] { return trial.nodes_at_work() == 4; });
    const size_t victim = (trial.root().value() + 1 + seed % 3) % 4;
    ASSERT_TRUE(crash_worker(trial, victim));
    trial.finish();
    EXPECT_EQ(trial.answer().output, "724\n");
    EXPECT_EQ(trial.stats().restarts(), 0);
    EXPECT_THAT(trial.stats().log(), HasSubstr(fmt::format("worker on node{} crashed", victim)));
  }
}

TEST(WorkerDeath, ALongJobGetsTheNodeBack) {
  Trial trial(queens(), 2, 100ms);
  trial.run_until_answered(kNever, [&] { return trial.nodes_at_work() == 2; });
  ASSERT_TRUE(crash_worker(trial, 1 - trial.root().value()));
  trial.network().run_for(2s);
  ASSERT_EQ(trial.nodes_at_work(), 1);
  trial.run_until_answered(trial.network().now() + 30s, [&] { return trial.nodes_at_work() == 2; });
  EXPECT_EQ(trial.nodes_at_work(), 2);
  trial.finish();
  EXPECT_EQ(trial.answer().output, "724\n");
  EXPECT_EQ(trial.stats().restarts(), 0);
}

// Of four nodes, which have no disks. The root's part is too large for the replicas.
size_t workers_in_the_end_without_snapshots(size_t deaths) {
  static const Program kProgram = hoards(1, 16, 1'200'000, 1'000'000'000);
  SnapshotSite site(kProgram, {.adjust = [](size_t /*node*/, node::Settings& settings) {
                      settings.snapshots.vault.folder.clear();
                      settings.snapshots.interval = 1h;
                      settings.safe_points_per_run = 5000;
                    }});
  site.run_for(10s);
  for (size_t steps = 1; steps <= deaths; ++steps) EXPECT_TRUE(crash_worker(site, site.beside_root(steps)));
  site.run_for(1min);
  EXPECT_EQ(site.root_job()->director().saved_work(), 0s);
  size_t workers = 0;
  for (size_t node = 0; node < site.size(); ++node) workers += site.heaps(node).size();
  return workers;
}

TEST(WorkerDeath, AJobWithoutSnapshotsStartsAgainOnceThatIsCheaper) {
  EXPECT_EQ(workers_in_the_end_without_snapshots(3), 4);
}

TEST(WorkerDeath, OrElseGetsTheNodeBackInTheSameRun) {
  const size_t workers = workers_in_the_end_without_snapshots(1);
  KNOWN_BUG(EXPECT_EQ(workers, 4), "workers");
}

TEST(WorkerDeath, AtTheRootTheJobStartsAgainAndItsLogSaysWhy) {
  Trial trial(queens(), 4);
  trial.run_until_answered(kNever, [&] { return trial.nodes_at_work() == 4; });
  const size_t root = trial.root().value();
  ASSERT_TRUE(crash_worker(trial, root));
  trial.finish();
  EXPECT_EQ(trial.answer().output, "724\n");
  EXPECT_THAT(trial.stats().log(), HasSubstr(fmt::format("because its worker on node{} crashed", root)));
}

TEST(WorkerDeath, TheTenthAtARootFailsTheJob) {
  Trial trial(queens(), 1);
  int crashes = 0;
  trial.run_until_answered(trial.network().now() + 1h, [&] {
    crashes += trial.nodes_at_work() == 1 && crash_worker(trial, 0) ? 1 : 0;
    return false;
  });
  EXPECT_EQ(crashes, 10);
  EXPECT_THAT(trial.answer().error, HasSubstr("node0 crashed"));
}

// Its tasks are woken meanwhile, and look blocked until they run.
TEST(WorkerWithoutCores, ItsJobIsNotSaidToStandStill) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    Trial trial(queens(), 2, 10ms, {}, seed, 1 + seed % 2);
    trial.run_until_answered(kNever, [&] { return trial.nodes_at_work() == 2; });
    trial.network().run_for(seed * 100ms);
    SimWorker& starved = *trial.node((trial.root().value() + seed / 4) % 2)->workers().back();
    starved.set_starved(true);
    ASSERT_FALSE(trial.run_until_answered(trial.network().now() + 2min)) << seed;
    starved.set_starved(false);
    trial.finish();
    EXPECT_EQ(trial.answer().output, "724\n");
    EXPECT_EQ(store::counter(trial.stats(), "standstills"), 0) << seed;
  }
}

}  // namespace
}  // namespace lazuli::simulation
