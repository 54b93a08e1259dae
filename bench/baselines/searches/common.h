// One-thread C++ versions of searches in bench/blind and bench/seen: the same tree or states, and the same
// output.
#pragma once
#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <set>
#include <string>
#include <vector>
using I = int64_t;
using U = uint64_t;
struct StdGen {
  U count, step;
  static U fold(int by, U x) { return x ^ x >> by; }
  static U scramble(U x) { return fold(33, fold(33, fold(33, x) * 0xff51afd7ed558ccd) * 0xc4ceb9fe1a85ec53); }
  explicit StdGen(U seed) : count(scramble(seed)) {
    step =
        fold(31, fold(27, fold(30, seed + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9) * 0x94d049bb133111eb) | 1;
    if (std::popcount(fold(1, step)) < 24) step ^= 0xaaaaaaaaaaaaaaaa;
  }
  U next() { return scramble(count += step); }
  I range(I low, I high) {
    if (low == high) return low;
    const U most = high - low, mask = ~U{0} >> std::countl_zero(most | 1);
    for (;;)
      if (U x = next() & mask; x <= most) return low + x;
  }
};
