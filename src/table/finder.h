// Searches among hashes, which use their even spread to touch few lines of the cache.
#pragma once

#include <algorithm>
#include <array>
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

// Finds a batch of hashes in sorted ones. Each gets a guess, which is then corrected by what lies there. The
// steps go over the whole batch and take no branch, so their misses of the cache overlap.
class Finder {
 public:
  static constexpr size_t kBatch = 256;

  explicit Finder(std::span<const Word> hashes) : hashes_(hashes), density_(density_of(hashes)) {}

  // For each item, the first hash that is no less. Theirs must lie between the first and the last.
  template <typename Item>
  std::span<const ptrdiff_t> find(std::span<const Item> batch) {
    const std::span places = std::span(places_).first(batch.size());
    const Word* const all = hashes_.data();
    const ptrdiff_t most = std::ssize(hashes_) - 1 - kReach;
    if (most < kReach) {
      for (size_t i = 0; i < batch.size(); ++i) places[i] = find_alone(batch[i].hash);
      return places;
    }
    const double per_two = 2 * density_;
    const auto better = [=](ptrdiff_t place, Word hash) {
      const auto twos = static_cast<int64_t>(hash / 2 - all[place] / 2);
      return std::clamp(place + static_cast<ptrdiff_t>(static_cast<double>(twos) * per_two), kReach, most);
    };
    const Word middle = batch[batch.size() / 2].hash;
    const ptrdiff_t anchor = better(better(kReach, middle), middle);
    for (size_t i = 0; i < batch.size(); ++i) {
      places[i] = better(anchor, batch[i].hash);
      __builtin_prefetch(all + places[i]);
    }
    for (int pass = 0; pass < kCorrections; ++pass)
      for (size_t i = 0; i < batch.size(); ++i) places[i] = better(places[i], batch[i].hash);
    for (size_t i = 0; i < batch.size(); ++i) places[i] = find_near(places[i], batch[i].hash);
    return places;
  }

 private:
  static constexpr int kCorrections = 2;
  static constexpr ptrdiff_t kReach = 8;

  [[nodiscard]] ptrdiff_t find_near(ptrdiff_t place, Word hash) const {
    const Word* low = &hashes_[place - kReach];
    if (low[0] >= hash || low[2 * kReach] < hash) [[unlikely]]
      return find_alone(hash);
    for (const ptrdiff_t step : {kReach / 2, kReach / 8})
      low += step *
             ((low[step] < hash ? 1 : 0) + (low[2 * step] < hash ? 1 : 0) + (low[3 * step] < hash ? 1 : 0));
    return low + 1 - hashes_.data();
  }
  [[nodiscard]] ptrdiff_t find_alone(Word hash) const {
    return std::ranges::lower_bound(hashes_, hash) - hashes_.begin();
  }

  std::span<const Word> hashes_;
  double density_;
  std::array<ptrdiff_t, kBatch> places_{};
};

}  // namespace lazuli::table
