#include "heap/heap.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "code/abi.h"

namespace lazuli::heap {
namespace {

constexpr Options kSmall{.limit_bytes = size_t{1} << 30};
constexpr Header kPair = Header::make(Kind::Constructor, 0, 2);

Value pair(Heap& heap, Value first, Value second) {
  const Value value = heap.allocate(kPair);
  value.pointer(0) = first;
  value.pointer(1) = second;
  return value;
}

Value select_first(Heap& heap, Value record) {
  const Value selector = heap.allocate(Header::make(Kind::Selector, 0, 1, 0, 0));
  selector.pointer(0) = record;
  return selector;
}

TEST(Heap, WordsOutsideTheImmediateRangeAreBoxed) {
  Heap heap(kSmall);
  constexpr int64_t kLargest = (int64_t{1} << 55) - 1;
  EXPECT_EQ(heap.make_word(kLargest).payload(), kLargest);
  EXPECT_EQ(heap.make_word(-kLargest - 1).payload(), -kLargest - 1);
  EXPECT_EQ(heap.make_word(kLargest + 1).raw(0), kLargest + 1);
}

// tests/promises/by_hand_largest.py makes such objects.
TEST(Heap, BytesCanHoldTheLargestInput) {
  constexpr uint64_t kLargest = uint64_t{4} << 30;
  ASSERT_GE(max_length(Kind::Bytes), kLargest);
  const Header header = Header::of_length(Kind::Bytes, kLargest).unmarked();
  EXPECT_EQ(header.byte_count(), kLargest);
  EXPECT_EQ(header.words(), 1 + kLargest / sizeof(Value));
  EXPECT_EQ(header.pointer_count() + header.raws(), 0);
}

TEST(Heap, AnImmediateThatLooksLikeAnAddressIsLeftAlone) {
  Heap heap(kSmall);
  const Value lookalike = Value::small_word(static_cast<int64_t>(pair(heap, {}, {}).bits >> 8));
  const Handle root(heap, pair(heap, lookalike, {}));
  heap.collect();
  EXPECT_EQ(root.get().pointer(0), lookalike);
}

TEST(Heap, AListOfMillionsIsCopiedAndThenFreed) {
  Heap heap(kSmall);
  constexpr int64_t kCells = 3'000'000;
  Handle list(heap, Value{});
  for (int64_t i = 0; i < kCells; ++i) list.set(pair(heap, Value::small_word(i), list.get()));
  heap.collect(true);
  int64_t expected = kCells;
  for (Value cell = list.get(); !cell.is_immediate(); cell = cell.pointer(1))
    ASSERT_EQ(cell.pointer(0).payload(), --expected);
  EXPECT_EQ(expected, 0);
  list.set(Value{});
  heap.collect(true);
  EXPECT_EQ(heap.statistics().live_bytes, 0);
}

TEST(Heap, LargeArraysAreNeverCopied) {
  Heap heap(kSmall);
  constexpr size_t kArrays = 500;  // 400 MB.
  constexpr size_t kLength = 100'000;
  Handle list(heap, Value{});
  for (size_t i = 0; i < kArrays; ++i) {
    const Value array = heap.allocate(Header::make(Kind::Array, kLength));
    std::ranges::fill(array.pointers(), Value::small_word(i));
    list.set(pair(heap, array, list.get()));
    if (heap.needs_collection()) heap.collect();
  }
  heap.collect(true);
  size_t expected = kArrays;
  for (Value cell = list.get(); !cell.is_immediate(); cell = cell.pointer(1))
    ASSERT_EQ(cell.pointer(0).pointer(kLength - 1).payload(), --expected);
  EXPECT_EQ(expected, 0);
  EXPECT_LT(heap.statistics().copied_bytes, kLength * sizeof(Value));
}

Handle list_of(Heap& heap, int64_t cells) {
  Handle list(heap, Value{});
  for (int64_t i = cells; i-- > 0;) list.set(pair(heap, Value::small_word(i), list.get()));
  return list;
}

size_t copied_by_major(Heap& heap) {
  const size_t before = heap.statistics().copied_bytes;
  heap.collect(true);
  return heap.statistics().copied_bytes - before;
}

TEST(Heap, OldDataStaysInPlaceUntilMostOfItHasDied) {
  constexpr int64_t kCells = 1'200'000;
  constexpr size_t kLeftOverBytes = size_t{1} << 20;
  Heap heap(kSmall);
  const Handle list = list_of(heap, kCells);
  for (int i = 0; i < 3; ++i) heap.collect(true);
  EXPECT_LT(copied_by_major(heap), kLeftOverBytes);

  for (Value cell = list.get(); !cell.is_immediate(); cell = cell.pointer(1))
    heap.write(cell.pointer(1), cell.pointer(1).pointer(1).pointer(1));
  EXPECT_LT(copied_by_major(heap), kLeftOverBytes);
  EXPECT_EQ(heap.statistics().live_bytes, kCells / 3 * kPair.words() * sizeof(Value));
  EXPECT_EQ(copied_by_major(heap), heap.statistics().live_bytes);
  int64_t expected = 0;
  for (Value cell = list.get(); !cell.is_immediate(); cell = cell.pointer(1), expected += 3)
    ASSERT_EQ(cell.pointer(0).payload(), expected);
  EXPECT_EQ(expected, kCells);
}

TEST(Heap, AnObjectThatStaysInPlaceCanBeSubstituted) {
  Heap heap(kSmall);
  const Handle list = list_of(heap, 400'000);
  for (int i = 0; i < 3; ++i) heap.collect(true);
  const Handle second(heap, list.get().pointer(1));
  heap.substitute(std::array{Heap::Substitution{second.get(), heap.make_bytes("gone")}});
  EXPECT_EQ(list.get().pointer(1).bytes(), "gone");
  EXPECT_EQ(second.get().pointer(1).pointer(0), Value::small_word(2));
}

// The second is put just after the first, in a chunk whose objects are being marked.
TEST(Heap, ALargeArrayThatAMajorCollectionHasMovedIsTracedByTheNext) {
  constexpr Header kArray = Header::of_length(Kind::Array, OldSpace::kLargeWords);
  Heap heap({.nursery_bytes = size_t{4} << 20});
  const auto make = [&] {
    const Value array = heap.allocate(kArray);
    std::ranges::fill(array.pointers(), pair(heap, {}, {}));
    return Handle(heap, array);
  };
  const Handle first = make();
  heap.collect(true);
  heap.collect(true);
  const Handle second = make();
  for (int i = 0; i < 4; ++i) {
    heap.collect(true);
    ASSERT_EQ(heap.statistics().live_bytes, 2 * (kArray.words() + kPair.words()) * sizeof(Value)) << i;
  }
}

TEST(Heap, LargeBytesThatAMajorCollectionHasMovedCanBeSubstituted) {
  const std::string text(OldSpace::kLargeWords * sizeof(Value), 'x');
  Heap heap({.nursery_bytes = size_t{4} << 20});
  const Handle first(heap, heap.make_bytes(text));
  heap.collect(true);
  heap.collect(true);
  Handle holder(heap, heap.make_bytes(text));
  heap.collect(true);
  heap.collect(true);
  holder.set(pair(heap, holder.get(), {}));
  heap.substitute(std::array{Heap::Substitution{holder.get().pointer(0), Value::small_word(7)}});
  EXPECT_EQ(holder.get().pointer(0), Value::small_word(7));
}

TEST(Heap, ShortArraysAndStringsKeepTheirItemsAndThenStayInPlace) {
  constexpr size_t kCount = 40'000;
  const auto text = [](size_t i) { return std::string(i % 270, static_cast<char>(i)); };
  Heap heap(kSmall);
  Handle last(heap, {});
  for (size_t i = 0; i < kCount; ++i) {
    const Value array = heap.allocate(Header::of_length(Kind::Array, 2 + i % 35));
    std::ranges::fill(array.pointers(), heap.make_bytes(text(i)));
    array.pointer(0) = last.get();
    last.set(array);
    if (heap.needs_collection()) heap.collect();
  }
  for (int i = 0; i < 3; ++i) heap.collect(true);
  EXPECT_LT(copied_by_major(heap), heap.statistics().live_bytes / 8);
  Value array = last.get();
  for (size_t i = kCount; i-- > 0; array = array.pointer(0)) {
    for (const Value item : array.pointers().subspan(1)) ASSERT_EQ(item.bytes(), text(i));
  }
}

TEST(Heap, ASurveyShowsEachLiveObjectOnceAndLeavesItInPlace) {
  constexpr size_t kCells = 400'000;
  Heap heap(kSmall);
  const Handle list = list_of(heap, kCells);
  list_of(heap, kCells);
  heap.collect();
  heap.collect();
  const Handle young(heap, pair(heap, list.get(), list.get().pointer(1)));
  const size_t copied_before = heap.statistics().copied_bytes;
  size_t pairs = 0;
  heap.survey([&](Value object) { pairs += object.header() == kPair ? 1 : 0; });
  EXPECT_EQ(pairs, kCells + 1);
  EXPECT_EQ(heap.statistics().copied_bytes - copied_before, kPair.words() * sizeof(Value));
}

// Holds one value as a running task would.
struct Frame : Roots {
  explicit Frame(Heap& heap, Value held) : value(held) { heap.add_roots(this); }
  void trace(Collector& collector) override {
    collector.trace(value, Ageing::Slow);
    collector.note_scanned(stack_bytes);
  }
  size_t stack_bytes = 0;
  Value value;
};

TEST(Heap, ALittleSuspendedWorkStaysYoungSoItsStreamIsNotPromoted) {
  Heap heap(kSmall);
  const Value thunk = heap.allocate(Header::make(Kind::Thunk, 0));
  Frame frame(heap, pair(heap, thunk, {}));
  for (int i = 0; i < 10; ++i) heap.collect();
  const Value awaited = frame.value.pointer(0);
  heap.write(awaited.pointer(0), list_of(heap, 1000).get());
  awaited.set_header(abi::kIndirection);
  frame.value = {};
  heap.collect();
  EXPECT_EQ(heap.statistics().promoted_bytes, 0);
}

TEST(Heap, SuspendedWorkDoesNotKeepADeepStackYoung) {
  Heap heap(kSmall);
  Frame frame(heap, heap.allocate(Header::make(Kind::Thunk, 0)));
  frame.stack_bytes = size_t{1} << 20;
  for (int i = 0; i < 2; ++i) heap.collect();
  EXPECT_FALSE(heap.is_young(frame.value));
}

TEST(Heap, MuchSuspendedWorkIsPromoted) {
  constexpr size_t kCells = 10'000;
  Heap heap(kSmall);
  Frame frame(heap, list_of(heap, kCells).get());
  for (int i = 0; i < 3; ++i) heap.collect();
  EXPECT_FALSE(heap.is_young(frame.value));
  EXPECT_EQ(heap.statistics().promoted_bytes, kCells * kPair.words() * sizeof(Value));
}

TEST(Heap, AProcessHoldsAThousandHeapsThatMayEachFillALargeMachine) {
#if __has_feature(thread_sanitizer)
  GTEST_SKIP() << "ThreadSanitizer leaves a program too few addresses";
#endif
  std::deque<Heap> heaps;
  for (int i = 0; i < 1000; ++i) ASSERT_NO_THROW(heaps.emplace_back(Options{.limit_bytes = size_t{1} << 40}));
}

TEST(Heap, ADeadOldCellDoesNotKeepAStreamBeingCopied) {
  Heap heap(kSmall);
  Handle last(heap, pair(heap, {}, {}));
  for (int cell = 0; cell < 5'000'000; ++cell) {
    const Value next = pair(heap, {}, {});
    heap.write(last.get().pointer(1), next);
    last.set(next);
    if (!heap.needs_collection()) continue;
    // A cell that waits through two collections is promoted.
    if (heap.statistics().minor_collections % 16 == 0) heap.collect();
    heap.collect();
  }
  EXPECT_LT(heap.statistics().copied_bytes, heap.statistics().allocated_bytes / 10);
}

TEST(Heap, ASelectorLetsGoOfTheRestOfItsRecord) {
  Heap heap(kSmall);
  const Value inner = pair(heap, Value::small_word(7), heap.make_bytes(std::string(1000, 'x')));
  const Handle root(heap, select_first(heap, select_first(heap, pair(heap, inner, {}))));
  heap.collect(true);
  EXPECT_EQ(root.get(), Value::small_word(7));
  EXPECT_EQ(heap.statistics().live_bytes, 0);
}

TEST(Heap, SelectorsThatSelectThemselvesStayThunks) {
  Heap heap(kSmall);
  const Value left = pair(heap, {}, {});
  const Value right = pair(heap, select_first(heap, left), {});
  left.pointer(0) = select_first(heap, right);
  const Value own_record = select_first(heap, {});
  own_record.pointer(0) = own_record;
  const Handle mutual(heap, left.pointer(0));
  const Handle direct(heap, own_record);
  heap.collect();
  EXPECT_EQ(mutual.get().kind(), Kind::Selector);
  EXPECT_EQ(direct.get().kind(), Kind::Selector);
}

TEST(Heap, AnObjectOverTheLimitIsRefused) {
  Heap heap(kSmall);
  EXPECT_THROW(heap.allocate(Header::make(Kind::Array, 1 << 30)), OutOfMemory);
}

// Objects of every age are linked at random, beside a model of who points to whom.
TEST(Heap, RandomWritesAndCollectionsKeepTheGraph) {
  Heap heap(kSmall);
  std::mt19937 random(1);
  std::vector<Handle> roots(20);
  std::vector<std::array<uint64_t, 2>> model;
  const auto make = [&] {
    const Value node = heap.allocate(Header::make(Kind::Constructor, random() % 8, 2, 1));
    node.pointer(0) = node.pointer(1) = node;
    node.raw(0) = model.size();
    model.push_back({node.raw(0), node.raw(0)});
    return node;
  };
  const auto any = [&] {
    Value node = roots[random() % roots.size()].get();
    for (auto steps = random() % 4; steps > 0; --steps) node = follow(node.pointer(random() % 2));
    return node;
  };
  for (Handle& root : roots) root = Handle(heap, make());

  for (int round = 0; round < 3000; ++round) {
    for (int step = 0; step < 20; ++step) {
      const Value from = any();
      const Value to = random() % 2 == 0 ? make() : any();
      const Value link = heap.allocate(abi::kIndirection);
      link.pointer(0) = to;
      const size_t field = random() % 2;
      heap.write(from.pointer(field), random() % 2 == 0 ? to : link);
      model[from.raw(0)][field] = to.raw(0);
    }
    roots[random() % roots.size()].set(make());
    heap.collect(round % 17 == 0);

    std::map<uint64_t, Value> seen;
    std::vector<Value> pending;
    for (const Handle& root : roots) pending.push_back(root.get());
    while (!pending.empty()) {
      const Value node = pending.back();
      pending.pop_back();
      const auto [known, is_new] = seen.emplace(node.raw(0), node);
      ASSERT_EQ(known->second, node);
      ASSERT_EQ(node.tag(), node.header().tag());
      for (size_t field = 0; is_new && field < 2; ++field) {
        pending.push_back(follow(node.pointer(field)));
        ASSERT_EQ(pending.back().raw(0), model[node.raw(0)][field]);
      }
    }
  }
}

}  // namespace
}  // namespace lazuli::heap
