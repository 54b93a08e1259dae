// Heaps that go to a node's disk, checked in virtual time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/known_bug.h"
#include "simulation/scratch_vault.h"
#include "simulation/trial.h"
#include "store/encoding.h"

namespace lazuli::simulation {
namespace {

using testing::HasSubstr;

constexpr size_t kMiB = size_t{1} << 20;

class Spilling : public testing::Test {
 protected:
  void start(size_t nodes, size_t disk_bytes, std::vector<std::string> arguments,
             const char* file = "Overflow.hs") {
    spdlog::set_level(spdlog::level::off);
    program_ = std::make_unique<Program>(Program::compile(
        std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation" / file, std::move(arguments)));
    const ClusterOptions options{.nodes = nodes,
                                 .settings = {.evaluators = 2,
                                              .memory_limit_bytes = memory_bytes_,
                                              .disk_bytes = disk_bytes,
                                              .snapshots = {.vault = vault_.options(), .interval = interval_},
                                              .nursery_bytes = 64 << 10,
                                              .safe_points_per_run = 500},
                                 .slice = slice_};
    cluster_ = std::make_unique<Cluster>(1, options, *program_);
    cluster_->submit({});
  }
  void expect_right_answer() {
    ASSERT_TRUE(cluster_->run_until_answered(cluster_->network().now() + 1h));
    EXPECT_EQ(cluster_->answer(), program_->evaluate());
  }
  double counter(const char* name) { return store::counter(cluster_->status().stats(), name); }
  uint64_t later_runs() { return simulation::later_runs(cluster_->status().stats()); }
  // Runs until it has spilled so much.
  SimWorker* find_root_after(size_t bytes) {
    SimWorker* root = nullptr;
    cluster_->run_until_answered(kNever, [&] {
      if (!cluster_->root() || cluster_->heaps(cluster_->root().value_or(0)).empty()) return false;
      SimWorker* worker = cluster_->node(cluster_->root().value_or(0))->workers().front();
      wire::Tally tally;
      worker->evaluation()->count(tally);
      if (store::counter(tally.stats(), "spilled_bytes") > static_cast<double>(bytes)) root = worker;
      return root != nullptr;
    });
    return root;
  }

  SimWorker& root_after(size_t bytes) {
    SimWorker* root = find_root_after(bytes);
    LAZULI_CHECK(root != nullptr);
    return *root;
  }

  Duration interval_ = 1h;
  size_t memory_bytes_ = 2 * kMiB;
  Duration slice_ = 1ms;
  ScratchVault vault_;
  std::unique_ptr<Program> program_;
  std::unique_ptr<Cluster> cluster_;
};

TEST_F(Spilling, ALoneNodeHoldsThunksOfFourTimesItsMemory) {
  start(1, 8 * kMiB, {"kept", "12", "3"});
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
  EXPECT_LT(counter("spilled_bytes"), 4 * 9 * kMiB);
  EXPECT_LT(counter("major_collections"), 4 * counter("spilled_bytes") / kMiB);
}

TEST_F(Spilling, AJobWithoutSparksGetsPeersAndTheirDisks) {
  start(3, 2 * kMiB, {"forM", "350", "2"});
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
  EXPECT_GT(counter("deposited_bytes"), kMiB);
}

TEST_F(Spilling, LookUpsInNoOrderMoveLittleEach) {
  start(1, 8 * kMiB, {"lookups", "80000", "3"});
  expect_right_answer();
  EXPECT_LT(counter("spilled_bytes"), 3000 * 20'000);
}

TEST_F(Spilling, WhatMutableStateAndSearchesHoldGoesToo) {
  for (const char* way : {"held", "listed", "beside", "search"}) {
    cluster_.reset();
    start(2, 16 * kMiB, {way, "60"}, "Full.hs");
    expect_right_answer();
    EXPECT_GT(counter("disk_bytes_written"), kMiB / 2) << way;
  }
}

TEST_F(Spilling, AJobThatPassesItsAllowanceFailsAndNamesIt) {
  start(1, 4 * kMiB, {"kept", "12", "3"});
  ASSERT_TRUE(cluster_->run_until_answered(cluster_->network().now() + 1h));
  EXPECT_THAT(cluster_->answer().error, HasSubstr("unevaluated expressions"));
  EXPECT_THAT(cluster_->answer().error, HasSubstr("--node-disk allows 4 MiB"));
}

TEST_F(Spilling, ALeakIntoAMapFailsLongBeforeItFillsItsAllowance) {
  slice_ = 5us;
  start(1, 8 * kMiB, {"leak", "1000000000", "0"});
  const bool has_ended = find_root_after(64 * kMiB) == nullptr;
  KNOWN_BUG(EXPECT_TRUE(has_ended), "has_ended");
}

TEST_F(Spilling, ArraysThatOtherNodesHoldGoToo) {
  start(3, 16 * kMiB, {"pairs", "110", "2", "2000"});
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
  EXPECT_LT(counter("major_collections"), 400);
}

TEST_F(Spilling, AFullNodeKeepsTheCopiesThatATaskIsReading) {
  memory_bytes_ = 16 * kMiB;
  start(3, 128 * kMiB, {"pairs", "48", "2", "30000"});
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
  EXPECT_LT(cluster_->status().stats().graph_bytes_sent(), 150 * kMiB);
}

TEST_F(Spilling, OrSpillsThemIfTheyOutgrowIt) {
  memory_bytes_ = 16 * kMiB;
  start(3, 128 * kMiB, {"table", "45000", "2"});
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
  EXPECT_LT(cluster_->status().stats().graph_bytes_sent(), 200 * kMiB);
}

TEST_F(Spilling, PeersStandInForADiskThatFills) {
  start(3, 16 * kMiB, {"kept", "12", "2"});
  root_after(kMiB).fill_disk();
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
  EXPECT_GT(counter("deposited_bytes"), kMiB);
}

TEST_F(Spilling, ADamagedDiskCostsALaterRun) {
  start(1, 16 * kMiB, {"kept", "12", "2"});
  root_after(4 * kMiB).damage_disk();
  expect_right_answer();
  EXPECT_EQ(later_runs(), 1);
}

TEST_F(Spilling, ASnapshotHasWhatIsOnDisksAndPeers) {
  interval_ = 100ms;
  start(4, 3 * kMiB, {"kept", "12", "4"});
  root_after(16 * kMiB);
  cluster_->network().crash(cluster_->address(cluster_->root().value_or(0)));
  expect_right_answer();
  EXPECT_EQ(counter("rollbacks"), 1);
  EXPECT_EQ(cluster_->status().stats().restarts(), 0);
}

}  // namespace
}  // namespace lazuli::simulation
