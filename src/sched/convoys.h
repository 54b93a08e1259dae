// Notices kinds of spark that only queue up behind one another. Thread-safe; its answers may be a little
// stale.
//
// The consumers of an exchange are sparked before their producers have run. Each that starts catches up with
// the others, blocks on the same thunk, and can no longer go to another node. So once as many tasks of one
// code as there are evaluators have blocked on one thunk, the other sparks of that code wait, and are lent
// last. That lasts until such a task ends, or for a few times as long as the convoy has stood, since the next
// may not need that thunk at all.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <utility>

#include "base/spin_lock.h"
#include "base/time.h"
#include "code/object.h"

namespace lazuli::sched {

class Convoys {
 public:
  explicit Convoys(size_t evaluators) : least_tasks_(std::max<size_t>(evaluators, 2)) {}

  // A spark's task, which has made no sparks, has blocked on a blackhole.
  void on_blocked(uint32_t code, Value awaited, Time now) {
    Kind& kind = kinds_[slot_of(code)];
    const std::scoped_lock guard(kind.lock);
    if (kind.code.exchange(code) != code) kind.until = Time{};
    kind.tasks = std::exchange(kind.awaited, awaited.bits) == awaited.bits ? kind.tasks + 1 : 1;
    if (kind.tasks < least_tasks_) return;
    if (kind.until.load() == Time{}) kind.since = now;
    kind.until = now + std::clamp(kGrowth * (now - kind.since), kLeastHold, kLongestHold);
    if (last_until_.load() < kind.until.load()) last_until_ = kind.until.load();
  }
  // Returns whether that ends a hold.
  bool on_ended(uint32_t code, Time now) {
    Kind& kind = kinds_[slot_of(code)];
    if (kind.until.load(std::memory_order_relaxed) == Time{} || kind.code != code) return false;
    return now < kind.until.exchange(Time{});
  }

  [[nodiscard]] bool holds(uint32_t code, Time now) const {
    const Kind& kind = kinds_[slot_of(code)];
    return now < kind.until.load(std::memory_order_relaxed) && kind.code == code;
  }
  // When the first of the holds ends, or `now` if there is none.
  [[nodiscard]] Time first_release(Time now) const {
    if (last_until_.load(std::memory_order_relaxed) <= now) return now;
    Time first = kNever;
    for (const Kind& kind : kinds_) {
      if (const Time until = kind.until; until > now) first = std::min(first, until);
    }
    return first == kNever ? now : first;
  }

 private:
  static constexpr Duration kLeastHold = 8ms;
  static constexpr Duration kLongestHold = 1s;
  static constexpr int kGrowth = 3;
  static constexpr int kSlotBits = 4;

  struct Kind {
    SpinLock lock;
    std::atomic<uint32_t> code = 0;
    std::atomic<Time> until{};
    Time since;
    uint64_t awaited = 0;  // Never followed.
    size_t tasks = 0;      // That have blocked on it, in a row.
  };

  static size_t slot_of(uint32_t code) { return code * 0x9e3779b97f4a7c15 >> (64 - kSlotBits); }

  size_t least_tasks_;
  std::array<Kind, 1 << kSlotBits> kinds_;
  std::atomic<Time> last_until_{};
};

}  // namespace lazuli::sched
