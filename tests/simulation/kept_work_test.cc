// What the loss of a node costs a search, in virtual time.
#include <gtest/gtest.h>

#include "simulation/known_bug.h"
#include "simulation/trial.h"
#include "store/encoding.h"

namespace lazuli::simulation {
namespace {

struct Case {
  const char* workload;
  std::vector<std::string> arguments;
  size_t nodes = 8;
  size_t evaluators = 1;
  bool is_known_bug = false;
};

class KeptWorkTest : public testing::TestWithParam<Case> {};

TEST_P(KeptWorkTest, TheRootsDeathCostsLittle) {
  const auto& [name, arguments, nodes, evaluators, is_known_bug] = GetParam();
  const Program program = workload(name, arguments);
  const Duration clean = Trial(program, nodes, 10ms, {}, 1, evaluators).finish();
  Trial trial(program, nodes, 10ms, {}, 1, evaluators);
  trial.network().run_for(clean * 7 / 10);
  trial.network().crash(trial.address(trial.root().value_or(0)));
  const Duration faulty = trial.finish();
  fmt::print("{}: {:.2f} s, and {:.0f}% more\n", name, seconds(clean),
             100 * seconds(faulty - clean) / seconds(clean));
  const auto check_cost = [&] { EXPECT_LT(seconds(faulty), 1.3 * seconds(clean)); };
  if (is_known_bug) {
    KNOWN_BUG(check_cost(), "seconds(faulty)");
  } else {
    check_cost();
  }
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_EQ(trial.stats().restarts(), 1);
}

INSTANTIATE_TEST_SUITE_P(Searches, KeptWorkTest,
                         testing::Values(Case{"queens", {"11", "4"}}, Case{"semigroups", {"24", "50"}},
                                         Case{"prover", {"6000", "3", "1"}},
                                         Case{"clique", {"count", "170", "50", "7", "1", "2"}}));

INSTANTIATE_TEST_SUITE_P(Threads, KeptWorkTest,
                         testing::Values(Case{"queens", {"11", "4"}, 8, 4},
                                         Case{"semigroups", {"24", "50"}, 8, 4},
                                         Case{"prover", {"6000", "3", "1"}, 8, 4},
                                         Case{"clique", {"count", "170", "50", "7", "1", "2"}, 8, 4}));

// Each round's results stay with their borrowers, and are the next round's input.
INSTANTIATE_TEST_SUITE_P(Rounds, KeptWorkTest,
                         testing::Values(Case{"share", {"rounds", "1", "20", "30"}, 8, 4}));

// The sparks read a large structure that `main` has built.
INSTANTIATE_TEST_SUITE_P(Input, KeptWorkTest, testing::Values(Case{"roads", {"2000", "400", "100", "1"}}));

// They read a lazy table.
INSTANTIATE_TEST_SUITE_P(Tables, KeptWorkTest,
                         testing::Values(Case{"share", {"table", "1", "2000", "2000"}, 8, 4},
                                         Case{"closeness", {"300"}}));

// Evaluating ahead takes no virtual time. So an entry is long enough to overrun there, or else one packet
// could finish the table before the second death.
TEST(KeptTables, TheEntriesOfALazyTableOutliveTwoRoots) {
  const Program program = workload("share", {"table", "1", "2000", "12000"});
  Trial trial(program, 4, 10ms, {}, 1, 2);
  const auto count = [&](const char* name) {
    wire::Tally tally;
    for (const auto& [run, job] : trial.node(trial.root().value_or(0))->node().jobs()) {
      if (job->is_root() && job->evaluation() != nullptr) job->evaluation()->count(tally);
    }
    return store::counter(tally.stats(), name);
  };
  for (int death = 0; death < 2; ++death) {
    for (int steps = 0; steps < 1000 && count("entries_kept") < 500; ++steps) trial.network().run_for(50ms);
    trial.network().run_for(150ms);  // For the records to reach another node.
    const size_t root = trial.root().value_or(0);
    trial.network().crash(trial.address(root));
    for (int steps = 0; steps < 100 && trial.root().value_or(root) == root; ++steps)
      trial.network().run_for(50ms);
  }
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_EQ(trial.stats().restarts(), 2);
  EXPECT_GT(store::counter(trial.stats(), "entries_recalled"), 750);
}

TEST(RootWork, OutlivesThePartnerAndThenTheRoot) {
  const Program program = workload("share", {"rounds", "1", "8", "30"});
  Trial trial(program, 4, 10ms, {}, 1, 4);
  trial.network().run_for(3s);
  const size_t root = trial.root().value_or(0);
  trial.network().crash(trial.address((root + 2) % 4));
  trial.network().run_for(4s);
  trial.network().crash(trial.address(root));
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_GT(store::counter(trial.stats(), "results_recalled"), 3 * 48);
}

// K40. Single steps take so long that what is under way at a restart counts.
INSTANTIATE_TEST_SUITE_P(
    KnownBugs, KeptWorkTest,
    testing::Values(Case{.workload = "sat", .arguments = {"130", "554", "2", "12"}, .is_known_bug = true},
                    Case{.workload = "prover", .arguments = {"1000", "4", "1"}, .is_known_bug = true}));

}  // namespace
}  // namespace lazuli::simulation
