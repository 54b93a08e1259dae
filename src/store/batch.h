// Note [Batches]
// To start a job and save it costs the replicas several round trips and synced writes. So the order for a
// short row, the carrier, names further rows, its followers. The node runs these one after another, and saves
// all their outcomes in one write. To the replicas, that is one job which runs until the batch has been
// saved.
//
// A follower has no lease and makes no reports, so nothing is owed for it. If its batch ends without its
// outcome, for whatever reason, it is simply free again. A batch ends early once it has lasted too long, or
// its row has been stopped or given back. A follower that is still running then begins to report, and so
// becomes an ordinary job: see Dispatcher::on_report. Its attempt is lower than any that a replica orders
// for a row, so a root that was ordered always replaces it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/time.h"
#include "store/job.pb.h"
#include "store/limits.h"

namespace lazuli::store {

inline constexpr Duration kUsualBatch = 1s;
inline constexpr Duration kLongestBatch = 2 * kUsualBatch;
inline constexpr size_t kMostFollowers = 255;
inline constexpr uint64_t kLastAttemptOfFollower = kReplicas;

// It names the same replica as the carrier's.
inline uint64_t attempt_of_follower(uint64_t carriers) { return (carriers - 1) % kReplicas + 1; }

// A million rows would otherwise keep a gigabyte of counters. The queue and `usage` read those that stay.
inline void slim(Stats& stats) {
  stats.clear_profile();
  stats.clear_notes();
  for (const auto& [name, value] : std::exchange(*stats.mutable_more(), {})) {
    if (name == "processor_seconds" || name == "max_node_live_bytes") (*stats.mutable_more())[name] = value;
  }
}

}  // namespace lazuli::store
