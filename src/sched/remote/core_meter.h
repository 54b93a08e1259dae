// Measures how much of the processor time that a job wants on this thread it gets. Not thread-safe.
#pragma once

#include <optional>
#include <utility>

#include "base/time.h"
#include "sched/clock.h"

namespace lazuli::sched {

struct CoreUse {
  Duration wanted{};
  Duration had{};
};

class CoreMeter {
 public:
  explicit CoreMeter(const Clock& clock) : clock_(clock), last_processor_time_(clock.processor_time()) {}

  // `busy` is all the time for which the job has wanted a core here. Gives the use since the last sample,
  // once that is long enough.
  std::optional<CoreUse> sample(Duration busy) {
    if (busy - last_busy_ < kLeastSample) return std::nullopt;
    const Duration processor_time = clock_.processor_time();
    return CoreUse{busy - std::exchange(last_busy_, busy),
                   processor_time - std::exchange(last_processor_time_, processor_time)};
  }

 private:
  static constexpr Duration kLeastSample = 10ms;

  const Clock& clock_;
  Duration last_busy_{};
  Duration last_processor_time_;
};

}  // namespace lazuli::sched
