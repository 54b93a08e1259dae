// The filter lock of workloads/visited/Step.hs. A state is one word: 9 bits for each process, and then the
// victims.
#pragma once

#include "common.h"

// The state after process i of n has taken a step.
inline u64 step(int n, u64 s, int i) {
  auto field = [&](int offset, int width) { return int(s >> offset & ((1 << width) - 1)); };
  auto put = [](int offset, int width, u64 v, u64 t) {
    return (t & ~(((u64{1} << width) - 1) << offset)) | v << offset;
  };
  auto go = [&](int tag, int l, int k, u64 t) { return put(9 * i, 8, tag + 4 * l + 32 * k, t); };
  auto level = [&](int j) { return field(9 * j + 2, 3) - (field(9 * j, 2) == 1); };
  const int l = field(9 * i + 2, 3), k = field(9 * i + 5, 3);
  switch (field(9 * i, 2)) {
    case 0:  // Idle, or in the critical section.
      return l == 0 ? go(1, 1, 0, s) : go(0, 0, 0, s);
    case 1:  // Set the level.
      return go(2, l, 0, s);
    case 2:  // Set the victim.
      return go(3, l, 0, put(42 + 3 * l, 3, i, s));
    default:  // Scan the others.
      if (k == n || field(42 + 3 * l, 3) != i) return l + 1 == n ? go(0, l, 0, s) : go(1, l + 1, 0, s);
      return k == i || level(k) < l ? go(3, l, k + 1, s) : s;
  }
}
