// Where threads wait for a condition: they spin briefly, and then sleep, so that they leave their cores to
// whoever they wait for. Thread-safe.
#pragma once

#include <immintrin.h>

#include <atomic>
#include <cstdint>

#include "base/time.h"

namespace lazuli::heap {

inline constexpr size_t kCacheLineBytes = 128;  // Processors fetch lines in pairs.

class alignas(kCacheLineBytes) Signal {
 public:
  // The condition reads only sequentially consistent atomics.
  template <typename Condition>
  void await(Condition holds) {
    constexpr int kSpinsPerReading = 16;
    if (holds()) return;
    for (const Time until = now() + kSpin; now() < until;) {
      for (int spin = 0; spin < kSpinsPerReading; ++spin) {
        _mm_pause();
        if (holds()) return;
      }
    }
    ++sleepers_;
    for (uint32_t seen = count_; !holds(); seen = count_) sleep(seen);
    --sleepers_;
  }

  // After a change that may make a condition hold.
  void notify(int most = INT32_MAX) {
    if (sleepers_ > 0) wake(most);
  }

 private:
  static constexpr Duration kSpin = 100us;

  void sleep(uint32_t seen);
  void wake(int most);

  std::atomic<uint32_t> count_ = 0;
  std::atomic<uint32_t> sleepers_ = 0;
};

}  // namespace lazuli::heap
