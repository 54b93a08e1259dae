// How soon a job starts again, and when it is given up.
//
// A job is given up only on evidence against it. A root that is killed, drained, cut off or crowded out is
// none, however often that happens. But every restart is counted, and a job whose roots keep ending young is
// slowed.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "store/records.pb.h"

namespace lazuli::store {

// Of nodes that were running its `main`: see node/crash_record.h.
inline constexpr size_t kMaxCrashes = 10;
// A node may tell of its end only once it is back. A start that could be one too many waits so long for that.
inline constexpr Duration kLongestWaitForEvidence = 8s;
// In a row, and each for a reason that its root gave. Each is tried where the fewest have failed.
inline constexpr uint32_t kMaxFailedStarts = 16;
inline constexpr Duration kYoungRoot = 60s;
inline constexpr Duration kLeastRestartInterval = 250ms;

// From the start of this lease's root to that of the next.
inline Duration restart_interval(const Lease& lease) {
  constexpr uint32_t kFreeRestarts = 10;
  constexpr uint32_t kMostDoublings = 5;
  if (lease.quick_restarts() < kFreeRestarts) return {};
  return kLeastRestartInterval * (1 << std::min(lease.quick_restarts() - kFreeRestarts, kMostDoublings));
}

}  // namespace lazuli::store
