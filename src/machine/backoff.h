// Keeps an evaluator off another's heels. It is for one evaluator's thread.
//
// Readers of a lazy structure that is still being made catch up with its maker. They then take its cache
// lines at every step, and all go ten times slower than one alone. So a reader that runs into other
// evaluators' thunks again and again pauses, for longer each time, and the maker gets ahead.
#pragma once

#include <algorithm>

#include "base/spin_lock.h"
#include "base/time.h"
#include "code/abi.h"

namespace lazuli::machine {

class Backoff {
 public:
  // After a short wait. A lowered heap limit ends the pause.
  void after_collision(Time began, const abi::Registers& registers) {
    const bool is_again = began - last_end_ < std::max(kAgain, 2 * pause_);
    pause_ = is_again ? std::min(2 * pause_ + kLeastPause, kLongestPause) : pause_ / 4;
    const Time end = (last_end_ = now()) + pause_;
    for (; last_end_ < end && registers.heap_limit.load(std::memory_order_relaxed) != 0; last_end_ = now())
      cpu_relax();
  }

 private:
  static constexpr Duration kAgain = 1500ns;
  static constexpr Duration kLeastPause = 100ns;
  static constexpr Duration kLongestPause = 75us;

  Duration pause_{};
  Time last_end_;
};

}  // namespace lazuli::machine
