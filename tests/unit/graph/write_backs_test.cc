#include "graph/protocol/demands.h"
#include "graph/snapshots/crossings.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

struct SavedValues final : Exports {
  void add_export(ExportName /*name*/, Value value) override {
    count += follow(value).is_evaluated() ? 1 : 0;
  }
  void add_reader(PeerId /*reader*/) override {}

  size_t count = 0;
};

TEST(WriteBacks, AShortSparksResultIsInItsBorrowersSnapshotsUntilTheLenderHasIt) {
  Heaps heaps(2);
  const auto saved_results = [&] {
    SavedValues saved;
    heaps[1].graph.innards().demands.save(saved);
    return saved.count;
  };
  const heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  heaps[1].machine.resolve(heaps.lend(0, 1, home.get()).get(), heaps[1].list(10'000));
  heaps[1].graph.step({});
  ASSERT_EQ(heaps[1].graph.innards().demands.size(), 0);
  ASSERT_FALSE(home.get().is_evaluated());
  EXPECT_EQ(saved_results(), 1);

  heaps.pass(60ms);
  ASSERT_TRUE(home.get().is_evaluated());
  EXPECT_EQ(saved_results(), 0);
}

}  // namespace
}  // namespace lazuli::graph
