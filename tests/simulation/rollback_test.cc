// What the loss of a root, or of every node, costs a job, in virtual time.
#include <gtest/gtest.h>

#include "base/file.h"
#include "simulation/repairs_only.h"
#include "simulation/scratch_vault.h"
#include "simulation/targets.h"
#include "simulation/trial.h"
#include "store/encoding.h"

namespace lazuli::simulation {
namespace {

namespace fs = std::filesystem;

double rollbacks(const Cluster& cluster) { return store::counter(cluster.status().stats(), "rollbacks"); }

void kill_root(Cluster& cluster) { cluster.network().crash(cluster.address(cluster.root().value_or(0))); }

// Returns whether the job is still running.
bool await_snapshots(Cluster& cluster, uint64_t count) {
  cluster.run_until_answered(cluster.network().now() + 1min, [&] { return cluster.snapshots() >= count; });
  return cluster.snapshots() >= count;
}

void replace_all_nodes(Cluster& cluster, size_t count) {
  const size_t first = cluster.size();
  for (size_t node = 0; node < first; ++node) {
    if (cluster.node(node) != nullptr) cluster.network().crash(cluster.address(node));
  }
  for (size_t node = first; node < first + count; ++node) cluster.start_node(node);
}

struct Case {
  const char* workload;
  std::vector<std::string> arguments;
  size_t nodes = 8;
  size_t evaluators = 1;
};

class LossTest : public testing::TestWithParam<Case> {};

TEST_P(LossTest, TheRootsDeathCostsLittle) {
  const auto& [name, arguments, nodes, evaluators] = GetParam();
  const Program program = workload(name, arguments);
  const Duration clean = Trial(program, nodes, 10ms, {}, 1, evaluators).finish();

  Trial trial(program, nodes, 10ms, {}, 1, evaluators);
  trial.network().run_for(clean * 7 / 10);
  kill_root(trial);
  const Duration faulty = trial.finish();
  fmt::print("{}: {:.2f} s, and {:.0f}% more\n", name, seconds(clean),
             100 * seconds(faulty - clean) / seconds(clean));
  EXPECT_LT(seconds(faulty), 1.3 * seconds(clean));
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_EQ(rollbacks(trial), 1);
  EXPECT_EQ(trial.stats().restarts(), 0);
}

INSTANTIATE_TEST_SUITE_P(Searches, LossTest,
                         testing::Values(Case{"queens", {"11", "4"}}, Case{"semigroups", {"24", "50"}},
                                         Case{"prover", {"6000", "3", "1"}},
                                         Case{"clique", {"count", "170", "50", "7", "1", "2"}}));

INSTANTIATE_TEST_SUITE_P(Threads, LossTest,
                         testing::Values(Case{"queens", {"11", "4"}, 8, 4},
                                         Case{"semigroups", {"24", "50"}, 8, 4},
                                         Case{"prover", {"6000", "3", "1"}, 8, 4},
                                         Case{"clique", {"count", "170", "50", "7", "1", "2"}, 8, 4}));

// Each round's results stay with their borrowers, and are the next round's input.
INSTANTIATE_TEST_SUITE_P(Rounds, LossTest, testing::Values(Case{"share", {"rounds", "1", "20", "30"}, 8, 4}));

// The sparks read a large structure that `main` has built.
INSTANTIATE_TEST_SUITE_P(Input, LossTest, testing::Values(Case{"roads", {"2000", "400", "100", "1"}}));

// They read a lazy table.
INSTANTIATE_TEST_SUITE_P(Tables, LossTest,
                         testing::Values(Case{"share", {"table", "1", "2000", "2000"}, 8, 4},
                                         Case{"closeness", {"300"}}));

// Single steps take so long that what is under way at a death counts.
INSTANTIATE_TEST_SUITE_P(LongSteps, LossTest,
                         testing::Values(Case{"sat", {"130", "554", "2", "12"}},
                                         Case{"prover", {"1000", "4", "1"}}));

// Dead nodes are replaced, so that the time shows the work that was lost.
Duration time_with_deaths(const Program& program, size_t evaluators, Duration gap, int deaths) {
  Trial trial(program, 4, 10ms, {}, 1, evaluators);
  for (int death = 0; death < deaths; ++death) {
    trial.network().run_for(gap);
    kill_root(trial);
    trial.start_node(trial.size());
  }
  const Duration time = trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_EQ(rollbacks(trial), deaths);
  return time;
}

TEST(Snapshots, TheEntriesOfALazyTableOutliveTwoRoots) {
  const Program program = workload("share", {"table", "1", "2000", "12000"});
  const Duration clean = time_with_deaths(program, 2, {}, 0);
  EXPECT_LT(seconds(time_with_deaths(program, 2, clean / 3, 2)), 1.3 * seconds(clean));
}

// Each evaluation of that thunk makes memo tables of its own, with 48 entries in all.
TEST(Snapshots, AThunkThatWasLentOnIsStillOne) {
  const Program program =
      Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/alikes/Main.hs", {"memos", "30000"});
  const Answer answer = program.evaluate();
  for (const size_t hosts : {1, 3}) {
    for (int seed = 1; seed <= 4; ++seed) {
      Trial trial(program, 4, 10ms, {}, seed);
      ASSERT_TRUE(await_snapshots(trial, 1));
      replace_all_nodes(trial, hosts);
      trial.finish();
      EXPECT_EQ(trial.answer(), answer);
      EXPECT_EQ(rollbacks(trial), 1);
      EXPECT_LT(store::counter(trial.stats(), "memo_entries_made"), 60) << hosts << " " << seed;
    }
  }
}

// The entries that are under way at the cut end before any call finds their table.
TEST(Snapshots, MemoEntriesThatEndAfterARestoreAreKept) {
  const Program program =
      Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/memos/Main.hs", {"ladder", "12"});
  const auto time = [&](bool is_restored) {
    Trial trial(program, 1, 10ms);
    EXPECT_TRUE(await_snapshots(trial, 1));
    if (is_restored) replace_all_nodes(trial, 1);
    const Duration whole = trial.finish();
    EXPECT_EQ(trial.answer(), program.evaluate());
    EXPECT_EQ(rollbacks(trial), is_restored ? 1 : 0);
    return seconds(whole);
  };
  EXPECT_LT(time(true), 1.1 * time(false));
}

TEST(Snapshots, AJobGetsOnThoughEveryRootDiesYoung) {
  const Program program = workload("queens", {"11", "4"});
  const Duration clean = time_with_deaths(program, 1, {}, 0);
  EXPECT_LT(seconds(time_with_deaths(program, 1, clean / 20, 18)), 1.3 * seconds(clean));
}

TEST(Snapshots, RoundsOutliveAnotherNodeAndThenTheRoot) {
  const RepairsOnly repairs_only;
  const Program program = workload("share", {"rounds", "1", "8", "30"});
  const auto time = [&](bool kills_root) {
    Trial trial(program, 4, 10ms, {}, 1, 4);
    trial.network().run_for(3s);
    const size_t root = trial.root().value_or(0);
    trial.network().crash(trial.address((root + 2) % 4));
    trial.network().run_for(4s);
    if (kills_root) kill_root(trial);
    if (kills_root) trial.start_node(root);
    const Duration took = trial.finish();
    EXPECT_EQ(trial.answer(), program.evaluate());
    EXPECT_EQ(rollbacks(trial), kills_root ? 1 : 0);
    return took;
  };
  EXPECT_LT(time(true), time(false) + 2s);
}

TEST(Snapshots, APartThatLacksAValueDoesNoHarmOnTheRootsNode) {
  const Program program = Program::compile(fs::path(LAZULI_SOURCE_DIR) / "tests/simulation/Borrowed.hs", {});
  spdlog::set_level(spdlog::level::off);
  const ClusterOptions options{
      .nodes = 6,
      .settings = {.snapshots = {.interval = 1h}, .packet_bytes = 64, .safe_points_per_run = 500},
      .slice = 1ms};
  Cluster clean(1, options, program);
  clean.submit();
  const Time start = clean.network().now();
  ASSERT_TRUE(clean.run_until_answered(start + 1h));
  for (int tenths = 3; tenths < 8; ++tenths) {
    Cluster cluster(1, options, program);
    cluster.submit();
    cluster.network().run_for((clean.network().now() - start) * tenths / 10);
    const size_t root = cluster.root().value_or(0);
    // The others lose all that they need of the root, which then takes a snapshot at once.
    cluster.heaps(root).front()->drop_references(1, 1);
    cluster.node(root)->node().drain(cluster.network().now());
    cluster.network().transport(cluster.address(root)).wake();
    cluster.run_until_answered(start + 1h, [&] { return cluster.root() != root; });
    replace_all_nodes(cluster, 1);
    EXPECT_TRUE(cluster.run_until_answered(start + 1h));
    EXPECT_EQ(cluster.answer(), clean.answer());
    EXPECT_EQ(cluster.status().stats().restarts(), 0) << tenths;
    EXPECT_GT(rollbacks(cluster), 0);
  }
}

TEST(Snapshots, AJobOutlivesAllOfItsNodesOnHalfOrTwiceAsMany) {
  const Program program = workload("queens", {"11", "4"});
  const Duration clean = Trial(program, 4, 10ms).finish();
  for (const size_t nodes : {2, 4, 8}) {
    Trial trial(program, 4, 10ms);
    trial.network().run_for(clean * 7 / 10);
    replace_all_nodes(trial, nodes);
    EXPECT_LT(seconds(trial.finish()), (0.7 + 0.3 * 4 / static_cast<double>(nodes) + 0.1) * seconds(clean))
        << nodes;
    EXPECT_EQ(trial.answer(), program.evaluate());
    EXPECT_EQ(trial.stats().restarts(), 0);
  }
}

TEST(Snapshots, ARootThatDrainsHandsItsJobOver) {
  const Program program = workload("tsp", {"13", "1"});
  const Duration clean = Trial(program, 4, 10ms).finish();
  Trial trial(program, 4, 10ms);
  for (int turn = 0; turn < 10; ++turn) {
    trial.network().run_for(clean / 14);
    const size_t root = trial.root().value_or(0);
    trial.start_node(trial.size());
    trial.node(root)->node().drain(trial.network().now());
    trial.network().transport(trial.address(root)).wake();
  }
  EXPECT_LT(seconds(trial.finish()), 1.5 * seconds(clean));
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_EQ(rollbacks(trial), 10);
}

TEST(Snapshots, OutputIsNeitherLostNorRepeated) {
  const Program program = Program::compile(fs::path(LAZULI_SOURCE_DIR) / "tests/simulation/Printing.hs", {});
  Trial trial(program, 3, 1ms);
  while (await_snapshots(trial, 3)) {
    trial.network().run_for(100ms);
    if (trial.root()) replace_all_nodes(trial, 3);
  }
  trial.finish();
  EXPECT_TRUE(trial.answer() == program.evaluate());
  EXPECT_GT(trial.answer().output.size(), 3 * store::kChunkBytes);
  EXPECT_GT(rollbacks(trial), 4);
}

TEST(Snapshots, NorIsAnyPartOfAFile) {
  const Program program = Program::compile(fs::path(LAZULI_SOURCE_DIR) / "tests/simulation/Writing.hs", {});
  Trial trial(program, 3, 1ms);
  while (await_snapshots(trial, 3)) {
    trial.network().run_for(100ms);
    if (trial.root()) replace_all_nodes(trial, 3);
  }
  trial.finish();
  EXPECT_TRUE(trial.answer() == program.evaluate());
  EXPECT_EQ(trial.answer().files.size(), 9);
  EXPECT_EQ(trial.answer().files.at("all/lines").size(), 1'750'000);
  EXPECT_GT(rollbacks(trial), 2);
}

TEST(Snapshots, ASlowRootHandsItsJobOver) {
  const Program program = workload("share", {"rounds", "1", "8", "30"});
  const auto time = [&](size_t steps_from_root) {
    Trial trial(program, 4, 10ms);
    trial.network().run_for(1s);
    trial.node((trial.root().value_or(0) + steps_from_root) % 4)->slow_down(5);
    const Duration took = trial.finish();
    EXPECT_EQ(trial.answer(), program.evaluate());
    EXPECT_EQ(rollbacks(trial), steps_from_root == 0 ? 1 : 0);
    EXPECT_EQ(trial.stats().restarts(), 0);
    return seconds(took);
  };
  EXPECT_LT(time(0) / time(1), 1.1);
}

// Those that wait for data count too. Its other tasks are for requests, which it cannot refuse.
size_t sparks_under_way(const sched::Tasks& tasks) {
  size_t sparks = 0;
  for (machine::TaskId id = 0, seen = 0; seen < tasks.size(); ++id) {
    const sched::TaskRecord* task = tasks.find(id);
    seen += task != nullptr ? 1 : 0;
    sparks += task != nullptr && task->grain ? 1 : 0;
  }
  return sparks;
}

size_t most_sparks_of_a_slow_root_after_its_hand_over(uint64_t seed) {
  static const Program kProgram = workload("share", {"rounds", "1", "8", "30"});
  Trial trial(kProgram, 4, 10ms, {}, seed);
  trial.network().run_for(1s);
  const size_t slow = trial.root().value();
  trial.node(slow)->slow_down(5);
  size_t most_sparks = 0;
  bool is_host = false;
  const std::string name = trial.network().transport(trial.address(slow)).self().bytes();
  trial.run_until_answered(trial.network().now() + 5s, [&] {
    for (const auto& [run, job] : trial.node(slow)->node().jobs()) {
      is_host = is_host || std::ranges::count(job->spec().restore().hosts(), name) > 0;
      if (job->spec().has_restore() && job->evaluation() != nullptr)
        most_sparks = std::max(most_sparks, sparks_under_way(job->evaluation()->scheduler().tasks()));
    }
    return false;
  });
  EXPECT_FALSE(is_host) << seed;
  EXPECT_GT(most_sparks, 0) << seed;
  return most_sparks;
}

TEST(Snapshots, ASlowRootThatHasHandedOverIsGivenNoPartAndFewSparksAtATime) {
  size_t most_sparks = 0;
  for (const uint64_t seed : {1, 2, 3, 4, 25, 32, 33})
    most_sparks = std::max(most_sparks, most_sparks_of_a_slow_root_after_its_hand_over(seed));
  EXPECT_LE(most_sparks, 2);
  hope_below("sparks under way", most_sparks, 2);
}

// The last spark of a round would take it five times as long.
TEST(Snapshots, ASlowRootThatHasHandedOverHoldsUpNoRound) {
  const Program program = workload("share", {"rounds", "1", "8", "30"});
  const double without_it = seconds(Trial(program, 3, 10ms).finish());
  double total = 0;
  for (uint64_t seed = 2; seed <= 4; ++seed) {
    Trial trial(program, 4, 10ms, {}, seed);
    trial.network().run_for(1s);
    trial.node(trial.root().value_or(0))->slow_down(5);
    total += seconds(trial.finish());
  }
  EXPECT_LT(total / 3 / without_it, 1.1);
}

TEST(Snapshots, AJobThatIsCancelledOrPassesItsLimitTakesALastOne) {
  const Program program = workload("queens", {"12", "4"});
  spdlog::set_level(spdlog::level::off);
  for (const bool is_cancelled : {false, true}) {
    for (const bool is_a_node_paused : {false, true}) {
      Cluster cluster(1,
                      {.nodes = 3,
                       .settings = {.snapshots = {.interval = 1h}, .safe_points_per_run = 500},
                       .slice = 10ms},
                      program);
      store::JobLimits limits;
      limits.set_seconds(is_cancelled ? 100 : 3);
      cluster.submit(limits);
      cluster.network().run_for(2990ms);
      if (is_a_node_paused) cluster.network().pause(cluster.address((cluster.root().value_or(0) + 1) % 3));
      if (is_cancelled) cluster.cancel();
      ASSERT_TRUE(cluster.run_until_answered(cluster.network().now() + (is_a_node_paused ? 2s : 300ms)));
      EXPECT_EQ(cluster.status().state(), is_cancelled ? store::CANCELLED : store::FAILED);
      if (!is_a_node_paused) EXPECT_EQ(store::counter(cluster.status().stats(), "snapshots"), 1);
    }
  }
}

TEST(Snapshots, AJobThatFinishesDuringItsLastOneIsSaved) {
  const Program program = workload("queens", {"10", "4"});
  spdlog::set_level(spdlog::level::off);
  const ClusterOptions options{.settings = {.snapshots = {.interval = 1h}, .safe_points_per_run = 500},
                               .slice = 10ms};
  Cluster unlimited(1, options, program);
  unlimited.submit();
  const Time start = unlimited.network().now();
  ASSERT_TRUE(unlimited.run_until_answered(start + 1h));
  const Duration length = unlimited.network().now() - start;
  ASSERT_GT(length, 2s);

  Cluster cluster(1, options, program);
  cluster.submit();
  cluster.network().run_for(length - 300ms);
  for (const net::Address& replica : cluster.replicas()) cluster.network().pause(replica);
  auto& root = dynamic_cast<node::RootJob&>(*cluster.node(0)->node().jobs().begin()->second);
  root.on_limit("out of time", cluster.network().now());
  ASSERT_TRUE(root.is_running());
  cluster.network().run_for(600ms);
  for (const net::Address& replica : cluster.replicas()) cluster.network().resume(replica);
  ASSERT_TRUE(cluster.run_until_answered(cluster.network().now() + 1min));
  EXPECT_EQ(cluster.answer(), unlimited.answer());
}

// The root's node does not come back. `fill` is the part of all nodes' memory that the snapshot has.
void lose_one_of_full_nodes(const Program& program, size_t nodes, uint64_t limit_bytes, double fill) {
  spdlog::set_level(spdlog::level::off);
  const ScratchVault vault;
  Cluster cluster(1,
                  {.nodes = nodes,
                   .settings = {.memory_limit_bytes = limit_bytes,
                                .snapshots = {.vault = vault.options(), .interval = 50ms},
                                .nursery_bytes = 64 << 10,
                                .safe_points_per_run = 500},
                   .slice = 1ms},
                  program);
  cluster.submit();
  const auto await = [&](const auto& condition) {
    const auto holds = [&] {
      const std::optional<size_t> root = cluster.root();
      return root && std::ranges::any_of(cluster.node(*root)->node().jobs(), [&](const auto& entry) {
               return entry.second->is_root() && condition(static_cast<const node::RootJob&>(*entry.second));
             });
    };
    cluster.run_until_answered(cluster.network().now() + 1h, holds);
    return holds();
  };
  ASSERT_TRUE(await([&](const node::RootJob& root) {
    return static_cast<double>(root.director().heap_bytes()) >
           fill * static_cast<double>(nodes * limit_bytes);
  }));
  kill_root(cluster);
  ASSERT_TRUE(await([](const node::RootJob& root) { return root.spec().restore().crowded_share() > 0; }));
  EXPECT_TRUE(cluster.run_until_answered(cluster.network().now() + 1h));
  EXPECT_EQ(cluster.answer(), program.evaluate());
  EXPECT_EQ(cluster.status().stats().restarts(), 0) << cluster.status().stats().log();
}

TEST(FullNodes, MakeRoomForTheResultsOfOneThatIsLost) {
  lose_one_of_full_nodes(
      Program::compile(fs::path(LAZULI_SOURCE_DIR) / "tests/simulation/Shelves.hs", {"62", "32", "6"}), 6,
      size_t{8} << 20, 0.64);
}

TEST(FullNodes, MakeRoomForWhatMainHadDeposited) {
  lose_one_of_full_nodes(
      Program::compile(fs::path(LAZULI_SOURCE_DIR) / "tests/simulation/Slabs.hs", {"240", "64"}), 6,
      size_t{8} << 20, 0.55);
}

// Every part goes to a file.
class FilesTest : public testing::Test {
 protected:
  explicit FilesTest(bool is_shared = true, Program program = workload("queens", {"10", "3"}))
      : program_(std::move(program)), is_shared_(is_shared) {
    spdlog::set_level(spdlog::level::off);
    cluster_.submit();
  }

  [[nodiscard]] std::vector<fs::path> files() const { return vault_.files(); }

  void finish() {
    EXPECT_TRUE(cluster_.run_until_answered(cluster_.network().now() + 1h));
    EXPECT_EQ(cluster_.answer(), program_.evaluate());
  }

  void expect_no_loss() {
    finish();
    EXPECT_GT(rollbacks(cluster_), 0);
    EXPECT_EQ(cluster_.status().stats().restarts(), 0);
  }

  static constexpr size_t kNodes = 3;
  const Program program_;
  bool is_shared_;
  ScratchVault vault_;
  Cluster cluster_{1,
                   {.nodes = kNodes,
                    .settings = {.snapshots = {.vault = vault_.options(is_shared_), .small_part_bytes = 0},
                                 .nursery_bytes = 64 << 10,
                                 .safe_points_per_run = 500},
                    .slice = 10ms},
                   program_};
};

TEST_F(FilesTest, TwoSnapshotsAreKeptUntilTheJobIsSaved) {
  ASSERT_TRUE(await_snapshots(cluster_, 5));
  for (const fs::path& file : files()) EXPECT_EQ(vault_.copies_of(file).size(), 2);
  EXPECT_EQ(files().size() / 2, 2 * kNodes);
  finish();
  cluster_.network().run_for(1min);
  EXPECT_EQ(files().size(), 0);
}

TEST_F(FilesTest, OneThatIsDamagedIsPassedOverForTheOneBefore) {
  ASSERT_TRUE(await_snapshots(cluster_, 5));
  for (const fs::path& file : vault_.copies_of(files().back())) replace_file(file, read_file(file).substr(1));
  replace_all_nodes(cluster_, kNodes);
  finish();
  EXPECT_EQ(rollbacks(cluster_), 2);
  EXPECT_EQ(cluster_.status().stats().restarts(), 0);
}

TEST_F(FilesTest, TwoThatAreIncompleteArePassedOverForMain) {
  ASSERT_TRUE(await_snapshots(cluster_, 5));
  for (const fs::path& file : vault_.copies_of(files().front())) fs::remove(file);
  for (const fs::path& file : vault_.copies_of(files().back())) fs::remove(file);
  replace_all_nodes(cluster_, kNodes);
  finish();
  EXPECT_EQ(cluster_.status().stats().restarts(), 1);
}

TEST_F(FilesTest, APartIsNotLeftToAHostThatHasLostPowerUnnoticed) {
  ASSERT_TRUE(await_snapshots(cluster_, 5));
  kill_root(cluster_);
  cluster_.run_until_answered(cluster_.network().now() + 1min, [&] { return cluster_.root().has_value(); });
  for (size_t node = 0; node < kNodes; ++node) {
    if (cluster_.node(node) != nullptr && cluster_.root() != node)
      cluster_.network().power_off(cluster_.address(node));
  }
  expect_no_loss();
  EXPECT_GT(rollbacks(cluster_), 1);
}

TEST_F(FilesTest, OneThatKeepsLeadingToAFailureIsDropped) {
  ASSERT_TRUE(await_snapshots(cluster_, 5));
  kill_root(cluster_);
  int failures = 0;
  cluster_.run_until_answered(cluster_.network().now() + 1h, [&] {
    const std::optional<size_t> root = cluster_.root();
    if (!root || cluster_.snapshots() == 0) return false;
    for (const auto& [run, job] : cluster_.node(*root)->node().jobs()) {
      if (!job->is_root() || !job->is_running() || !job->spec().has_restore()) continue;
      wire::Control control;
      control.mutable_abort()->set_reason("as if the snapshot were to blame");
      job->on_control({}, control, cluster_.network().now());
      cluster_.network().transport(cluster_.address(*root)).wake();
      ++failures;
    }
    return false;
  });
  finish();
  EXPECT_EQ(failures, 3);
  EXPECT_EQ(cluster_.status().stats().restarts(), 1);
}

// Each node has a folder of its own.
class PartnersTest : public FilesTest {
 protected:
  PartnersTest() : FilesTest(/*is_shared=*/false) {}

  void SetUp() override { ASSERT_TRUE(await_snapshots(cluster_, 5)); }
};

TEST_F(PartnersTest, EachPartIsOnTwoDisksUntilTheJobIsSaved) {
  std::map<std::string, int> copies;
  for (const fs::path& file : files()) ++copies[file.filename()];
  EXPECT_EQ(copies.rbegin()->second, 2);
  EXPECT_LE(copies.size(), 3 * kNodes);
  finish();
  cluster_.network().run_for(1min);
  EXPECT_EQ(files().size(), 0);
}

TEST_F(PartnersTest, AJobOutlivesOneRootsDiskAfterAnother) {
  kill_root(cluster_);
  ASSERT_TRUE(await_snapshots(cluster_, 1));
  kill_root(cluster_);
  expect_no_loss();
  EXPECT_EQ(rollbacks(cluster_), 2);
}

TEST_F(PartnersTest, AJobWaitsForNodesThatComeBackWithTheirDisks) {
  replace_all_nodes(cluster_, 0);
  cluster_.start_node(0);
  cluster_.network().run_for(2s);
  for (size_t node = 1; node < kNodes; ++node) cluster_.start_node(node);
  expect_no_loss();
}

TEST_F(PartnersTest, DisksMayComeBackAtOtherAddresses) {
  for (size_t node = 0; node < kNodes; ++node)
    fs::rename(vault_.folder() / fmt::format("node{}", node),
               vault_.folder() / fmt::format("node{}", kNodes + node));
  replace_all_nodes(cluster_, kNodes);
  expect_no_loss();
}

TEST_F(PartnersTest, ADamagedCopyIsReplacedByAnother) {
  replace_all_nodes(cluster_, 0);
  for (const fs::path& file : files()) {
    if (file.string().find("node1") != std::string::npos) replace_file(file, read_file(file).substr(1));
  }
  for (size_t node = 0; node < kNodes; ++node) cluster_.start_node(node);
  expect_no_loss();
}

TEST_F(PartnersTest, AJobWhoseDisksHaveAllGoneStartsAgainSoon) {
  replace_all_nodes(cluster_, kNodes);
  cluster_.network().run_for(10s);
  EXPECT_TRUE(!cluster_.root() || cluster_.snapshots() > 0);
  finish();
  EXPECT_EQ(cluster_.status().stats().restarts(), 1);
}

// With a shared folder, and without.
class BasesTest : public FilesTest, public testing::WithParamInterface<bool> {
 protected:
  BasesTest()
      : FilesTest(GetParam(),
                  Program::compile(fs::path(LAZULI_SOURCE_DIR) / "tests/simulation/Hoard.hs", {})) {}

  // The numbers have long been made by then.
  void SetUp() override { ASSERT_TRUE(await_snapshots(cluster_, 8)); }

  // Every copy of the oldest file.
  [[nodiscard]] std::vector<fs::path> first_files() const { return vault_.copies_of(files().front()); }
};

TEST_P(BasesTest, DataThatStaysIsWrittenOnce) {
  const std::vector<fs::path> bases = first_files();
  EXPECT_EQ(bases.size(), 2);
  ASSERT_TRUE(await_snapshots(cluster_, 14));
  EXPECT_EQ(first_files(), bases);
  EXPECT_LE(files().size(), 4 * bases.size());
  kill_root(cluster_);
  ASSERT_TRUE(await_snapshots(cluster_, 3));
  EXPECT_TRUE(fs::exists(bases.front()));
  expect_no_loss();
}

TEST_P(BasesTest, OneThatHasGoneIsWrittenAgain) {
  for (const fs::path& file : first_files()) fs::remove(file);
  ASSERT_TRUE(await_snapshots(cluster_, 9));
  kill_root(cluster_);
  expect_no_loss();
}

TEST_P(BasesTest, OneOutlivesItsPartnerAndThenItsWriter) {
  cluster_.network().crash(cluster_.address((cluster_.root().value_or(0) + 1) % kNodes));
  ASSERT_TRUE(await_snapshots(cluster_, 9));
  kill_root(cluster_);
  expect_no_loss();
}

TEST_P(BasesTest, AnotherNodeStandsInForAPartnerWhoseDiskFails) {
  const fs::path disk = vault_.folder() / fmt::format("node{}", (cluster_.root().value_or(0) + 1) % kNodes);
  fs::remove_all(disk);
  replace_file(disk, "no folder");
  ASSERT_TRUE(await_snapshots(cluster_, 10));
  kill_root(cluster_);
  expect_no_loss();
}

INSTANTIATE_TEST_SUITE_P(Folders, BasesTest, testing::Bool());

}  // namespace
}  // namespace lazuli::simulation
