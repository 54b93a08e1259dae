// Searches among hashes, which use their even spread to touch few lines of the cache.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <utility>

#include "table/entries.h"

namespace lazuli::table {

// How many hashes there are for each value between the first and the last, of which neither may be the
// greater.
inline double density_of(std::span<const Word> hashes) {
  return static_cast<double>(hashes.size()) / (static_cast<double>(hashes.back() - hashes.front()) + 1);
}

// The first hash after `low` that is no less than `hash`, if the one at `low` is less and the last is not. It
// guesses the place, and gallops from there.
inline size_t leap(std::span<const Word> hashes, double density, size_t low, Word hash) {
  constexpr size_t kFirstStep = 8;
  const size_t least = low;
  const size_t most = hashes.size() - 1;
  const double guess =
      std::min(static_cast<double>(hash - hashes[low]) * density, static_cast<double>(most - low));
  size_t high = low += static_cast<size_t>(guess);
  for (size_t step = kFirstStep; hashes[low] >= hash; step *= 2)
    high = std::exchange(low, low - std::min(step, low - least));
  for (size_t step = kFirstStep; hashes[high] < hash; step *= 2)
    low = std::exchange(high, std::min(high + step, most));
  while (high - low > 1) (hashes[(low + high) / 2] < hash ? low : high) = (low + high) / 2;
  return high;
}

inline constexpr size_t kStride = 12;

inline void prefetch_stride(const Word* from) {
  __builtin_prefetch(from);
  __builtin_prefetch(from + kStride - 1);
}

// The first hash from `at` on that is no less than `hash`. There must be one, and it should be near.
[[gnu::always_inline]] inline size_t stride(std::span<const Word> hashes, size_t at, Word hash) {
  const Word* const all = hashes.data();
  while (at + kStride < hashes.size() && all[at + kStride - 1] < hash) at += kStride;
  size_t less = 0;
  if (at + kStride < hashes.size()) [[likely]] {
#pragma GCC unroll 12
    for (size_t i = 0; i + 1 < kStride; ++i) less += all[at + i] < hash ? 1 : 0;
  } else {
    while (all[at + less] < hash) ++less;
  }
  return at + less;
}

// Finds rising hashes in sorted ones.
class Finder {
 public:
  Finder(std::span<const Word> hashes, size_t searches)
      : hashes_(hashes), is_sparse_(hashes.size() > kSparseGap * searches), density_(density_of(hashes)) {}

  // The first that is no less. There must be one.
  [[gnu::always_inline]] size_t find(Word hash) {
    if (!is_sparse_) return at_ = stride(hashes_, at_, hash);
    return at_ = hashes_[at_] < hash ? leap(hashes_, density_, at_, hash) : at_;
  }

 private:
  static constexpr size_t kSparseGap = 128;

  std::span<const Word> hashes_;
  bool is_sparse_;
  double density_;
  size_t at_ = 0;
};

}  // namespace lazuli::table
