// A tree that is kept is spread over all nodes as it grows. See Note [Sowing].
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "policy/sowing.h"
#include "simulation/repairs_only.h"
#include "simulation/snapshot_site.h"
#include "simulation/targets.h"
#include "store/encoding.h"

namespace lazuli::simulation {
namespace {

constexpr size_t kNodes = 8;

Program orchard(const std::string& shape, int size, int walks) {
  return Program::compile(std::filesystem::path(LAZULI_SOURCE_DIR) / "tests/simulation/orchard/Main.hs",
                          {shape, std::to_string(size), std::to_string(walks)});
}

// The job's machines are so slow that it starts in no time, and takes many seconds.
class Orchard : public SnapshotSite {
 public:
  explicit Orchard(const Program& program, size_t nodes = kNodes,
                   const std::function<void(size_t, node::Settings&)>& adjust = {})
      : SnapshotSite(program, {.nodes = nodes, .adjust = [adjust](size_t node, node::Settings& settings) {
                                 settings.memory_limit_bytes = size_t{1} << 30;
                                 settings.safe_points_per_run = 500'000;
                                 settings.snapshots.interval = 1h;
                                 if (adjust) adjust(node, settings);
                               }}) {}

  [[nodiscard]] double count(const char* name) const { return store::counter(status().stats(), name); }

  // A node of a tree that moves takes about ten bytes.
  [[nodiscard]] testing::AssertionResult has_moved_little(uint64_t bytes_per_node = 1) const {
    const uint64_t bytes = status().stats().graph_bytes_sent();
    return testing::AssertionResult(bytes < bytes_per_node << std::stoi(program().arguments.at(1)))
           << bytes << " bytes";
  }

  // Of the nodes that are evaluating the job.
  std::vector<sched::Scheduler*> schedulers() {
    std::vector<sched::Scheduler*> all;
    for (size_t index = 0; index < size(); ++index) {
      if (node(index) == nullptr) continue;
      for (const auto& [run, job] : node(index)->node().jobs()) {
        if (job->evaluation() != nullptr) all.push_back(&job->evaluation()->scheduler());
      }
    }
    return all;
  }
  uint64_t sparks_sown() {
    uint64_t sum = 0;
    for (sched::Scheduler* scheduler : schedulers()) sum += scheduler->sowing().sparks_sown();
    return sum;
  }
  bool await_sowing(uint64_t sparks) {
    return run_until([&] { return sparks_sown() >= sparks; }, 1h);
  }
  // Runs the job to its end, and gives the most work that any node has done, over the mean.
  double unevenness() {
    std::vector<double> work;
    run_until(
        [&] {
          const std::vector<sched::Scheduler*> all = schedulers();
          if (all.size() < work.size()) return true;
          work.clear();
          for (const sched::Scheduler* scheduler : all) work.push_back(seconds(scheduler->all_worked()));
          return false;
        },
        1h);
    finish();
    return std::ranges::max(work) * static_cast<double>(work.size()) / std::reduce(work.begin(), work.end());
  }
};

// Some of a tree grows before the root has seen enough of it. In a small one that would be much.
class Sowing : public testing::Test {
  ScopedSwitch forced_{policy::kSowing, true};
};

class SownShape : public Sowing, public testing::WithParamInterface<const char*> {};

TEST_P(SownShape, AllNodesShareABusySixteenth) {
  const Program program = orchard(GetParam(), 22, 2);
  Orchard site(program);
  aim_below("the busiest node's excess work, over the mean", site.unevenness() - 1, 0.5);
  EXPECT_EQ(site.status().stats().repairs(), 0);
  EXPECT_TRUE(site.has_moved_little());
}

INSTANTIATE_TEST_SUITE_P(Sowing, SownShape, testing::Values("binary", "rose", "list"));

class KeptShape : public testing::TestWithParam<const char*> {};

TEST_P(KeptShape, TheRootSeesThatItIsKept) {
  const Program program = orchard(GetParam(), 22, 1);
  Orchard site(program, 4);
  site.finish();
  EXPECT_GT(site.count("sparks_sown"), 32);
}

INSTANTIATE_TEST_SUITE_P(Sowing, KeptShape, testing::Values("binary", "strict", "rose", "list"));

TEST(Unsown, IsWhatIsNotKeptOrIsShared) {
  for (const Program& program : {orchard("once", 22, 1), orchard("sort", 18, 0), orchard("shared", 19, 1),
                                 workload("queens", {"10", "4"})}) {
    Orchard site(program, 4);
    site.finish();
    EXPECT_EQ(site.count("sparks_sown"), 0);
  }
}

// Its first plots overtake the pulse that invites their nodes.
TEST_F(Sowing, ItInvitesAllNodesAndNoneRefusesAPlot) {
  const Program program = orchard("binary", 20, 1);
  Orchard site(program, 24, [](size_t /*node*/, node::Settings& settings) {
    settings.waves = {.first_nodes = 2, .seconds_for_each_node = 1e6};
  });
  site.finish();
  EXPECT_EQ(site.status().stats().nodes_used(), 24);
  EXPECT_GT(site.count("sparks_sown"), 4 * 24);
  EXPECT_EQ(site.status().stats().repairs(), 0);
}

TEST_F(Sowing, InALargeRosterAListGoesOutInRanges) {
  constexpr size_t kMany = 2 * sched::Roster::kLarge;
  const Program program = orchard("list", 19, 1);
  Orchard site(program, kMany,
               [](size_t /*node*/, node::Settings& settings) { settings.waves.first_nodes = kMany; });
  site.finish();
  EXPECT_EQ(site.status().stats().nodes_used(), kMany);
  EXPECT_LT(site.count("max_node_contacts"), kMany * 3 / 4);
}

TEST_F(Sowing, TheSeedsOfADeadNodeAreSownAgain) {
  const RepairsOnly repairs_only;
  const Program program = orchard("binary", 20, 3);
  Orchard site(program);
  ASSERT_TRUE(site.await_sowing(6 * kNodes));
  site.network().crash(site.address(site.beside_root(1)));
  aim_below("the busiest node's excess work, after a death", site.unevenness() - 1, 0.5);
  EXPECT_GT(site.status().stats().repairs(), 0);
  EXPECT_EQ(later_runs(site.status().stats()), 0);
  EXPECT_TRUE(site.has_moved_little());
}

// The node comes back without the plots that it had.
TEST_F(Sowing, BrokenLinksDrawNoTreeOverThem) {
  const RepairsOnly repairs_only;
  const Program program = orchard("binary", 20, 1);
  Orchard site(program);
  ASSERT_TRUE(site.await_sowing(6 * kNodes));
  const size_t victim = site.beside_root(1);
  for (size_t other = 0; other < kNodes; ++other) {
    if (other != victim) site.network().suspect(site.address(other), site.address(victim));
  }
  site.finish();
  EXPECT_GT(site.status().stats().repairs(), 0);
  EXPECT_TRUE(site.has_moved_little());
}

TEST_F(Sowing, ADrainingNodeGetsNoMore) {
  const Program program = orchard("binary", 20, 1);
  Orchard site(program);
  ASSERT_TRUE(site.run_until([&] { return site.schedulers().size() == kNodes; }, 1min));
  const size_t leaver = site.beside_root(1);
  site.drain(leaver);
  ASSERT_TRUE(site.await_sowing(6 * kNodes));
  for (const auto& [run, job] : site.node(leaver)->node().jobs()) {
    if (job->evaluation() != nullptr) EXPECT_LE(job->evaluation()->scheduler().tasks().size(), 2);
  }
  site.finish();
}

TEST_F(Sowing, ANodeWithLittleMemoryFailsNoJob) {
  const Program program = orchard("binary", 20, 1);
  Orchard site(program, kNodes, [](size_t node, node::Settings& settings) {
    if (node % 4 == 3) settings.memory_limit_bytes = size_t{4} << 20;
  });
  site.finish();
  EXPECT_GT(site.count("sparks_sown"), 4 * kNodes);
  EXPECT_EQ(later_runs(site.status().stats()), 0);
}

void snapshot_often(size_t /*node*/, node::Settings& settings) { settings.snapshots.interval = 20ms; }

TEST_P(SownShape, ItStaysWhereItIsAfterARollback) {
  const Program program = orchard(GetParam(), 21, 2);
  Orchard site(program, 4, snapshot_often);
  ASSERT_TRUE(site.await_sowing(32));
  ASSERT_TRUE(site.await_commits(1));
  site.kill_root();
  site.finish();
  EXPECT_EQ(site.count("rollbacks"), 1);
  EXPECT_TRUE(site.has_moved_little(/*bytes_per_node=*/2));
  EXPECT_GT(site.count("sparks_sown"), 0);
}

}  // namespace
}  // namespace lazuli::simulation
