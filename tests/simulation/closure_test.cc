// A job always keeps a snapshot that lacks nothing. See Note [Doubts].
#include <gmock/gmock.h>

#include "graph/names/tables.h"
#include "graph/protocol/demands.h"
#include "machine/spill/bales.h"
#include "simulation/repairs_only.h"
#include "simulation/snapshot_site.h"

namespace lazuli::simulation {
namespace {

TEST(Closure, ASnapshotHasTheResultsThatAreOnTheirWay) {
  const Program program = Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Relay.hs", {"14"});
  spdlog::set_level(spdlog::level::off);
  Cluster cluster(
      1,
      {.nodes = 4,
       .network = {.max_delay = 2ms},
       .settings = {.snapshots = {.interval = 1h}, .packet_bytes = 64, .safe_points_per_run = 500},
       .slice = 20ms},
      program);
  cluster.submit();
  uint64_t drains = 0;
  for (; drains < 12; ++drains) {
    ASSERT_FALSE(cluster.run_until_answered(cluster.network().now() + 900ms + drains * 30ms));
    const size_t root = cluster.root().value();
    size_t borrowed = 0;
    const auto has_sent_result = [&] {
      const size_t before = std::exchange(borrowed, 0);
      for (size_t node = 0; node < cluster.size(); ++node) {
        for (graph::GlobalHeap* heap : cluster.heaps(node))
          borrowed += node == root ? 0 : heap->innards().demands.size();
      }
      return borrowed < before;
    };
    cluster.run_until_answered(kNever, has_sent_result);
    // As if it were full: the inputs of the sparks that it has lent can no longer be made again.
    for (graph::GlobalHeap* heap : cluster.heaps(root)) {
      heap->collect();
      heap->yield_old_recipes();
    }
    cluster.start_node(cluster.size());
    cluster.node(root)->node().drain(cluster.network().now());
    cluster.network().transport(cluster.address(root)).wake();
  }
  ASSERT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
  EXPECT_EQ(cluster.answer(), program.evaluate());
  EXPECT_EQ(later_runs(cluster.status().stats()), drains);
}

// The root has no disk, so other nodes keep most of its data, which it needs only at the end.
class LostDeposits : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(site_.await_heap_of(size_t{10} << 20));
    ASSERT_TRUE(site_.await_commits(2));
    const auto kept_bytes = [&](size_t node) {
      return site_.heaps(node).front()->innards().tables.machine.bales().cellar().bytes();
    };
    keeper_ =
        std::ranges::max({site_.beside_root(1), site_.beside_root(2), site_.beside_root(3)}, {}, kept_bytes);
    ASSERT_GT(kept_bytes(keeper_), 0);
  }

  // The newest snapshot is tried once, since only that shows that it needs what it lacks.
  void expect_return_to_sound_snapshot() {
    const Time lost_at = site_.network().now();
    ASSERT_TRUE(site_.await_commits(3));
    store::Stats stats;
    store::Progress progress;
    site_.root_job()->director().describe(stats, progress, site_.network().now());
    EXPECT_GE(progress.snapshot_age_seconds(), seconds(site_.network().now() - lost_at));
    site_.finish();
    EXPECT_EQ(site_.status().stats().restarts(), 0);
    EXPECT_EQ(later_runs(site_.status().stats()), 2);
  }

  const Program program_ = Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Larder.hs", {"160", "40"});
  SnapshotSite site_{program_, {.is_shared = true, .adjust = [](size_t /*node*/, node::Settings& settings) {
                                  settings.memory_limit_bytes = size_t{8} << 20;
                                  settings.snapshots.interval = 100ms;
                                  settings.safe_points_per_run = 20'000;
                                }}};
  size_t keeper_ = 0;
};

TEST_F(LostDeposits, TheirKeepersDeathCostsOneRollback) {
  site_.network().crash(site_.address(keeper_));
  site_.finish();
  EXPECT_EQ(site_.status().stats().restarts(), 0);
  EXPECT_EQ(later_runs(site_.status().stats()), 1);
}

TEST_F(LostDeposits, ARepairOfTheirKeepersDeathCostsTwoRollbacks) {
  const RepairsOnly repairs_only;
  site_.network().crash(site_.address(keeper_));
  expect_return_to_sound_snapshot();
}

TEST_F(LostDeposits, SoDoesALinkThatBreaksAndIsMended) {
  site_.network().suspect(site_.address(keeper_), site_.address(site_.beside_root()));
  expect_return_to_sound_snapshot();
}

TEST_F(LostDeposits, AReplicaThatIsAwayExcusesNoSnapshot) {
  const RepairsOnly repairs_only;
  site_.network().crash(site_.replicas().back());
  site_.network().crash(site_.address(keeper_));
  expect_return_to_sound_snapshot();
}

// Snapshots are taken both before the repair and during it.
TEST(Closure, ARepairThatDoesNotFitCostsNoStartFromMain) {
  const RepairsOnly repairs_only;
  const Program program =
      Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Remade.hs", {"600000", "2000000"});
  SnapshotSite site(program,
                    {.nodes = 2, .is_shared = true, .adjust = [](size_t /*node*/, node::Settings& settings) {
                       settings.memory_limit_bytes = size_t{8} << 20;
                       settings.snapshots.interval = 100ms;
                       settings.safe_points_per_run = 20'000;
                     }});
  const auto has_large_array = [&] {
    return site.root_job() != nullptr && site.root_job()->used_bytes() > 600'000 * sizeof(int64_t);
  };
  ASSERT_TRUE(site.run_until(has_large_array, 1min));
  ASSERT_TRUE(site.await_commits(2));
  site.network().crash(site.address(site.beside_root(1)));
  ASSERT_TRUE(site.await_commits(3));
  site.finish();
  EXPECT_THAT(site.status().stats().log(), testing::HasSubstr("back to a snapshot, because out of memory"));
  EXPECT_EQ(site.status().stats().restarts(), 0);
}

// Dropped rings span the nodes, and so refer to the dead one. They are too small to make a census due.
TEST(Closure, GarbageCyclesDoNotKeepSnapshotsInDoubt) {
  const RepairsOnly repairs_only;
  const Program program = workload("lifetimes", {"rings", "100", "100"});
  SnapshotSite site(program, {.is_shared = true, .adjust = [](size_t /*node*/, node::Settings& settings) {
                                settings.snapshots.interval = 20ms;
                              }});
  ASSERT_TRUE(site.await_commits(10));
  site.network().crash(site.address(site.beside_root(1)));
  ASSERT_TRUE(site.await_commits(3));
  const Time repaired_at = site.network().now();
  ASSERT_TRUE(site.await_commits(12));
  store::Stats stats;
  store::Progress progress;
  site.root_job()->director().describe(stats, progress, site.network().now());
  EXPECT_LT(progress.snapshot_age_seconds(), seconds(site.network().now() - repaired_at));
  site.finish();
  EXPECT_EQ(later_runs(site.status().stats()), 0);
}

// A run that has lost a peer puts no blame on its snapshot.
TEST(Closure, AReplicaThatDiesIsNoLostPeer) {
  const Program program = hoards(1, 4, 5000, 100'000);
  SnapshotSite site(program, {});
  ASSERT_TRUE(site.await_commits(1));
  site.network().crash(site.replicas().back());
  site.finish();
  EXPECT_EQ(store::counter(site.status().stats(), "peers_lost"), 0);
}

}  // namespace
}  // namespace lazuli::simulation
