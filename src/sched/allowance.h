// Bounds what a node's evaluators spend on parallelism that does not pay. Thread-safe.
//
// Note [Allowance]
// Two things slow down the evaluator that is doing the useful work: ending its run early so that others see
// its sparks, and waking a spark that was started only to block. Each is charged here, and the time that
// sparks run pays for them. So sparks that are worth their cost are never held up, and a program that has
// none loses a few per cent at most, since the clock alone pays slowly.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/time.h"

namespace lazuli::sched {

class Allowance {
 public:
  void charge(Time now) {
    Time clear_at = clear_at_.load(std::memory_order_relaxed);
    while (!clear_at_.compare_exchange_weak(clear_at, std::max(clear_at, now) + kCharge,
                                            std::memory_order_relaxed)) {
    }
  }
  // Sparks have run for `work`. Without a debt this writes nothing.
  void repay(Duration work, Time now) {
    Time clear_at = clear_at_.load(std::memory_order_relaxed);
    while (clear_at > now && !clear_at_.compare_exchange_weak(clear_at, clear_at - kWorkCounts * work,
                                                              std::memory_order_relaxed)) {
    }
  }

  // Showing sparks stops first, so that those which have been shown can still start.
  [[nodiscard]] bool may_show_sparks(Time now) const { return next_start() + kCredit * 3 / 4 <= now; }
  [[nodiscard]] Time next_start() const { return clear_at_.load(std::memory_order_relaxed) - kCredit; }

 private:
  static constexpr Duration kCharge = 40us;
  static constexpr int kWorkCounts = 8;  // Times as much as waiting does.
  static constexpr Duration kCredit = 1024 * kCharge;

  std::atomic<Time> clear_at_{};
};

}  // namespace lazuli::sched
