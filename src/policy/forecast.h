// How long the rest of a batch of sparks will take. It says nothing unless they have been ending at a steady
// rate, and for long enough to tell: most searches have a few that outlast all the others.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"

namespace lazuli::policy {

class Forecast {
 public:
  void note(uint64_t made, uint64_t done, Time now);
  [[nodiscard]] std::optional<Duration> time_left(Time now) const;

 private:
  uint64_t made_ = 0;
  uint64_t step_ = 0;          // How many hundredths are done.
  std::vector<Time> reached_;  // For each step since the last spark was made.
};

}  // namespace lazuli::policy
