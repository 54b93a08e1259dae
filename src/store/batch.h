// Note [Batches]
// To start a job and save it costs the replicas several round trips and synced writes. So a node runs a
// sweep's short rows in a *batch*, which has a *lane* for each row that it runs at once. The replica that has
// ordered it is its *dealer*. It deals rows from memory whenever the node asks, and the node keeps a reserve
// that lasts it about one *period*. It saves its outcomes in one write a period. The period grows with the
// cluster, so a replica gets about as many requests a second from 600 nodes as from 125.
//
//              dealt             a lane is free            it ends             the period ends
//     free ------------> reserve --------------> running -----------> unsaved -----------------> saved
//       ^                   |                       | it outlasts the patience, or the batch is closed
//       +-------------------+                       +-------------------------------------------> a job
//        it has waited too long, or the batch is closed
//
// Deals shrink as the free rows run out, and a row that waits behind a slow one goes back to be dealt again.
// So all nodes finish together. A lane that gets no row is given up, and a batch without lanes is over.
//
// A batch has no record, and its rows have no leases, so nothing is owed for them. It reports its rows to
// every replica, which then starts none of them. If it falls silent they are simply free again. A wrong guess
// there only runs a row twice.
//
// A row becomes an ordinary job by beginning to report: see Dispatcher::on_report. So to close a batch
// destroys nothing, and that is how its rows come to be held or cancelled. Such a row's attempt is lower than
// any that a replica orders for a row, so a root that was ordered always replaces it.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/time.h"
#include "store/job.pb.h"
#include "store/limits.h"

namespace lazuli::store {

inline constexpr size_t kMostRowsInDeal = 1024;
inline constexpr uint64_t kLastAttemptInBatch = kReplicas;

// Like any attempt, it names the replica.
inline uint64_t attempt_in_batch(size_t dealer) { return dealer == 0 ? kReplicas : dealer; }

inline Duration batch_period(size_t nodes) {
  return std::clamp<Duration>(8ms * static_cast<int64_t>(nodes), 1s, 5s);
}

// Rows that outlast it become jobs, at about fifty a second at most. The loss of a node loses no more of
// a row's work than this.
inline Duration batch_patience(size_t threads) {
  return std::clamp<Duration>(20ms * static_cast<int64_t>(threads), 2s, 3min);
}

// A million rows would otherwise keep a gigabyte of counters. The queue and `usage` read those that stay.
inline void slim(Stats& stats) {
  stats.clear_profile();
  stats.clear_notes();
  for (const auto& [name, value] : std::exchange(*stats.mutable_more(), {})) {
    if (name == "processor_seconds" || name == "max_node_live_bytes") (*stats.mutable_more())[name] = value;
  }
}

}  // namespace lazuli::store
