#include "sched/recorded_values.h"

#include <gtest/gtest.h>

#include "sched/flat_value.h"
#include "unit/sched/site.h"

namespace lazuli::sched {
namespace {

class RecordedValuesTest : public testing::Test {
 protected:
  std::string closed(Value value) {
    ByteWriter out;
    EXPECT_TRUE(write_closed(out, before_.machine, before_.code, value, size_t{1} << 20));
    return out.take();
  }
  heap::Handle read(std::string_view record) { return {after_.machine.heap(), after_.values.read(record)}; }

  Site before_{0x1000};
  Site after_{0x5000};
};

// crossing-5
TEST_F(RecordedValuesTest, WhatResultsSharedIsMadeOnce) {
  constexpr int64_t kCells = 5000;
  const Value shared = before_.list(kCells);
  std::vector<heap::Handle> results;
  for (int64_t i = 0; i < 100; ++i) {
    const Value result = before_.pair(before_.list(i, shared), before_.pair(shared, Value::small_word(i)));
    results.push_back(read(closed(result)));
    EXPECT_EQ(Namer(after_.machine, after_.code).name(results.back().get()).name,
              Namer(before_.machine, before_.code).name(result).name);
    if (i % 7 == 0) after_.machine.heap().collect(/*major=*/i % 2 == 0);
  }
  after_.machine.heap().collect(true);
  EXPECT_LT(after_.machine.heap().statistics().live_bytes, 2 * kCells * 3 * sizeof(Value));
}

// crossing-6
TEST_F(RecordedValuesTest, ThunksAreSharedJustAsTheyWere) {
  heap::Heap& heap = before_.machine.heap();
  const heap::Handle shared(heap, before_.thunk(0, {}));
  const auto record = [&] {
    heap.collect();
    after_.machine.heap().collect();
    return before_.values.write(before_.pair(before_.thunk(1, shared.get()), before_.thunk(0, {})));
  };
  const heap::Handle first = read(record().value_or(""));
  const heap::Handle second = read(record().value_or(""));
  EXPECT_EQ(first.get().pointer(0).pointer(0), second.get().pointer(0).pointer(0));
  EXPECT_NE(first.get().pointer(0), second.get().pointer(0));
  EXPECT_NE(first.get().pointer(1), second.get().pointer(1));
}

}  // namespace
}  // namespace lazuli::sched
