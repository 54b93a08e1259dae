// Numbers that no other node of a job has, in this run or in one that it goes on from. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/error.h"

namespace lazuli {

class UniqueNumbers {
 public:
  static constexpr int kBits = 62;
  static constexpr int kRangeBits = 19;

  // See Note [Ranges of keys].
  explicit UniqueNumbers(uint64_t range) : range_(range) {}

  // Never 0.
  uint64_t next() {
    const uint64_t count = ++count_;
    LAZULI_CHECK_JOB(range_ >> kRangeBits == 0 && count >> kCountBits == 0);
    return range_ << kCountBits | count;
  }
  [[nodiscard]] bool has_made(uint64_t number) const { return number >> kCountBits == range_; }

 private:
  static constexpr int kCountBits = kBits - kRangeBits;

  const uint64_t range_;
  std::atomic<uint64_t> count_ = 0;
};

}  // namespace lazuli
