// The time of day, in milliseconds since 1970. One thread.
//
// Note [Clocks]
// Any one machine's clock may be wrong, or be set while it runs. So one clock's reading is only shown to
// people. Whatever is deleted for its age is stamped with the latest of a majority's clocks, and is judged by
// the earliest of a majority's: one wrong clock can then only make it stay longer. For a job, the client's
// clock counts too, both times, so the same holds for any two. Time limits count durations, which no clock's
// setting affects. A job's place in the queue comes from the middle one of the replicas' clocks.
//
// Jobs of release 0.2.0 or before have only one clock's stamp. Their ages count from the epoch, which is
// stamped as a job is, by the first `prune` that finds none.
#pragma once

#include <algorithm>
#include <functional>

#include "store/records/quorum.h"

namespace lazuli::store {

struct WallClock {
  const Executor& executor;
  std::function<Duration()> offset;  // Added to a Time, gives the time since 1970.

  [[nodiscard]] uint64_t unix_ms() const { return (executor.now().time_since_epoch() + offset()) / 1ms; }
};

inline uint64_t earliest_clock(const View& view) {
  return std::ranges::min(view.answers, {}, &Standing::unix_ms).unix_ms();
}

inline uint64_t latest_clock(const View& view) {
  return std::ranges::max(view.answers, {}, &Standing::unix_ms).unix_ms();
}

}  // namespace lazuli::store
