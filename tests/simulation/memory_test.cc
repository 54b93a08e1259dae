// What a job may expect of memory and of shared values, checked in virtual time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "memo/write_once_table.h"
#include "simulation/known_bug.h"
#include "simulation/trial.h"
#include "store/encoding.h"

namespace lazuli::simulation {
namespace {

using testing::HasSubstr;

constexpr size_t kMiB = size_t{1} << 20;

class Lab : public Trial {
 public:
  Lab(const Program& program, size_t nodes, size_t limit_bytes)
      : Trial(program, nodes, 100us, limits(limit_bytes)) {}

  const Answer& final_answer() {
    finish();
    return answer();
  }
  [[nodiscard]] double counter(const std::string& name) const { return stats().more().at(name); }
  // Of the run that is under way, on its root alone.
  double root_counter(const char* name) {
    wire::Tally tally;
    for (const auto& [run, job] : node(root().value_or(0))->node().jobs()) {
      if (job->is_root() && job->evaluation() != nullptr) job->evaluation()->count(tally);
    }
    return store::counter(tally.stats(), name);
  }
  uint64_t deposited_bytes(size_t node) {
    return heaps(node).empty() ? 0 : heaps(node).front()->counters().deposited_bytes;
  }

 private:
  static store::JobLimits limits(size_t memory_bytes) {
    store::JobLimits limits;
    limits.set_memory_bytes(memory_bytes);
    return limits;
  }
};

// 300 rings are 19 MB.
TEST(Garbage, CyclesAcrossNodesDoNotFillThem) {
  const Program program = workload("lifetimes", {"rings", "300", "100"});
  Lab lab(program, 3, 2 * kMiB);
  EXPECT_EQ(lab.final_answer(), program.evaluate());
  EXPECT_GT(lab.counter("holds_dropped"), 1000);
  EXPECT_EQ(lab.stats().repairs() + later_runs(lab.stats()), 0);
}

// scale-10. Evaluating ahead takes no virtual time, so only its bounds in bytes stop it.
TEST(Guesses, APipelineOfEndlessListsFillsNoNode) {
  const Program program = Program::compile(
      std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/cluster/open/programs/PeekInRounds.hs", {"500", "0"});
  Lab lab(program, 4, 64 * kMiB);
  EXPECT_EQ(lab.final_answer(), program.evaluate());
  EXPECT_LE(lab.counter("max_node_live_bytes"), 12 * kMiB);
  EXPECT_EQ(later_runs(lab.stats()), 0);
}

TEST(Guesses, EndlessResultsThatNobodyReadsAreNotFetched) {
  const Program program = Program::compile(
      std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Endless.hs", {"50000000"});
  Lab lab(program, 3, 64 * kMiB);
  EXPECT_EQ(lab.final_answer(), program.evaluate());
  EXPECT_GT(lab.stats().sparks_stolen(), 0);
  EXPECT_LT(lab.stats().graph_bytes_sent(), kMiB);
}

TEST(Slices, OfLongBytesAreFetchedOnceByANodeThatIsAThirdFull) {
  const Program program =
      Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Slices.hs", {});
  Lab lab(program, 4, 64 * kMiB);
  constexpr uint64_t kMostBytes = 400 * kMiB;
  uint64_t sent_bytes = 0;
  const auto has_sent_too_much = [&] {
    for (const auto* heap : lab.heaps(lab.root().value_or(0))) sent_bytes = heap->counters().bytes_sent;
    return sent_bytes >= kMostBytes;
  };
  lab.run_until_answered(lab.network().now() + 1h, has_sent_too_much);
  KNOWN_BUG(EXPECT_LT(sent_bytes, kMostBytes), "sent_bytes");
}

// user-57 and user-58.
TEST(Streams, OneWhoseHeadHasBeenMadeGoesWithItsSpark) {
  const Program program =
      Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Begun.hs", {"500000"});
  Lab lab(program, 3, 256 * kMiB);
  EXPECT_EQ(lab.final_answer(), program.evaluate());
  EXPECT_GT(lab.stats().sparks_stolen(), 0);
  EXPECT_LT(lab.stats().graph_bytes_sent(), 10'000);
}

// Each list takes 12 MB. Its lender holds the head until it has collected.
TEST(Streams, OneThatWasLentIsFreedAsItIsRead) {
  const Program program =
      Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Begun.hs", {"500000"});
  Lab lab(program, 3, 256 * kMiB);
  EXPECT_EQ(lab.final_answer(), program.evaluate());
  EXPECT_LT(lab.counter("max_node_live_bytes"), 4 * kMiB);
}

// The tree is 8 MiB.
class SkewedHeap : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Percent, SkewedHeap, testing::Values("0", "50", "99"));

TEST_P(SkewedHeap, EightTimesTheLimitIsBuiltAndWalked) {
  const Program program = workload("lifetimes", {"skew", "262144", GetParam()});
  Lab lab(program, 20, kMiB);
  EXPECT_EQ(lab.final_answer(), program.evaluate());
  EXPECT_LE(lab.counter("max_node_live_bytes"), kMiB);
  EXPECT_EQ(lab.stats().repairs() + later_runs(lab.stats()), 0);
}

// A list, a map, and rows in arrays. Each is three times the limit or more.
class Hoard : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Shape, Hoard, testing::Values("0", "1", "2"));

TEST_P(Hoard, OutgrowsItsNode) {
  const Program program =
      workload("lifetimes", {"hoard", GetParam()[0] == '2' ? "300000" : "100000", GetParam()});
  Lab lab(program, 20, kMiB);
  EXPECT_EQ(lab.final_answer(), program.evaluate());
  EXPECT_GT(lab.counter("deposited_bytes"), kMiB);
  EXPECT_EQ(lab.stats().duplicate_evaluations() + later_runs(lab.stats()), 0);
}

// core-32. Each array is too long for an ordinary packet, and together they are three times the limit.
TEST(Deposits, LongUnboxedArraysLeaveAFullNode) {
  const Program program =
      Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Slabs.hs", {"48", "256"});
  Lab lab(program, 8, 8 * kMiB);
  EXPECT_EQ(lab.final_answer(), program.evaluate());
  EXPECT_EQ(later_runs(lab.stats()), 0);
}

// core-35. The rows take 13 MiB.
TEST(Deposits, LongUnboxedArraysThatComeBackAreNotDepositedAgain) {
  const Program program =
      Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Shelf.hs", {"52", "12"});
  Lab lab(program, 8, 8 * kMiB);
  EXPECT_EQ(lab.final_answer(), program.evaluate());
  EXPECT_LT(lab.counter("deposited_bytes"), 20 * kMiB);
}

// core-33. The list is one and a half times the limit.
TEST(Deposits, AListWithSecondLinksOutgrowsItsNode) {
  const auto braid = [](const char* way) {
    return Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Braid.hs",
                            {way, "200000"});
  };
  const Program plain = braid("plain");
  EXPECT_EQ(Lab(plain, 12, 4 * kMiB).final_answer(), plain.evaluate());
  const Program linked = braid("linked");
  EXPECT_EQ(Lab(linked, 12, 4 * kMiB).final_answer(), linked.evaluate());
}

TEST(Deposits, ALazyHoardOutgrowsItsNodeButNotTheJobsOwnLimit) {
  const Program program = workload("lifetimes", {"hoard", "100000", "3"});
  EXPECT_THAT(Lab(program, 20, kMiB).final_answer().error, HasSubstr("out of memory"));
  Cluster cluster(
      1,
      {.nodes = 20,
       .settings = {.memory_limit_bytes = kMiB, .nursery_bytes = 64 << 10, .safe_points_per_run = 500},
       .slice = 100us},
      program);
  cluster.submit({});
  ASSERT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
  EXPECT_EQ(cluster.answer(), program.evaluate());
  EXPECT_EQ(later_runs(cluster.status().stats()), 0);
}

// The rows are one and a half times the limit, and 16 MB of them are read. A full node drops all its copies.
TEST(Deposits, ATaskThatRevisitsItsDataFetchesLittleMoreThanItReads) {
  const Program program = Program::compile(
      std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Revisit.hs", {"3000", "2000"});
  Lab lab(program, 3, 16 * kMiB);
  EXPECT_EQ(lab.final_answer(), program.evaluate());
  EXPECT_LT(lab.stats().graph_bytes_sent(), 32 * kMiB);
}

// graph-2. The rows are twice the limit. Those within mutable state may move, but not the state itself.
class FullNode : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Way, FullNode, testing::Values("held", "listed", "beside", "search"));

TEST_P(FullNode, DepositsRowsAndKeepsItsState) {
  const Program program = Program::compile(
      std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Full.hs", {GetParam(), "200"});
  Lab lab(program, 8, 8 * kMiB);
  EXPECT_EQ(lab.final_answer(), program.evaluate());
  EXPECT_GT(lab.counter("deposited_bytes"), kMiB);
}

TEST(Limits, OneOfAFewBytesEndsTheJob) {
  const Program program =
      Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Hoard.hs", {});
  for (const size_t bytes : {1, 32, 63, 64})
    EXPECT_THAT(Lab(program, 1, bytes).final_answer().error, HasSubstr("out of memory")) << bytes;
}

TEST(Deposits, AHeapTooLargeForAllTheNodesFailsItsJob) {
  const Program program = workload("lifetimes", {"skew", "262144", "99"});
  Lab lab(program, 4, kMiB);
  EXPECT_THAT(lab.final_answer().error, HasSubstr("out of memory"));
}

// core-20. The sparks' results leave no room on any node, and without them the job still needs two.
TEST(Deposits, ARunWithoutSparksOutgrowsItsNodeToo) {
  const Program program = Program::compile(
      std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Early.hs", {"200", "20000000", "210000"});
  Lab lab(program, 2, 4 * kMiB);
  EXPECT_EQ(lab.final_answer(), program.evaluate());
  EXPECT_EQ(later_runs(lab.stats()), 1);
}

// The tables of the spread run keep its root at the limit. In order it needs nine tenths of that.
TEST(Crawling, ARunThatHoversAtItsLimitGivesWayToOneWithoutSparks) {
  const Program program =
      Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Brim.hs", {"5000"});
  Lab lab(program, 2, 4 * kMiB);
  double most_collections = 0;
  while (!lab.run_until_answered(lab.network().now() + 20ms))
    most_collections = std::max(most_collections, lab.root_counter("major_collections"));
  EXPECT_EQ(lab.answer(), program.evaluate());
  EXPECT_LT(most_collections, 170);
}

TEST(Crawling, AtAnySizeAJobEndsSoonAndFailsOnlyIfItDoesNotFit) {
  for (const char* size : {"5750", "6500", "8000", "10500", "14000"}) {
    const Program program =
        Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Brim.hs", {size});
    const bool fits_alone = Lab(program, 1, 4 * kMiB).final_answer().error.empty();
    Lab lab(program, 2, 4 * kMiB);
    const Duration took = lab.finish();
    EXPECT_LT(took, 1min) << size;
    if (fits_alone || lab.answer().error.empty()) {
      EXPECT_EQ(lab.answer(), program.evaluate()) << size;
    } else {
      EXPECT_THAT(lab.answer().error, HasSubstr("needs more than its limit")) << size;
    }
  }
}

// Makes a run crawl, whatever its program does. Bytes that cannot leave fill its root almost to the limit,
// and entries that it can drop keep taking it over.
class Brake : private heap::Roots {
 public:
  // Returns once that run has ended. It must outlive the lab.
  void apply(Lab& lab, size_t limit_bytes) {
    constexpr int kEntries = 5000;
    constexpr size_t kRoomBytes = size_t{64} << 10;
    memo::EntryBatch batch;
    for (int i = 0; i < kEntries; ++i)
      batch.add(memo::Digest::of(memo::Digest::Of::kThunk, std::to_string(i)), "v");
    worker::Evaluation* root = root_with_sparks(lab);
    ASSERT_NE(root, nullptr);
    heap::Heap& heap = root->machine().heap();
    heap.collect(true);
    ballast_ = heap.make_bytes(std::string(limit_bytes - kRoomBytes - heap.statistics().live_bytes, 'b'));
    heap.add_roots(this);
    for (; root != nullptr; root = root_with_sparks(lab)) {
      root->global_heap().on_message({}, std::string("\xfe\0\0", 3).append(batch.view()));
      root->global_heap().collect();
      lab.network().run_for(500us);
    }
  }

 private:
  static worker::Evaluation* root_with_sparks(Lab& lab) {
    if (!lab.root()) return nullptr;
    for (const auto& [run, job] : lab.node(lab.root().value_or(0))->node().jobs()) {
      if (job->is_root() && !job->spec().may_crawl()) return job->evaluation();
    }
    return nullptr;
  }
  void trace(heap::Collector& collector) override { collector.trace(ballast_); }

  Value ballast_;
};

// The job sparks, and then makes a list that fits nowhere. It takes two runs to show that.
TEST(Crawling, AJobDoesNotFailForARunThatWasGivenUp) {
  for (const char* length : {"400000", "5000000"}) {
    const Program program = Program::compile(
        std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Late.hs", {"20000000", length});
    for (const bool crawls : {false, true}) {
      Brake brake;
      Lab lab(program, 2, 4 * kMiB);
      lab.network().run_for(1s);
      if (crawls) brake.apply(lab, 4 * kMiB);
      EXPECT_THAT(lab.final_answer().error, HasSubstr("needs more than its limit"));
      EXPECT_EQ(later_runs(lab.stats()), crawls ? 3 : 1) << length;
    }
  }
}

// scale-9. Late in its life the job makes a list of 1.2 times the limit. Before that, guests come and go.
Answer answer_after_guests(const Program& program, size_t guests) {
  Lab lab(program, 3, 4 * kMiB);
  lab.network().run_for(1s);
  for (size_t guest = 3; guest < 3 + guests; ++guest) lab.start_node(guest);
  lab.network().run_for(2s);
  EXPECT_EQ(lab.heaps(lab.root().value_or(0)).size(), 1) << "the job has ended too soon";
  for (size_t guest = 3; guest < 3 + guests; ++guest) lab.network().crash(lab.address(guest));
  return lab.final_answer();
}

TEST(Deposits, NodesThatHaveLeftDoNotHideTheOthers) {
  const Program program = Program::compile(
      std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Late.hs", {"100000000", "210000"});
  const Answer expected = program.evaluate();
  EXPECT_EQ(answer_after_guests(program, 20), expected);
  EXPECT_EQ(answer_after_guests(program, 100), expected);
}

// core-14. Once its sparks have ended, nothing tells the root that its peers are back.
TEST(Deposits, PeersThatWereAwayForAMomentTakeThem) {
  const Program program = Program::compile(
      std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Late.hs", {"100000000", "210000"});
  const Answer expected = program.evaluate();
  for (const Duration outage : {2500ms, 20000ms}) {
    Lab lab(program, 3, 4 * kMiB);
    lab.network().run_for(1s);
    const size_t root = lab.root().value_or(0);
    for (size_t node = 0; node < lab.size(); ++node) {
      if (node != root) lab.network().cut(lab.address(root), lab.address(node));
    }
    lab.network().run_for(outage);
    lab.network().heal();
    EXPECT_EQ(lab.final_answer(), expected);
    EXPECT_EQ(later_runs(lab.stats()), 0);
  }
}

// core-14. The peers have left the cluster by the time that the root is full.
TEST(Deposits, AJobWaitsForPeersThatArePausedForLong) {
  const Program program = Program::compile(
      std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Late.hs", {"100000000", "210000"});
  Lab lab(program, 3, 4 * kMiB);
  lab.network().run_for(1s);
  std::vector<net::Address> others;
  for (size_t node = 0; node < lab.size(); ++node) {
    if (node != lab.root()) others.push_back(lab.address(node));
  }
  for (const net::Address& other : others) lab.network().pause(other);
  lab.network().run_for(90s);
  for (const net::Address& other : others) lab.network().resume(other);
  EXPECT_EQ(lab.final_answer().error, "");
}

// core-20. The job needs two of its three nodes, and two are away by the time that it is full.
class NodesAway : public testing::Test {
 protected:
  NodesAway() {
    lab_.network().run_for(1s);
    root_ = lab_.root().value_or(0);
  }

  void for_others(const std::function<void(size_t)>& act) {
    for (size_t node = 0; node < lab_.size(); ++node) {
      if (node != root_) act(node);
    }
  }
  void for_links(const std::function<void(net::Address, net::Address)>& act) {
    for (size_t node = 0; node < lab_.size(); ++node) act(lab_.address(node), lab_.address((node + 1) % 3));
  }

  const Program program_ = Program::compile(
      std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/Late.hs", {"20000000", "210000"});
  Lab lab_{program_, 3, 4 * kMiB};
  size_t root_ = 0;
};

TEST_F(NodesAway, AJobWaitsForThoseThatArePausedForNearlyFiveMinutes) {
  for_others([&](size_t node) { lab_.network().pause(lab_.address(node)); });
  lab_.network().run_for(280s);
  for_others([&](size_t node) { lab_.network().resume(lab_.address(node)); });
  EXPECT_EQ(lab_.final_answer(), program_.evaluate());
  EXPECT_EQ(later_runs(lab_.stats()), 2);
}

TEST_F(NodesAway, AJobWaitsForThoseThatTakeTheirPlaces) {
  for_others([&](size_t node) { lab_.network().crash(lab_.address(node)); });
  lab_.network().run_for(90s);
  for_others([&](size_t node) { lab_.start_node(node); });
  EXPECT_EQ(lab_.final_answer(), program_.evaluate());
  EXPECT_EQ(later_runs(lab_.stats()), 2);
}

TEST_F(NodesAway, AJobFailsOnceTheyHaveGoneForGood) {
  for_others([&](size_t node) { lab_.network().crash(lab_.address(node)); });
  EXPECT_THAT(lab_.final_answer().error, HasSubstr("out of memory"));
  EXPECT_EQ(later_runs(lab_.stats()), 3);
}

TEST_F(NodesAway, AJobOutlastsLinksThatAreCutForLong) {
  for_links([&](net::Address one, net::Address other) { lab_.network().cut(one, other); });
  lab_.network().run_for(90s);
  lab_.network().heal();
  EXPECT_EQ(lab_.final_answer(), program_.evaluate());
}

TEST_F(NodesAway, AJobWaitsForAsLongAsLinksAreCutAndSaysSo) {
  for_links([&](net::Address one, net::Address other) { lab_.network().cut(one, other); });
  lab_.network().run_for(7min);
  EXPECT_TRUE(lab_.run_until_answered(lab_.network().now() + 2min, [&] {
    return std::ranges::any_of(lab_.stats().notes(), testing::Matches(HasSubstr("does not answer")));
  }));
  lab_.network().heal();
  EXPECT_EQ(lab_.final_answer(), program_.evaluate());
}

// The rest of the list is on nodes that are too full to keep what their repairs pass.
TEST(Deposits, RepairsOfWhatNobodyCanMakeAgainDoNotChaseEachOther) {
  const Program program = workload("lifetimes", {"hoard", "60000", "0"});
  const Answer expected = program.evaluate();
  for (size_t step = 1; step < 5; ++step) {
    Lab lab(program, 5, kMiB);
    ASSERT_TRUE(
        lab.run_until_answered(kNever, [&] { return lab.deposited_bytes(lab.root().value_or(0)) > kMiB; }));
    lab.network().run_for(5ms);
    const size_t victim = (lab.root().value_or(0) + step) % lab.size();
    lab.network().crash(lab.address(victim));
    lab.start_node(victim);
    ASSERT_TRUE(lab.run_until_answered(lab.network().now() + 15s)) << victim;  // A whole run takes 5 s.
    EXPECT_EQ(lab.answer(), expected);
  }
}

TEST(Deposits, WhatDiesWithItsKeeperIsMadeAgain) {
  const Program program = workload("lifetimes", {"skew", "131072", "99"});
  Lab lab(program, 20, kMiB);
  std::optional<size_t> builder;
  ASSERT_TRUE(lab.run_until_answered(kNever, [&] {
    for (size_t node = 0; node < lab.size(); ++node) {
      if (lab.deposited_bytes(node) > 2 * kMiB) builder = node;
    }
    return builder.has_value();
  }));
  const std::optional<size_t> root = lab.root();
  for (size_t node = 0; node < lab.size(); ++node) {
    if (node == builder || node == root) continue;
    lab.network().crash(lab.address(node));
    lab.start_node(node);
  }
  EXPECT_EQ(lab.final_answer(), program.evaluate());
  EXPECT_GT(lab.stats().repairs() + later_runs(lab.stats()), 0);
}

}  // namespace
}  // namespace lazuli::simulation
