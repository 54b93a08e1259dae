// Decides when a run should make way for another, because workers of other nodes have died. Those nodes
// cannot join the same run again, but they join the next. For the root. Not thread-safe.
//
// It waits until going without them has cost more than a new run would, so a job that is nearly done just
// ends.
#pragma once

#include <cstdint>

#include "store/job.pb.h"

namespace lazuli::node {

class LostWorkers {
 public:
  explicit LostWorkers(uint64_t rollbacks) : rollbacks_(rollbacks) {}

  // Takes the run's counters so far. Returns whether a new run is due.
  bool note(const store::Stats& all, size_t nodes);

 private:
  uint64_t rollbacks_;
  double evaluated_seconds_ = 0;
  double lost_seconds_ = 0;  // How much further the run would be with them.
};

}  // namespace lazuli::node
