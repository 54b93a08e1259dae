// Notices that a job's root gets far less of its processors than the job's other nodes get of theirs. A
// straggler's sparks are taken back, but `main` can leave only through a snapshot.
#pragma once

#include <optional>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

inline Hint kSlowRoot{"slow_root"};

class SlowRoot {
 public:
  // In seconds, since the run began.
  struct Use {
    double wanted = 0;
    double had = 0;

    Use operator-(const Use& other) const { return {wanted - other.wanted, had - other.had}; }
  };

  // Returns the time that the root has lost since it became far slower than the others, if it has.
  Duration note(Use root, Use others, Time now);
  // How often the other nodes should by now have tried out their processors, for want of work to judge them
  // by.
  [[nodiscard]] uint32_t probes() const { return probes_; }
  static constexpr Duration kProbeLength = 250ms;

 private:
  struct Reading {
    Use root;
    Use others;
    Time time;
  };

  std::optional<Reading> last_;
  Reading healthy_;  // The last at which the root was.
  uint32_t probes_ = 0;
  Time probed_at_;
};

}  // namespace lazuli::policy
