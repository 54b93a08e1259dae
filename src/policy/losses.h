// What a job does about losing nodes: how often it expects that, and whether it repairs or goes back.
//
// Note [Stakes]
// A repair runs a lost spark again, with all that had finished below it on any node. Nobody knows beforehand
// how much that is, but it is at most the work that the job has done since the spark began. That time is the
// node's *stake*. The stake of a node that keeps values for others is all of the job's work, since each value
// may be made from others that have long been dropped. The price of going back is known: it is the time since
// the last snapshot, and a restore. A job goes back if that is well below the stake. So either way a death
// costs at most a few times that price.
//
// Lost values are made again by the few nodes that have their recipes, and may need others that are lost. So
// such a repair can take far longer than the work first did, and snapshots are doubtful meanwhile. A job does
// not risk that to save a few seconds, and it gives up a repair that is still finding losses once it has
// lasted for the price. But it keeps one that leaves its nodes about as busy as they were, since that can
// cost little more than the work first did.
//
// A job whose data is mostly memo entries is the exception. Every node has those, so they make a repair
// cheap, and a restore dear. If only its root makes sparks, its stake is the longest of them.
#pragma once

#include <cstdint>
#include <optional>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

inline constexpr Duration kUnboundedStake = 1'000'000'000s;

// Off, the loss of any node but the root is repaired. Forced on, a job goes back whenever it can.
inline Switch kGoingBack{"going_back", true};

// Over all runs of a job. Nodes that go together are one loss, and one that hands its work over is none.
struct LossRecord {
  double losses = 0;
  Duration watched{};        // The time in which they came.
  uint32_t futile_runs = 0;  // In a row: they were lost before they had saved anything.
  Duration futile_time{};    // For how long the last of those evaluated.

  // Old losses fade, so that the rate follows a change.
  [[nodiscard]] LossRecord after(Duration time, double more_losses) const;
  // Nothing while there has been none.
  [[nodiscard]] std::optional<Duration> time_between_losses() const;
};

// `price` is what going back would cost. It counts for more after each futile run, so that a job whose nodes
// go faster than it can save gets on by repairs.
bool should_go_back(Duration stake, Duration price, uint32_t futile_runs);
// From what a node has reported, which is unbounded if it keeps values for others, and the job's `work`.
Duration stake_of(Duration reported, Duration work);
// The seconds for which a run's threads have worked, in so much time.
struct Effort {
  double work_seconds = 0;
  Duration time{};
};
// From the run's effort up to a loss, and since.
bool is_held_up_by_repair(Effort before, Effort since);
bool lives_in_memo_tables(uint64_t memo_bytes, uint64_t heap_bytes);
// As should_go_back(), if a repair is known to need all of the job's `work` again.
bool should_go_back_from_dead_end(Duration work, Duration price);

}  // namespace lazuli::policy
