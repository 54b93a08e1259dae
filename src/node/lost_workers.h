// Decides when a run should make way for another, because workers of other nodes have died. Those nodes
// cannot join the same run again, but they join the next. For the root. Not thread-safe.
//
// It waits until going without them has cost more than a new run would, so a job that is nearly done just
// ends. If snapshots fail, a new run also costs all the work that is in none.
#pragma once

#include <cstdint>

#include "store/job.pb.h"

namespace lazuli::node {

class LostWorkers {
 public:
  LostWorkers(uint64_t rollbacks, uint64_t earlier_starts)
      : rollbacks_(rollbacks), earlier_starts_(static_cast<double>(earlier_starts)) {}

  enum class NewRun : uint8_t { kNotYet, kAfterSnapshot, kEvenWithout };

  // Takes the run's counters so far.
  NewRun note(const store::Stats& all, size_t nodes);

 private:
  uint64_t rollbacks_;
  double earlier_starts_;
  double evaluated_seconds_ = 0;
  double lost_seconds_ = 0;     // How much further the run would be with them.
  double unsaved_seconds_ = 0;  // Likewise, how far it has come since its last snapshot.
  double snapshots_ = 0;
};

}  // namespace lazuli::node
