// The root's way back to its own data, which only a recipe keeps.
#include "simulation/known_bug.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

constexpr int64_t kCells = 100;

TEST(DroppedInputs, AVariableThatNamesOneOutlivesItsSender) {
  PacketHeaps heaps(2);
  const Heaps::Shared input = heaps.share(0, 1, heaps[0].list(kCells));
  ASSERT_EQ(read_list(heaps[1], input.value.get()), kCells);
  heaps.collect_everywhere();
  const Heaps::Shared variable = heaps.share(1, 0, input.value.get());
  ASSERT_FALSE(variable.value.get().is_evaluated());
  heaps.kill(1);
  EXPECT_EQ(read_list(heaps[0], variable.value.get()), kCells);
}

// The root has read a spark's result, and dropped it.
TEST(DroppedInputs, SoDoesOneThatNoRecipeKeeps) {
  PacketHeaps heaps(2);
  heap::Handle result = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle borrowed = heaps.lend(0, 1, result.get());
  ASSERT_TRUE(heaps[1].machine.try_claim(borrowed.get()));
  heaps[1].machine.resolve(borrowed.get(), heaps[1].list(kCells));
  ASSERT_EQ(read_list(heaps[0], result.get()), kCells);
  result = {};
  heaps.collect_everywhere();
  const Heaps::Shared variable = heaps.share(1, 0, borrowed.get());
  heaps.kill(1);
  KNOWN_BUG(EXPECT_EQ(read_list(heaps[0], variable.value.get()), kCells), "read_list");
}

}  // namespace
}  // namespace lazuli::graph
