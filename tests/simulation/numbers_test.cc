// The numbers that tell runs, searches and exchanges apart: see docs/identities.md.
#include <gtest/gtest.h>

#include <set>

#include "simulation/snapshot_site.h"

namespace lazuli::simulation {
namespace {

TEST(RunIds, EachOf128BitsTellsTwoMessagesApart) {
  constexpr size_t kBytes = 16;
  std::set<node::RunId> runs;
  for (size_t bit = 0; bit < 8 * kBytes; ++bit) {
    std::string id(kBytes, '\0');
    id[bit / 8] = static_cast<char>(1 << bit % 8);
    std::string message = "body" + id;
    EXPECT_TRUE(runs.insert(node::take_run_id(message)).second) << bit;
    ASSERT_EQ(message, "body");
  }
}

TEST(RunIds, AllOfThemDependOnTheRun) {
  node::RunId any = 0;
  for (uint64_t attempt = 0; attempt < 64; ++attempt)
    any |= node::make_run_id(Hash::of("job"), attempt, {}, {});
  EXPECT_EQ(any, absl::Uint128Max());
}

// Numbers that are drawn at random would differ too, but would not rise.
TEST(Numbers, ThoseOfARunAreAboveAllThatItsSnapshotCanHold) {
  const Program program = hoards(400, 8, 1000, 20'000);
  SnapshotSite site(program, {});
  std::set<uint64_t> searches{0};
  std::set<uint64_t> exchanges{0};
  for (int run = 0; run < 3; ++run) {
    ASSERT_TRUE(site.await_commits(2));
    const uint64_t last_search = *searches.rbegin();
    const uint64_t last_exchange = *exchanges.rbegin();
    for (size_t index = 0; index < site.size(); ++index) {
      machine::Machine& machine =
          site.node(index)->node().jobs().at(site.root_job()->run_id())->evaluation()->machine();
      for (int count = 0; count < 3; ++count) {
        const uint64_t search = machine.board().open();
        const uint64_t exchange = machine.tables().call(Primitive::ExchangeOpen, 0, 0);
        EXPECT_GT(search, last_search);
        EXPECT_GT(exchange, last_exchange);
        EXPECT_TRUE(searches.insert(search).second);
        EXPECT_TRUE(exchanges.insert(exchange).second);
      }
    }
    site.kill_all();
    site.start_all();
  }
}

}  // namespace
}  // namespace lazuli::simulation
