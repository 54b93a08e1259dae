#include "worker/pauses.h"

#include <algorithm>
#include "policy/threads.h"

namespace lazuli::worker {

void Pauses::begin(Time& now) {
  if (stop_) return;
  if (heap_.evaluators() == 1) return void(stop_.emplace(heap_));
  const heap::Heap::Access access(heap_);
  began_at_ = clock_.read(now);
  collected_before_ = heap_.statistics().collection_time;
  stop_.emplace(heap_);
  now = clock_.read(now);
  if (policy::kSpacedPauses)
    cost_ += (std::clamp(length(now), policy::kLeastPauseCost, policy::kMostPauseCost) - cost_) /
             policy::kPauseSmoothing;
  ++count_;
}

void Pauses::end(Time now) {
  if (stop_ && heap_.evaluators() > 1) {
    ended_at_ = clock_.read(now);
    total_.store(total() + length(ended_at_), std::memory_order_relaxed);
  }
  stop_.reset();
}

Duration Pauses::length(Time now) const {
  return std::max(now - began_at_ - (heap_.statistics().collection_time - collected_before_), Duration{});
}

}  // namespace lazuli::worker
