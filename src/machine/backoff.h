// Keeps an evaluator off another's heels. It is for one evaluator's thread.
//
// Readers of a lazy structure that is still being made catch up with its maker. They then take its cache
// lines at every step, and all go ten times slower than one alone. So a reader that runs into other
// evaluators' thunks again and again pauses, for longer each time, and the maker gets ahead.
#pragma once

#include <x86intrin.h>

#include <algorithm>
#include <cstdint>

#include "base/spin_lock.h"
#include "code/abi.h"

namespace lazuli::machine {

class Backoff {
 public:
  // After a short wait, which began at that tick. A lowered heap limit ends the pause.
  void after_collision(uint64_t began, const abi::Registers& registers) {
    const bool is_again = began - last_end_ < std::max(kAgainTicks, 2 * pause_ticks_);
    pause_ticks_ = is_again ? std::min(2 * pause_ticks_ + kLeastTicks, kMostTicks) : pause_ticks_ / 4;
    const uint64_t end = __rdtsc() + pause_ticks_;
    while ((last_end_ = __rdtsc()) < end && registers.heap_limit.load(std::memory_order_relaxed) != 0)
      cpu_relax();
  }

 private:
  static constexpr uint64_t kAgainTicks = 4000;
  static constexpr uint64_t kLeastTicks = 250;
  static constexpr uint64_t kMostTicks = 200'000;

  uint64_t pause_ticks_ = 0;
  uint64_t last_end_ = 0;
};

}  // namespace lazuli::machine
