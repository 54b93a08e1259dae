// Trees whose leaves are small numbers, and ways to read them.
#pragma once

#include "unit/graph/heaps.h"

namespace lazuli::graph::trees {

inline constexpr int kDepth = 18;
inline constexpr int64_t kLeaves = 1 << kDepth;
inline constexpr uint64_t kTreeBytes = 2 * kLeaves;

inline Value tree(Heaps::Node& node, int depth) {
  return depth == 0 ? Value::small_word(1) : node.pair(tree(node, depth - 1), tree(node, depth - 1));
}

// From right to left, which is not the order of any packet.
inline int64_t sum(Heaps::Node& node, Value value) {
  const heap::Handle whole = node.keep(node.force(value));
  if (whole.get().is_immediate()) return whole.get().payload();
  if (!whole.get().is_evaluated()) return -1;
  const int64_t right = sum(node, whole.get().pointer(1));
  return right + sum(node, whole.get().pointer(0));
}

inline uint64_t key_of(int probe) { return static_cast<uint64_t>(Heaps::element(probe)); }

// Gives the leaf, or the Remote at which it is stuck.
inline Value probe(Heaps::Node& node, Value value, int number) {
  value = node.force(value);
  for (int level = 0; value.is_evaluated() && !value.is_immediate(); ++level)
    value = node.force(value.pointer(key_of(number) >> (63 - level) & 1));
  return value;
}

inline void probe_often(Heaps::Node& node, const heap::Handle& root) {
  for (int number = 0; number < 20'000; ++number)
    ASSERT_EQ(probe(node, root.get(), number), Value::small_word(1));
}

// Node `maker` evaluates a spark of node 0.
inline heap::Handle result(Heaps& heaps, size_t maker, Value value) {
  const heap::Handle kept = heaps[maker].keep(value);
  heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle borrowed = heaps.lend(0, maker, home.get());
  heaps[maker].machine.resolve(borrowed.get(), kept.get());
  heaps.settle();
  return home;
}

inline const Counters& counters(Heaps::Node& node) { return node.graph.counters(); }

}  // namespace lazuli::graph::trees
