// Real threads on one heap. ThreadSanitizer runs these too.
#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <random>
#include <set>
#include <thread>

#include "code/abi.h"
#include "heap/heap.h"

namespace lazuli::heap {
namespace {

constexpr size_t kThreads = 6;
constexpr Header kNode = Header::make(Kind::Constructor, 0, 2, 1);

void on_each_evaluator(const std::function<void(size_t)>& body) {
  std::vector<std::jthread> threads;
  for (size_t i = 0; i < kThreads; ++i) {
    threads.emplace_back([&, i] {
      set_this_evaluator(i);
      body(i);
    });
  }
}

Value select(Heap& heap, Value record, uint32_t field) {
  const Value selector = heap.allocate(Header::make(Kind::Selector, 0, 1, 0, field));
  selector.pointer(0) = record;
  return selector;
}

// What a field stands for, whether or not the collector has evaluated it.
Value force(Value value) {
  value = follow(value);
  if (value.is_evaluated()) return value;
  return force(force(value.pointer(0)).pointer(value.header().extra()));
}

// A node's raw word is the number of paths to nodes below it, so any damage shows.
uint64_t weight(Value value) { return force(value).is_immediate() ? 0 : force(value).raw(0); }

Value node(Heap& heap, Value left, Value right) {
  const Value value = heap.allocate(kNode);
  value.pointer(0) = left;
  value.pointer(1) = right;
  value.raw(0) = 1 + weight(left) + weight(right);
  return value;
}

Value tree(Heap& heap, int depth) {
  return depth == 0 ? Value{} : node(heap, tree(heap, depth - 1), tree(heap, depth - 1));
}

// Returns how many distinct nodes there are.
size_t check(std::vector<Value> pending) {
  std::set<uint64_t> seen;
  while (!pending.empty()) {
    const Value value = force(pending.back());
    pending.pop_back();
    if (value.is_immediate() || !seen.insert(value.bits).second) continue;
    EXPECT_EQ(value.raw(0), 1 + weight(value.pointer(0)) + weight(value.pointer(1)));
    pending.insert(pending.end(), value.pointers().begin(), value.pointers().end());
  }
  return seen.size();
}

// Each evaluator's values, which its part holds strongly, and one of which it also holds weakly.
struct Parts : Roots {
  void trace_part(Collector& collector, size_t evaluator) override {
    for (Value& value : values[evaluator]) collector.trace(value);
  }
  void sweep_part(const Collector& collector, size_t evaluator) override {
    if (!collector.survives(weak[evaluator])) weak[evaluator] = {};
  }

  std::array<std::array<Value, 16>, kThreads> values;
  std::array<Value, kThreads> weak;
};

class SharedGraph : public testing::TestWithParam<size_t> {};

// The threads build one graph, with indirections and selectors, through a table that is soon old.
TEST_P(SharedGraph, SurvivesCollectionsThatAnyThreadStarts) {
  constexpr size_t kSlots = 20'000;
  Heap heap({.nursery_bytes = GetParam(), .evaluators = kThreads});
  Parts parts;
  heap.add_roots(&parts);
  const Handle table(heap, heap.allocate(Header::make(Kind::Array, kSlots)));
  std::ranges::fill(table.get().pointers(), Value{});
  std::mutex table_mutex;

  on_each_evaluator([&](size_t self) {
    std::mt19937 random(self);
    auto& own = parts.values[self];
    for (int round = 0; round < 300; ++round) {
      const Heap::Access access(heap);
      for (int step = 0; step < 100; ++step) {
        heap.needs_collection() ? heap.collect(random() % 16 == 0) : heap.safe_point();
        const std::scoped_lock lock(table_mutex);
        Value left = table.get().pointer(random() % kSlots);
        if (weight(left) != 0 && random() % 4 == 0) left = select(heap, left, random() % 2);
        const Value link = heap.allocate(abi::kIndirection);
        link.pointer(0) = node(heap, left, random() % 4 == 0 ? own[random() % own.size()] : Value{});
        heap.write(table.get().pointer(random() % kSlots), link);
        own[random() % own.size()] = link;
      }
      parts.weak[self] = own[0];
      if (round % 64 == static_cast<int>(self)) heap.collect(true);
      EXPECT_EQ(follow(parts.weak[self]), follow(own[0]));
    }
  });

  const auto count = [&] { return check({table.get().pointers().begin(), table.get().pointers().end()}); };
  const size_t nodes = count();
  EXPECT_GT(nodes, kSlots / 2);
  on_each_evaluator([&](size_t) { heap.collect(true); });
  EXPECT_EQ(count(), nodes);
  heap.remove_roots(&parts);
}

INSTANTIATE_TEST_SUITE_P(Nurseries, SharedGraph, testing::Values(4 << 10, 256 << 10));

TEST(Threads, AnObjectThatAllReachIsKeptOnce) {
  constexpr int kDepth = 16;
  Heap heap({.evaluators = kThreads});
  Parts parts;
  heap.add_roots(&parts);
  const Value shared = tree(heap, kDepth);
  for (auto& values : parts.values) values[0] = shared;
  std::latch entered(kThreads);
  on_each_evaluator([&](size_t) {
    const Heap::Access access(heap);
    entered.arrive_and_wait();
    for (int i = 0; i < 4; ++i) heap.collect(true);
  });
  for (auto& values : parts.values) EXPECT_EQ(values[0], parts.values[0][0]);
  EXPECT_EQ(check({parts.values[0][0]}), (1 << kDepth) - 1);
  EXPECT_EQ(heap.statistics().live_bytes, ((1 << kDepth) - 1) * kNode.words() * sizeof(Value));
  heap.remove_roots(&parts);
}

TEST(Threads, ExclusiveKeepsEveryoneElseOut) {
  Heap heap({.evaluators = kThreads});
  int64_t unguarded = 0;
  std::atomic<int> inside = 0;
  on_each_evaluator([&](size_t) {
    for (int i = 0; i < 300; ++i) {
      const Heap::Access access(heap);
      ++inside;
      EXPECT_GE(unguarded, 0);
      --inside;
      const Heap::Exclusive exclusive(heap);
      const Heap::Exclusive nested(heap);
      EXPECT_FALSE(heap.should_stop());
      unguarded = -unguarded - 1;
      if (i % 10 == 0) heap.collect();
      EXPECT_EQ(inside, 0);
      unguarded = -unguarded;
    }
  });
  EXPECT_EQ(unguarded, 300 * kThreads);
}

TEST(Threads, AStopInterruptsThoseThatRunAndWaitsForNoOther) {
  Heap heap({.evaluators = kThreads});
  std::array<std::atomic<bool>, kThreads> interrupted{};
  heap.set_interrupter([&](size_t evaluator) { interrupted[evaluator] = true; });
  std::latch ready(2);
  on_each_evaluator([&](size_t self) {
    if (self > 1) return;
    const Heap::Access access(heap);
    if (self == 0) {
      ready.arrive_and_wait();
      heap.collect();
    } else {
      ready.count_down();
      while (!interrupted[self]) std::this_thread::yield();
      EXPECT_TRUE(heap.should_stop());
      heap.safe_point();
    }
  });
  EXPECT_EQ(std::count(interrupted.begin(), interrupted.end(), true), 1);
  EXPECT_EQ(heap.statistics().minor_collections, 1);
}

TEST(Threads, OnlyALargeCollectionRecruitsIdleEvaluators) {
  constexpr int kDepth = 18;
  Heap heap({.evaluators = 2});
  std::jthread helper;
  heap.set_recruiter([&] {
    helper = std::jthread([&] {
      set_this_evaluator(1);
      heap.help();
    });
  });
  Handle root(heap, tree(heap, 8));
  heap.collect(true);
  EXPECT_FALSE(helper.joinable());
  root.set(tree(heap, kDepth));
  heap.collect(true);
  ASSERT_TRUE(helper.joinable());
  helper.join();
  EXPECT_EQ(check({root.get()}), (1 << kDepth) - 1);
}

}  // namespace
}  // namespace lazuli::heap
