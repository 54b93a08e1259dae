// A job is never failed or starved by another, checked in virtual time. See Note [Room].
#include <gmock/gmock.h>

#include <random>

#include "simulation/shared_cluster.h"

namespace lazuli::simulation {
namespace {

using store::FAILED;
using store::QUEUED;
using store::RUNNING;
using store::SAVED;

constexpr double kForever = Tenant::kForever;
constexpr int kNodeKib = SharedCluster::kNodeKib;

constexpr int percent(int part) { return kNodeKib * part / 100; }

TEST(Sharing, AJobThatNeedsAWholeNodeRunsBesideASmallOne) {
  SharedCluster cluster(1);
  cluster.start({.kib = percent(5), .during = kForever});
  const Tenant large{.user = "bob", .kib = percent(96), .during = 2};
  const Hash job = cluster.submit(large);
  ASSERT_EQ(cluster.state_within(job, 1min), SAVED);
  cluster.expect_right_answer(job, large);
}

TEST(Sharing, AJobThatFitsNoNodeFailsBesideASmallOne) {
  SharedCluster cluster(1);
  cluster.start({.kib = percent(5), .during = kForever});
  EXPECT_EQ(cluster.state_within(cluster.submit({.user = "bob", .kib = percent(110), .during = 2}), 1min),
            FAILED);
}

TEST(Sharing, ACrowdedJobWaitsOnlyUntilThereIsRoomThatWouldDo) {
  SharedCluster cluster(1);
  cluster.start({.kib = percent(30), .during = kForever});
  const Hash second = cluster.start({.user = "eve", .kib = percent(20), .during = kForever});
  cluster.network().run_for(5s);
  const Hash job = cluster.submit({.user = "bob", .kib = percent(60), .during = 2});
  EXPECT_EQ(cluster.state_within(job, 30s), QUEUED);
  cluster.cancel(second);
  EXPECT_EQ(cluster.state_within(job, 30s), SAVED);
}

TEST(Sharing, AJobThatHasDroppedItsDataCrowdsNobodyOut) {
  SharedCluster cluster(1);
  cluster.start({.kib = percent(80), .during = 2, .after = kForever});
  ASSERT_GT(cluster.live_kib(0), percent(75));
  const Hash job = cluster.submit({.user = "bob", .kib = percent(60), .during = 2});
  EXPECT_EQ(cluster.state_within(job, 1min), SAVED);
  EXPECT_EQ(later_runs(cluster.status(job).stats()), 0);
}

TEST(Sharing, NorDoesItKeepAJobWaitingThatItHasCrowdedOut) {
  SharedCluster cluster(1);
  cluster.start({.kib = percent(80), .during = 15, .after = kForever});
  const Hash job = cluster.submit({.user = "bob", .kib = percent(60), .during = 2});
  EXPECT_EQ(cluster.state_within(job, 10s), QUEUED);
  EXPECT_EQ(cluster.state_within(job, 1min), SAVED);
}

TEST(Sharing, AJobThatSpreadsLeavesAFullNodeOutUntilItHasRoom) {
  SharedCluster cluster(3);
  const Hash neighbour = cluster.start({.kib = percent(85), .during = kForever});
  const Hash job = cluster.submit({.user = "bob", .kib = percent(20), .during = 2, .sparks = 60});
  cluster.network().run_for(25s);
  EXPECT_EQ(later_runs(cluster.status(job).stats()), 1);
  EXPECT_EQ(cluster.status(job).progress().nodes_working(), 2);
  cluster.cancel(neighbour);
  cluster.network().run_for(10s);
  EXPECT_EQ(cluster.status(job).progress().nodes_working(), 3);
  EXPECT_EQ(cluster.state_within(job, 10min), SAVED);
}

TEST(Sharing, AJobWhoseSnapshotNeedsAFullNodeWaitsForItOnlyForAWhile) {
  SharedCluster cluster(2);
  cluster.start({.kib = percent(85), .before = 15, .during = kForever});
  const Tenant parallel{.user = "bob", .kib = percent(60), .during = 30, .sparks = 2};
  const Hash job = cluster.submit(parallel);
  ASSERT_EQ(cluster.state_within(job, 10min), SAVED);
  cluster.expect_right_answer(job, parallel);
  EXPECT_THAT(cluster.status(job).stats().log(),
              testing::HasSubstr("started again, because it ran out of memory without the nodes"));
}

TEST(Sharing, AJobThatWaitsForRoomHoldsUpNoSweep) {
  SharedCluster cluster(1);
  const Hash first = cluster.start({.kib = percent(45), .during = kForever});
  const Hash crowded = cluster.submit({.user = "bob", .kib = percent(60), .during = 30});
  ASSERT_EQ(cluster.state_within(crowded, 30s), QUEUED);
  cluster.start({.user = "dan", .kib = percent(45), .during = kForever});
  cluster.cancel(first);
  EXPECT_EQ(cluster.state_within(cluster.submit({.user = "eve", .rows = 3}), 3s), SAVED);
  EXPECT_EQ(cluster.state_within(crowded, 2min), SAVED);
}

TEST(Sharing, ASmallRunOfAProgramStartsBesideALargeOne) {
  SharedCluster cluster(1);
  cluster.start({.kib = percent(60), .during = kForever});
  EXPECT_EQ(cluster.state_within(cluster.submit({}), 15s), SAVED);
}

TEST(Sharing, AJobKeepsItsAgeWhenItsWorkerDies) {
  SharedCluster cluster(1);
  const Hash older = cluster.start({.kib = percent(80), .before = 10, .during = 2});
  SimWorker& worker = *cluster->node(0)->workers().at(0);
  cluster.start({.user = "bob", .kib = percent(40), .during = kForever});
  worker.crash();
  EXPECT_EQ(cluster.state_within(older, 2min), SAVED);
  EXPECT_EQ(later_runs(cluster.status(older).stats()), 1);
}

TEST(Sharing, AYoungerJobGivesWayThoughItAllocatesNothing) {
  SharedCluster cluster(1);
  const Hash older = cluster.start({.kib = percent(80), .before = 6, .during = kForever});
  const Hash younger = cluster.start({.user = "bob", .kib = percent(80), .during = kForever});
  cluster.network().run_for(15s);
  EXPECT_EQ(cluster.status(older).state(), RUNNING);
  EXPECT_EQ(cluster.status(younger).state(), QUEUED);
  EXPECT_LE(cluster.live_kib(0), kNodeKib);
}

// Users submit more than fits, of uneven sizes, while nodes and workers die and links are cut.
class Crowd : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kNodes = 4;
  static constexpr int kUsers = 8;
  // The small jobs' quarter, and the sixteenth that older ones hold for nothing.
  static constexpr size_t kMostKib = kNodeKib + kNodeKib / 4 + kNodeKib / 16;

  int draw(int least, int most) { return std::uniform_int_distribution(least, most)(random_); }
  Tenant draw_tenant() {
    Tenant tenant{.user = fmt::format("user{}", draw(1, kUsers)),
                  .kib = draw(0, 1) == 0 ? draw(1, percent(10)) : draw(percent(10), percent(90)),
                  .before = 1.0 * draw(0, 3),
                  .during = 1.0 * draw(1, 8),
                  .after = 1.0 * draw(0, 3)};
    const int shape = draw(1, 6);
    if (shape == 1) tenant.sparks = draw(2, 8);
    if (shape == 2) tenant.rows = draw(2, 5);
    return tenant;
  }
  void cause_fault() {
    const size_t node = draw(0, kNodes - 1);
    switch (draw(1, 4)) {
      case 1:
        return cluster_.restart_node(node);
      case 2:
        if (const auto& workers = cluster_->node(node)->workers(); !workers.empty()) workers.front()->crash();
        return;
      case 3:
        return cluster_.network().cut(cluster_->address(node), cluster_->address((node + 1) % kNodes));
      default:
        return cluster_.network().heal();
    }
  }
  // The endless job has no sparks, but after a fault it has an empty worker on every node.
  bool is_idle(size_t node) {
    return std::ranges::all_of(cluster_->node(node)->node().jobs(), [](const auto& entry) {
      return entry.second->spec().user() == "first" && !entry.second->is_root();
    });
  }
  void run_a_second() {
    cluster_.network().run_for(1s);
    for (size_t node = 0; node < kNodes; ++node) {
      seconds_over_[node] = cluster_.live_kib(node) > kMostKib ? seconds_over_[node] + 1 : 0;
      EXPECT_LE(seconds_over_[node], 2) << "node " << node << " stays over its limit";
      seconds_idle_[node] = is_idle(node) ? seconds_idle_[node] + 1 : 0;
    }
  }

  std::mt19937_64 random_{GetParam()};
  SharedCluster cluster_{kNodes, GetParam()};
  std::array<int, kNodes> seconds_over_{};
  std::array<int, kNodes> seconds_idle_{};
};

INSTANTIATE_TEST_SUITE_P(Seed, Crowd, testing::Range<uint64_t>(1, 5));

TEST_P(Crowd, EveryJobThatFitsAloneIsSavedAndNoneWaitsBesideAnIdleNode) {
  constexpr int kMostIdleSeconds = 30;
  // It never ends, so waiting for it would be for ever.
  cluster_.start({.user = "first", .kib = percent(60), .during = kForever});
  std::map<Hash, Tenant> unfinished;
  for (int count = 0; count < 30; ++count) {
    const Tenant tenant = draw_tenant();
    unfinished[cluster_.submit(tenant)] = tenant;
    if (draw(1, 3) == 1) cause_fault();
    run_a_second();
  }
  cluster_.network().heal();
  seconds_idle_ = {};
  for (const Time end = cluster_.network().now() + 30min;
       !unfinished.empty() && cluster_.network().now() < end; run_a_second()) {
    for (const auto& [job, tenant] : std::map(unfinished)) {
      const store::JobStatus status = cluster_.status(job);
      const std::string name = testing::PrintToString(tenant.arguments());
      ASSERT_NE(status.state(), FAILED) << name << status.error();
      ASSERT_FALSE(status.state() == QUEUED && std::ranges::max(seconds_idle_) > kMostIdleSeconds)
          << name << status.stats().log();
      if (status.state() != SAVED) continue;
      if (tenant.rows == 0) cluster_.expect_right_answer(job, tenant);
      unfinished.erase(job);
    }
  }
  EXPECT_EQ(unfinished.size(), 0);
}

}  // namespace
}  // namespace lazuli::simulation
