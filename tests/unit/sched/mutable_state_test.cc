// See Note [Cells].
#include <gtest/gtest.h>

#include "sched/remote/flat_value.h"
#include "unit/sched/site.h"

namespace lazuli::sched {
namespace {

Value make_cell(Site& site) {
  const Value cell = site.machine.heap().allocate(abi::kCell);
  cell.pointer(0) = {};
  cell.pointer(1) = site.machine.heap().make_bytes(std::string(16, '\0'));
  return cell;
}

TEST(MutableState, NoFlatValueHoldsACellOrItsKey) {
  Site site(0x1000);
  const Value cell = make_cell(site);
  for (const Value state : {cell, site.machine.inspect(cell)}) {
    ByteWriter out;
    EXPECT_FALSE(write_closed(out, site.machine, site.code, site.pair({}, state), kMaxFlatBytes));
  }
  ByteWriter out;
  EXPECT_TRUE(write_closed(out, site.machine, site.code,
                           site.pair(Value::nullary(1), Value::small_word(int64_t{1} << 33)), kMaxFlatBytes));
}

TEST(MutableState, ACellWithAKeyLivesAsLongAsItsRegion) {
  constexpr size_t kBytes = 1 << 20;
  Site site(0x1000);
  heap::Heap& heap = site.machine.heap();
  const Value cell = make_cell(site);
  cell.pointer(0) = heap.make_bytes(std::string(kBytes, 'x'));
  heap::Handle region(heap, cell.pointer(1));
  EXPECT_TRUE(machine::is_state(site.machine.inspect(cell)));
  for (const bool is_major : {false, true, false, true}) heap.collect(is_major);
  EXPECT_GT(heap.statistics().live_bytes, kBytes);
  region.set({});
  heap.collect(true);
  EXPECT_LT(heap.statistics().live_bytes, kBytes);
}

TEST(MutableState, TheCellsThatOnlyKeysKeepAreLetGoLongestUnusedFirst) {
  Site site(0x1000);
  heap::Heap& heap = site.machine.heap();
  machine::Cells& cells = site.machine.cells();
  const heap::Handle held(heap, make_cell(site));
  const heap::Handle region(heap, held.get().pointer(1));
  std::vector<Value> keys{cells.key_of(held.get())};
  for (int i = 0; i < 3; ++i) {
    const Value cell = make_cell(site);
    cell.pointer(1) = region.get();
    keys.push_back(cells.key_of(cell));
  }
  cells.find(keys[1]);
  EXPECT_TRUE(cells.let_go(50));
  for (const bool is_major : {false, true, false, true}) heap.collect(is_major);
  EXPECT_EQ(cells.find(keys[0]), held.get());
  EXPECT_EQ(cells.find(keys[1]).pointer(1), keys[1]);
  EXPECT_THROW(cells.find(keys[2]), heap::OutOfMemory);
  EXPECT_EQ(cells.find(keys[3]).pointer(1), keys[3]);
}

TEST(MutableState, AKeyThatWasNeverGivenOutThrows) {
  Site site(0x1000);
  machine::Cells cells;
  const Value cell = make_cell(site);
  const Value key = cells.key_of(cell);
  EXPECT_EQ(cells.find(key), cell);
  EXPECT_THROW(cells.find(Value::nullary(key.payload() + 1)), std::logic_error);
  EXPECT_THROW(cells.find(Value::small_word(key.payload())), std::logic_error);
}

}  // namespace
}  // namespace lazuli::sched
