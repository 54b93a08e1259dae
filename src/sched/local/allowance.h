// Bounds what a node's evaluators spend on parallelism that does not pay. Thread-safe.
//
// Note [Allowance]
// Three things slow down the evaluator that does the useful work: ending its run early so that others see its
// sparks, waking a spark that was started only to block, and sharing sparks that are shorter than a cache
// miss or two. Each is charged here. The charges are paid by the time that the evaluators gain, which is
// their work less the time that passed. So sparks that run side by side are never held up. A chain, or a
// program whose sparks fizzle, loses a few per cent, since the clock alone pays slowly.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/spin_lock.h"
#include "base/time.h"
#include "policy/threads.h"

namespace lazuli::sched {

class Allowance {
 public:
  void charge(Duration cost, Time now) {
    if (!policy::kAllowance) return;
    const std::scoped_lock guard(lock_);
    clear_at_.store(std::max(clear_at(), now) + policy::kAllowanceParts * cost, std::memory_order_relaxed);
  }
  // An evaluator has run for `work`. With little debt this writes nothing.
  void repay(Duration work, Time now) {
    if (clear_at() < now + policy::kAllowanceCredit / 16) return;
    const std::scoped_lock guard(lock_);
    worked_until_ = std::max(worked_until_, now - work - policy::kAllowanceSlack) + work;
    if (worked_until_ <= now) return;
    clear_at_.store(clear_at() - policy::kAllowanceParts * (worked_until_ - now), std::memory_order_relaxed);
    worked_until_ = now;
  }

  // Showing sparks stops first, so that those which have been shown can still start.
  [[nodiscard]] bool may_show_sparks(Time now) const {
    return clear_at() <= now + policy::kAllowanceCredit / 2;
  }
  [[nodiscard]] Time next_start() const { return clear_at() - policy::kAllowanceCredit; }

 private:
  [[nodiscard]] Time clear_at() const { return clear_at_.load(std::memory_order_relaxed); }

  std::atomic<Time> clear_at_{};  // When the clock alone will have paid.
  SpinLock lock_;
  Time worked_until_;  // How far one evaluator would have got with the work so far.
};

}  // namespace lazuli::sched
