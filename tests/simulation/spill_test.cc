// Heaps that go to a node's disk, checked in virtual time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "graph/names/tables.h"
#include "machine/spill/bales.h"
#include "simulation/scratch_vault.h"
#include "simulation/targets.h"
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
                                              .spare_disk = [this] { return spare_bytes(); },
                                              .snapshots = {.vault = vault_.options(), .interval = interval_},
                                              .nursery_bytes = 64 << 10,
                                              .safe_points_per_run = 500},
                                 .slice = slice_};
    nodes_ = nodes;
    cluster_ = std::make_unique<Cluster>(1, options, *program_);
    cluster_->submit(limits_);
  }
  void expect_right_answer() {
    ASSERT_TRUE(cluster_->run_until_answered(cluster_->network().now() + 1h));
    EXPECT_EQ(cluster_->answer(), program_->evaluate());
  }
  double counter(const char* name) { return store::counter(cluster_->status().stats(), name); }
  uint64_t later_runs() { return simulation::later_runs(cluster_->status().stats()); }
  std::string log() { return cluster_->status().stats().log(); }
  // For every run that the node has meanwhile.
  void keep_disk_full(size_t node, Duration time) {
    cluster_->run_until_answered(cluster_->network().now() + time, [&] {
      for (SimWorker* worker : cluster_->node(node)->workers()) worker->fill_disk();
      return false;
    });
    for (SimWorker* worker : cluster_->node(node)->workers()) worker->free_disk();
  }
  // The nodes share one disk, which refuses their writes once they have taken `room_bytes_`.
  bool run_on_shared_disk(Duration time) {
    return cluster_->run_until_answered(cluster_->network().now() + time, [&] {
      spilled_bytes_ = 0;
      for (SimWorker* worker : workers()) spilled_bytes_ += worker->spilled_bytes();
      for (SimWorker* worker : workers()) spare_bytes() == 0 ? worker->fill_disk() : worker->free_disk();
      return false;
    });
  }
  [[nodiscard]] size_t spare_bytes() const { return room_bytes_ - std::min(room_bytes_, spilled_bytes_); }
  std::vector<SimWorker*> workers() {
    std::vector<SimWorker*> all;
    for (size_t node = 0; node < nodes_; ++node)
      std::ranges::copy(cluster_->node(node)->workers(), std::back_inserter(all));
    return all;
  }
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

  void hope_to_fail_before_spilling(size_t bytes) {
    const bool has_ended = find_root_after(bytes) == nullptr;
    hope_below(fmt::format("jobs still running after spilling {} MiB", bytes / kMiB), has_ended ? 0 : 1, 1);
    EXPECT_THAT(cluster_->answer().error, HasSubstr(has_ended ? "out of memory" : ""));
  }

  SimWorker& root_after(size_t bytes) {
    SimWorker* root = find_root_after(bytes);
    LAZULI_CHECK(root != nullptr);
    return *root;
  }

  store::JobLimits limits_;
  size_t nodes_ = 0;
  size_t room_bytes_ = 1024 * kMiB;
  size_t spilled_bytes_ = 0;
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

// The tables of its parcels must not be taken for a reason to make large bales.
TEST_F(Spilling, SoDoThoseOfAJobThatHasMadeParcels) {
  slice_ = 5us;
  start(1, 16 * kMiB, {"rings", "30000", "15"});
  expect_right_answer();
  EXPECT_LT(counter("spilled_bytes"), 15'000 * 20'000);
}

TEST_F(Spilling, AlsoIfItHasDepositedALittle) {
  slice_ = 5us;
  start(2, 4400 << 10, {"rings", "30000", "15"});
  expect_right_answer();
  EXPECT_GT(counter("deposited_bytes"), 0);
  EXPECT_LT(counter("spilled_bytes"), 15'000 * 20'000);
}

// The tables of the bales that other nodes keep are such a reason.
TEST_F(Spilling, AndYetItsBalesGrowBeforeTheirTablesFillItsNode) {
  slice_ = 5us;
  start(16, 4 * kMiB, {"log", "18000", "12"});
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
}

TEST_F(Spilling, AlsoBesideStringsThatGoAlone) {
  slice_ = 5us;
  memory_bytes_ = 8 * kMiB;
  start(16, 16 * kMiB, {"blobs", "50000", "10"});
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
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
  hope_to_fail_before_spilling(64 * kMiB);
}

// About 190,000 entries fit. Whole bales cost each of them over 10 kB.
TEST_F(Spilling, ALeakIntoAMapFailsAfterMovingLittleForEachEntry) {
  slice_ = 5us;
  start(1, 8 * kMiB, {"leak", "1000000000", "0"});
  ASSERT_EQ(find_root_after(size_t{190'000} * 2500), nullptr);
  EXPECT_THAT(cluster_->answer().error, HasSubstr("--node-disk allows 8 MiB"));
}

// About 110,000 entries fit.
TEST_F(Spilling, ALeakThatGoesOnToAnotherNodeFailsAfterMovingLittleForEachEntry) {
  slice_ = 5us;
  start(2, 3 * kMiB / 2, {"leak", "1000000000", "0"});
  hope_to_fail_before_spilling(size_t{110'000} * 2500);
}

TEST_F(Spilling, AMapThatStopsJustShortOfItsAllowanceDoesNot) {
  slice_ = 5us;
  start(1, 4 * kMiB, {"leak", "92000", "0"});
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
}

// Otherwise its snapshots may not load on that same node. See Note [Overdrafts].
TEST_F(Spilling, AJobThatSucceedsHasHeldNoMoreThanMemoryAndDisk) {
  slice_ = 5us;
  const size_t allowed_bytes = memory_bytes_ + 4 * kMiB;
  start(1, 4 * kMiB, {"brim", "96000", "20"});
  size_t most_bytes = 0;
  cluster_->run_until_answered(cluster_->network().now() + 1h, [&] {
    for (graph::GlobalHeap* heap : cluster_->heaps(0)) {
      machine::Machine& machine = heap->innards().tables.machine;
      most_bytes =
          std::max(most_bytes, machine.heap().statistics().live_bytes + machine.bales().cellar().bytes());
    }
    return false;
  });
  expect_right_answer();
  EXPECT_LT(most_bytes, allowed_bytes + allowed_bytes / 8);
  hope_below("bytes held", most_bytes, allowed_bytes + 1);
}

// The list takes 93% of the limit.
TEST_F(Spilling, ANodeThatMostlyCollectsJustUnderItsLimitSpills) {
  memory_bytes_ = 16 * kMiB;
  slice_ = 5us;
  start(1, 32 * kMiB, {"650000", "1000"}, "Hover.hs");
  expect_right_answer();
  EXPECT_GT(counter("disk_bytes_written"), 8 * kMiB);
  EXPECT_LT(counter("max_collection_seconds"), 0.6);
}

TEST_F(Spilling, WithoutADiskItCollectsLessOften) {
  memory_bytes_ = 16 * kMiB;
  slice_ = 5us;
  start(1, 0, {"650000", "1000"}, "Hover.hs");
  expect_right_answer();
  EXPECT_LT(counter("major_collections"), 100);  // It makes old garbage of 69 eighths of the limit.
}

TEST_F(Spilling, ArraysThatOtherNodesHoldGoToo) {
  start(3, 16 * kMiB, {"pairs", "110", "2", "2000"});
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
  EXPECT_LT(counter("major_collections"), 400);
}

// Each has a fifth of the limit, of which two thirds are its elements.
TEST_F(Spilling, LongArraysOfSmallElementsGoToDisksPeersAndSnapshots) {
  interval_ = 100ms;
  start(4, 3 * kMiB, {"17000", "16"}, "LongArrays.hs");
  root_after(8 * kMiB);
  cluster_->network().crash(cluster_->address(cluster_->root().value_or(0)));
  expect_right_answer();
  EXPECT_GT(counter("deposited_bytes"), 0);
  EXPECT_EQ(counter("rollbacks"), 1);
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

// They take 2.4 MB together. Each relief frees much, so the run does not pass for one that crawls.
TEST_F(Spilling, ArraysThatAreReadInTurnAreNotMovedForEachRead) {
  constexpr int kArrayBytes = 200'000;
  constexpr int kReads = 12 * 50;
  start(3, 0, {"turns", "12", "50", "25000"});
  expect_right_answer();
  const uint64_t arrays_sent = cluster_->status().stats().graph_bytes_sent() / kArrayBytes;
  EXPECT_LT(arrays_sent, 2 * kReads);
  hope_below("arrays sent", arrays_sent, kReads / 4.0);
}

TEST_F(Spilling, PlaceholdersDoNotFillANode) {
  memory_bytes_ = 16 * kMiB;
  start(3, 128 * kMiB, {"table", "70000", "1"});
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
}

TEST_F(Spilling, ALazyArrayIsNotFetchedAgainAfterEachRound) {
  memory_bytes_ = 16 * kMiB;
  start(3, 128 * kMiB, {"table", "60000", "1"});
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
  EXPECT_LT(cluster_->status().stats().graph_bytes_sent(), 200 * kMiB);
}

TEST_F(Spilling, ASimulatedRunRepeats) {
  memory_bytes_ = 8 * kMiB;
  const auto run = [&] {
    cluster_.reset();
    start(3, 128 * kMiB, {"table", "20000", "1"});
    expect_right_answer();
    EXPECT_GT(counter("spilled_bytes"), 0);
    return std::tuple(cluster_->network().now(), cluster_->status().stats().graph_bytes_sent(),
                      counter("spilled_bytes"));
  };
  const auto first = run();
  for (int again = 0; again < 2; ++again) {
    machine::Machine::interrupt();  // As the timer of `eval` may, after its last slice.
    EXPECT_EQ(run(), first);
  }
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

TEST_F(Spilling, DamageThatNoTaskMeetsDoesNotFailTheJobForMemory) {
  start(1, 16 * kMiB, {"4000"}, "Slots.hs");
  root_after(kMiB).damage_disk();
  expect_right_answer();
  EXPECT_EQ(later_runs(), 1);
  EXPECT_THAT(log(), HasSubstr("disk damaged"));
}

TEST_F(Spilling, AJobWaitsForADiskThatIsFullForAMoment) {
  start(1, 16 * kMiB, {"forM", "350", "2"});
  SimWorker& root = root_after(kMiB);
  root.fill_disk();
  cluster_->network().run_for(20s);
  ASSERT_THAT(cluster_->node(0)->workers(), testing::ElementsAre(&root));
  root.free_disk();
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
  EXPECT_THAT(log(), HasSubstr("disk is too full"));
}

TEST_F(Spilling, AJobOutlastsADiskThatIsFullForMinutes) {
  start(1, 16 * kMiB, {"forM", "350", "2"});
  keep_disk_full(0, 3min);
  expect_right_answer();
  EXPECT_THAT(log(), HasSubstr("disk was full"));
}

TEST_F(Spilling, SoItDoesIfThatIsAPeers) {
  start(2, 3 * kMiB, {"forM", "300", "2"});
  root_after(0);
  keep_disk_full(1 - cluster_->root().value_or(0), 20s);
  expect_right_answer();
}

TEST_F(Spilling, AJobWaitsForAsLongAsItsDiskIsFullAndItsTimeLimitStandsStill) {
  limits_.set_seconds(30);
  start(1, 16 * kMiB, {"forM", "350", "2"});
  keep_disk_full(0, 10min);
  EXPECT_THAT(log(), HasSubstr("disk was full"));
  expect_right_answer();
}

TEST_F(Spilling, SoItDoesIfAnotherProgramHasTakenTheRoomThatTheDiskUsuallyHas) {
  start(1, 16 * kMiB, {"forM", "350", "2"});
  root_after(0);
  room_bytes_ = kMiB / 2;
  EXPECT_FALSE(run_on_shared_disk(15min));
  room_bytes_ = 1024 * kMiB;
  ASSERT_TRUE(run_on_shared_disk(1h));
  expect_right_answer();
}

TEST_F(Spilling, AJobThatKeepsFillingADiskByItselfFails) {
  for (const auto& [nodes, room_bytes] : {std::pair<size_t, size_t>{1, kMiB}, {1, 0}, {3, kMiB}}) {
    cluster_.reset();
    room_bytes_ = room_bytes;
    spilled_bytes_ = 0;
    start(nodes, 64 * kMiB, {"forM", "3500", "2"});
    ASSERT_TRUE(run_on_shared_disk(20min)) << nodes << " nodes, " << room_bytes;
    EXPECT_THAT(cluster_->answer().error, HasSubstr("out of memory"));
    EXPECT_THAT(log(), HasSubstr("more than a node's disk usually has free"));
  }
}

TEST_F(Spilling, ItsTimeLimitStandsStillWhileAPeerIsCutOffToo) {
  limits_.set_seconds(20);
  start(2, 3 * kMiB, {"forM", "300", "2"});
  cluster_->network().cut(cluster_->address(0), cluster_->address(1));
  cluster_->network().run_for(28s);
  cluster_->network().heal();
  expect_right_answer();
}

TEST_F(Spilling, AJobWithoutSparksWaitsForAPeerThatIsAway) {
  start(2, 3 * kMiB, {"forM", "300", "2"});
  root_after(0);
  const net::Address peer = cluster_->address(1 - cluster_->root().value_or(0));
  cluster_->network().pause(peer);
  cluster_->network().run_for(1min);
  cluster_->network().resume(peer);
  expect_right_answer();
}

TEST_F(Spilling, AJobWithoutSparksUsesAPeerThatJoinsAfterItsStart) {
  start(1, 3 * kMiB, {"forM", "300", "2"});
  root_after(0);
  cluster_->start_node(1);
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
}

// Each array has 2.4 MB. The root asks its peers in any order.
TEST_F(Spilling, ASmallNodeTakesNoArrayThatItCouldNotGiveBack) {
  memory_bytes_ = 16 * kMiB;
  start(2, 8 * kMiB, {"6", "2400"}, "Slabs.hs");
  cluster_->run_until_answered(kNever, [&] { return cluster_->root().has_value(); });
  for (size_t node = 2; node < 6; ++node) cluster_->start_node(node, 2 * kMiB);
  expect_right_answer();
  EXPECT_GT(counter("deposited_bytes"), 0);
}

// As it is while a forked child writes a snapshot.
TEST_F(Spilling, AJobGoesOnAsSoonAsItsDiskThaws) {
  start(1, 10 * kMiB, {"forM", "350", "3"});
  std::shared_ptr<void> freeze = root_after(kMiB).evaluation()->machine().bales().cellar().disk().freeze();
  ASSERT_FALSE(cluster_->run_until_answered(cluster_->network().now() + 1min));
  freeze.reset();
  EXPECT_TRUE(cluster_->run_until_answered(cluster_->network().now() + 1min));
}

using Exchanges = Spilling;

// It is spread once its spark is half a second old.
TEST_F(Exchanges, OneThatIsSpreadAfterItsFirstSourcesLosesNoMail) {
  memory_bytes_ = 256 * kMiB;
  start(3, 0, {"sparked", "30"}, "Exchanges.hs");
  expect_right_answer();
  EXPECT_GT(counter("table_shards_lent"), 0);
  EXPECT_EQ(counter("table_mail_missed"), 0);
}

TEST_F(Exchanges, NorDoesOneOfWhichOnlyTheTargetsAreSpread) {
  memory_bytes_ = 512 * kMiB;
  slice_ = 10us;
  start(3, 0, {"widened", "120"}, "Exchanges.hs");
  expect_right_answer();
  EXPECT_GT(counter("table_shards_lent"), 0);
  EXPECT_EQ(counter("table_mail_missed"), 0);
}

TEST_F(Exchanges, ThePairsOfOneKeyNeedNotFitANode) {
  memory_bytes_ = 12 * kMiB;
  slice_ = 10us;
  start(1, 1024 * kMiB, {"hot", "210000"}, "Exchanges.hs");
  expect_right_answer();
}

TEST_F(Exchanges, OldRoundsDoNotFillTheDisk) {
  memory_bytes_ = 5 * kMiB;
  slice_ = 10us;
  start(3, 10 * kMiB, {"merged", "200"}, "Exchanges.hs");
  expect_right_answer();
  EXPECT_EQ(later_runs(), 0);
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
