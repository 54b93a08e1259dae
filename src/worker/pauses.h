// The loop stops a job's evaluators for its protocol logic, and all of them pay for each pause. So it
// measures what a stop costs, and spaces out those that can wait. With one evaluator, a stop is free.
//
// It is the loop's, except that any evaluator may call total().
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "base/time.h"
#include "heap/heap.h"
#include "sched/clock.h"

namespace lazuli::worker {

class Pauses {
 public:
  // Stops take at most one part in so many of the time.
  enum class Haste : uint16_t { kPrompt = 10, kSoon = 50, kRoutine = 400 };

  Pauses(heap::Heap& heap, const sched::Clock& clock) : heap_(heap), clock_(clock) {}

  // These two do nothing the second time. This one advances `now`.
  void begin(Time& now);
  void end(Time now);

  [[nodiscard]] bool is_under_way() const { return stop_.has_value(); }
  [[nodiscard]] Time earliest(Haste haste) const { return ended_at_ + cost_ * static_cast<int64_t>(haste); }
  [[nodiscard]] Time ended_at() const { return ended_at_; }
  [[nodiscard]] uint64_t count() const { return count_; }
  // For how long other evaluators have been kept waiting, collections apart.
  [[nodiscard]] Duration total() const { return total_.load(std::memory_order_relaxed); }

 private:
  // Without the collections in it.
  [[nodiscard]] Duration length(Time now) const;

  heap::Heap& heap_;
  const sched::Clock& clock_;
  std::optional<heap::Heap::Exclusive> stop_;
  Time began_at_;
  Duration collected_before_{};
  Time ended_at_;
  Duration cost_{};
  uint64_t count_ = 0;
  std::atomic<Duration> total_{};
};

}  // namespace lazuli::worker
