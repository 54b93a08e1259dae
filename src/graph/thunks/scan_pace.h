// When to look again for copies that have been evaluated. Looking takes a small share of the time, and less
// while it finds nothing.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace lazuli::graph {

class ScanPace {
 public:
  // `runs` is Machine::runs().
  [[nodiscard]] Time due(uint64_t runs) const { return runs == runs_ ? kNever : next_; }
  void on_scan(Time now, uint64_t runs, size_t objects, bool has_found) {
    runs_ = runs;
    backoff_ = has_found ? 1 : std::min(2 * backoff_, kMostBackoff);
    next_ = now + backoff_ * std::max<Duration>(kLeastRest, objects * kRestPerObject);
  }
  // Something other than a run has given a copy its value.
  void on_change() { runs_.reset(); }

 private:
  static constexpr Duration kRestPerObject = 40ns;  // A guess at the cost keeps a simulation repeatable.
  static constexpr Duration kLeastRest = 1ms;
  static constexpr int kMostBackoff = 8;

  Time next_{};
  std::optional<uint64_t> runs_;
  int backoff_ = 1;
};

}  // namespace lazuli::graph
