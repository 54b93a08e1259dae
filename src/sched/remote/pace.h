// How much of the processor time that a job wants on this node it gets, times the processor's speed. Not
// thread-safe.
//
// Note [Stragglers]
// A node that is slow, but answers, is never taken for failed, and its started tasks cannot be stolen. So it
// tells its lenders how slow it is, once it has lost as much time as would go to waste if they began those
// tasks again. A lender that is idle and far faster then takes its sparks back. Where all are slow, nothing
// happens.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "policy/stealing.h"
#include "sched/remote/core_meter.h"

namespace lazuli::sched {

class Pace {
 public:
  // `asleep` is all the time for which this thread has waited for the node's others, as for one that fills a
  // large array. Returns whether there is a new figure.
  bool note(const CoreUse& use, Duration asleep, const Clock& clock) {
    const Duration waited =
        std::min(asleep - std::exchange(asleep_, asleep), std::max(use.wanted - use.had, Duration{}));
    recent_ = {recent_.wanted + use.wanted - waited, recent_.had + use.had};
    if (recent_.wanted < policy::kPaceSample) return false;
    const auto [wanted, had] = std::exchange(recent_, {});
    share_ = std::min(seconds(had) / seconds(wanted), 1.0) * clock.speed();
    lag_ = share_ < policy::kStragglerShare
               ? lag_ + std::chrono::duration_cast<Duration>(wanted * (1 - share_))
               : Duration{};
    return true;
  }

  // Zero until it has been measured.
  [[nodiscard]] double share() const { return share_; }
  // What it has lost since it became far too slow.
  [[nodiscard]] Duration lag() const { return lag_; }

 private:
  CoreUse recent_;
  Duration asleep_{};
  double share_ = 0;
  Duration lag_{};
};

}  // namespace lazuli::sched
