#include "heap/eden.h"

#include <gtest/gtest.h>

#include <thread>

#include "heap/heap.h"

namespace lazuli::heap {
namespace {

constexpr Header kPair = Header::make(Kind::Constructor, 0, 2);

class Edens : public testing::Test {
 protected:
  Value pair(Value first, Value second) {
    const Value value = heap_.allocate(kPair);
    value.pointer(0) = first;
    value.pointer(1) = second;
    return value;
  }

  // Fills the open eden with cells, of which one in so many stays in a list, and evacuates it.
  Value fill(size_t cells_per_survivor) {
    Value list;
    for (size_t i = 0; heap_.top() < heap_.limit(); ++i) {
      const Value cell = pair(Value::small_word(1), list);
      if (i % cells_per_survivor == 0) list = cell;
    }
    heap_.evacuate_eden(0, [&](Collector& collector) {
      collector.trace(list);
      collector.drain();
    });
    return list;
  }

  // Edens are for heaps whose last collection stopped another thread.
  void collect_beside_another_thread() {
    std::atomic<bool> has_entered = false;
    const std::jthread other([&](const std::stop_token& token) {
      set_this_evaluator(1);
      const Heap::Access access(heap_);
      for (has_entered = true; !token.stop_requested();) heap_.safe_point();
    });
    while (!has_entered) std::this_thread::yield();
    // The other is stopped before the request, which it might otherwise serve while this thread is away.
    const Heap::Exclusive exclusive(heap_);
    heap_.collect();
  }

  Heap heap_{{.nursery_bytes = size_t{16} << 20, .limit_bytes = size_t{1} << 30, .evaluators = 2}};
};

TEST_F(Edens, AThreadThatIsAloneHasNone) {
  heap_.collect();
  EXPECT_FALSE(heap_.try_eden());
}

TEST_F(Edens, OnlySurvivorsTakeRoomInTheNursery) {
  collect_beside_another_thread();
  const uint64_t* const top = heap_.top();
  ASSERT_TRUE(heap_.try_eden());
  size_t cells = 0;
  for (Value cell = fill(100); !cell.is_immediate(); cell = cell.pointer(1), ++cells)
    EXPECT_EQ(cell.object(), top + cells * kPair.words());
  EXPECT_EQ(cells, Spaces::kEdenWords / kPair.words() / 100 + 1);
  EXPECT_EQ(heap_.top(), top + cells * kPair.words());
}

TEST_F(Edens, WhatIsPromotedKeepsWhatItReachesInTheNursery) {
  const Handle old(heap_, pair({}, {}));
  heap_.collect(true);
  collect_beside_another_thread();
  ASSERT_FALSE(heap_.is_young(old.get()));
  const Value young = pair(Value::small_word(7), {});
  ASSERT_TRUE(heap_.try_eden());
  const Value array = heap_.allocate(Header::of_length(Kind::Array, 200));
  std::ranges::fill(array.pointers(), young);
  old.get().pointer(0) = pair(young, array);
  heap_.evacuate_eden(0, [&](Collector& collector) {
    collector.trace_slot(&old.get().pointer(0));
    collector.drain();
  });
  const Value promoted = old.get().pointer(0);
  ASSERT_FALSE(heap_.is_young(promoted));
  heap_.collect();
  EXPECT_NE(promoted.pointer(0), young);
  EXPECT_EQ(promoted.pointer(0).pointer(0), Value::small_word(7));
  EXPECT_EQ(std::ranges::count(promoted.pointer(1).pointers(), promoted.pointer(0)), 200);
}

TEST_F(Edens, OneRestsAfterAllInItHasSurvivedAndIsThenTriedAgain) {
  collect_beside_another_thread();
  ASSERT_TRUE(heap_.try_eden());
  fill(1);
  EXPECT_FALSE(heap_.try_eden());
  for (size_t words = 0; words < 64 * Spaces::kEdenWords; words += kPair.words()) {
    if (heap_.needs_collection()) collect_beside_another_thread();
    pair({}, {});
  }
  collect_beside_another_thread();
  EXPECT_TRUE(heap_.try_eden());
}

TEST_F(Edens, WhatDiesInThemIsCountedBeforeLong) {
  collect_beside_another_thread();
  uint64_t bytes = 0;
  for (; heap_.try_eden(); bytes += Spaces::kEdenWords * kWordBytes) fill(SIZE_MAX);
  EXPECT_GT(bytes, uint64_t{64} << 20);
  heap_.safe_point();
  EXPECT_NEAR(static_cast<double>(heap_.statistics().allocated_bytes) / static_cast<double>(bytes), 1, 0.01);
}

}  // namespace
}  // namespace lazuli::heap
