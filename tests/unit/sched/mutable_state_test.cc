// See Note [Cells].
#include <gtest/gtest.h>

#include "sched/flat_value.h"
#include "unit/sched/site.h"

namespace lazuli::sched {
namespace {

Value make_cell(Site& site) {
  const Value cell = site.machine.heap().allocate(abi::kCell);
  cell.pointer(0) = {};
  cell.pointer(1) = site.machine.heap().make_bytes(std::string(16, '\0'));
  return cell;
}

// node-1, node-2, graph-1
TEST(MutableState, NoFlatValueHoldsACellOrItsKey) {
  Site site(0x1000);
  const Value cell = make_cell(site);
  for (const Value state : {cell, site.machine.inspect(cell)}) {
    ByteWriter out;
    EXPECT_FALSE(write_closed(out, site.machine, site.code, site.pair({}, state), kMaxFlatBytes));
    EXPECT_FALSE(flatten(site.machine, site.code, site.pair(site.thunk(0, state), {})));
  }
  EXPECT_TRUE(
      flatten(site.machine, site.code, site.pair(Value::nullary(1), Value::small_word(int64_t{1} << 33))));
}

// K12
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
