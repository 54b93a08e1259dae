// The kinds of spark that this node has stopped lending, since that did not pay. The loop's; not thread-safe.
//
// Note [Rests]
// When the ledger is overdrawn, each node stops lending the codes that it has lent since the last rest. It
// still lends other codes, and lists that hold far more work than those did, so a new phase spreads at once.
// A rest's end is fixed when it begins. A spark whose input is large and elsewhere still goes there.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "sched/local/grains.h"

namespace lazuli::sched {

class Rests {
 public:
  explicit Rests(const Grains& grains) : grains_(grains) {}

  // A list counts as no shorter than the last of its code that was seen whole.
  void on_list(uint32_t code, size_t length) { kinds_[code].last_length = length; }
  // From a list of so many.
  void on_lent(uint32_t code, size_t length) {
    Kind& kind = kinds_[code];
    kind.longest_lent = std::max({kind.longest_lent, kind.last_length, length});
  }
  void begin(Time until) {
    until_ = std::max(until_, until);
    for (auto& [code, kind] : kinds_) {
      if (kind.longest_lent > 0)
        kind = {
            .last_length = kind.last_length, .until = until, .failed_work = work_in(code, kind.longest_lent)};
    }
  }

  [[nodiscard]] bool keeps(uint32_t code, size_t length, Time now) const {
    const auto found = now < until_ ? kinds_.find(code) : kinds_.end();
    if (found == kinds_.end() || now >= found->second.until) return false;
    const Duration failed_work = found->second.failed_work;
    return failed_work == Duration{} ||
           work_in(code, std::max(length, found->second.last_length)) < kFarMore * failed_work;
  }
  // When the last ends.
  [[nodiscard]] Time until() const { return until_; }

 private:
  static constexpr int kFarMore = 4;

  struct Kind {
    size_t longest_lent = 0;  // Since its last rest began.
    size_t last_length = 0;
    Time until;
    Duration failed_work{};
  };

  [[nodiscard]] Duration work_in(uint32_t code, size_t length) const {
    return grains_.mean_at_any_depth(code).value_or(Duration{}) * static_cast<int64_t>(length);
  }

  const Grains& grains_;
  absl::flat_hash_map<uint32_t, Kind> kinds_;
  Time until_;
};

}  // namespace lazuli::sched
