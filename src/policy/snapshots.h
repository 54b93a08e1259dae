// When to take a snapshot, which to go back to, and where its parts go.
//
// Note [Troubles]
// A snapshot may hold the cause of a failure: a value that nobody can make again, or more than fits. So a job
// counts its *troubles*, which are the crashes of its roots and the runs that have failed with nothing else
// to blame, and each snapshot has the count from when its line was last thought sound. One trouble more is
// excused, after two only the older snapshot is, and after three the job starts from `main`. A run that
// begins after a trouble is on probation: its snapshots have used up their excuse, and leave the other
// snapshot alone. A snapshot that cannot be loaded is no trouble, and says nothing against any other.
//
// Note [Doubts]
// A snapshot is *closed* if each value that its tasks can reach is in some part. While nothing fails, every
// one is: a part has all that other nodes hold there, and every result that is not acknowledged. After a
// death or a broken link it may not be, so the root checks that before each commit. Only a closed one is
// *sound*: a recipe is no substitute for a value, since the repair may not fit in memory. Any other is
// committed too, since mostly what it lacks is not needed or can be repaired, but as *doubtful*. The next one
// takes its place, so that the last sound one stays. So it is with one that is on the nodes' disks because
// their shared folder fails.
//
// The check cannot tell what only a garbage cycle between nodes refers to, and a steady heap may never make a
// census due. So the root begins one after every few snapshots in a row that are not closed.
//
// Note [Hindrances]
// A snapshot is passed over at once only for *damage*, which is evidence that no node will ever load it. Want
// of room, a keeper that is away, a folder that cannot be read and a host that fails say nothing against it.
// Such a run gives the job back after a while, until the job has waited for as long as starting again would
// take. Its *lessons* go to the next root: which snapshots to pass over, and which hosts to do without.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "policy/annexes.h"
#include "policy/losses.h"

namespace lazuli::policy {

// What a run that ended in <<loop>> counts for. That is nearly always the program's, and every snapshot leads
// to it.
inline constexpr uint32_t kTroublesOfLoop = 3;
// What a run from a doubtful snapshot counts for, if `main` needs a value that was lost.
inline constexpr uint32_t kTroublesOfLack = 2;
// A census costs a few major collections, and a snapshot about one. See Note [Doubts].
inline constexpr uint64_t kDoubtsPerCensus = 4;

struct SnapshotCost {
  Duration evaluators{};  // What the slowest node's evaluators lost.
  Duration elapsed{};     // From the cut to the commit.
  size_t replica_bytes = 0;
  uint64_t heap_bytes = 0;        // Of the fullest node, at the cut.
  size_t threads = 1;             // Of a node.
  bool is_first = false;          // Of its run.
  std::optional<Duration> spent;  // By all of the run's so far.
};

// From one cut to the next, or from the run's start to its first. `age` is the run's, and `heap_bytes` what
// its fullest node has now.
Duration snapshot_interval(Duration age, const SnapshotCost& last, uint64_t heap_bytes = 0,
                           const LossRecord& losses = {});
// Whatever they cost. `asked` is the job's own limit, or 0.
Duration longest_snapshot_interval(Duration asked, const SnapshotCost& last);
// For how long a cut that is due after this interval waits for a table's exchange to end.
Duration patience_for_lull(Duration interval);
// How long before an expected loss a cut must begin, so as to be committed by then. Without it the loss would
// throw the `unsaved` time away.
Duration lead_before_loss(const SnapshotCost& last, uint64_t heap_bytes, Duration unsaved = {});
// From the end of one run until the next evaluates, if it goes back to a snapshot with such a largest part.
Duration restore_time(uint64_t heap_bytes, size_t threads);

struct MemoEntries {
  size_t own_bytes = 0;    // That this node would save.
  size_t group_bytes = 0;  // That all would, and that each would then file after a restore.
  size_t limit_bytes = 0;
  size_t threads = 1;
  Duration age{};  // Of the run.
  bool is_restored = false;
};
// The part of them that is worth saving. See Note [Saved memo entries].
double share_of_memo_entries(const MemoEntries& entries);
// What a restored run loses until its nodes have those entries again.
Duration time_to_refill_memo(uint64_t group_bytes);

// For how long a job that is to stop should wait for a last snapshot. `work` is all of its time so far, and
// `unsaved` is the part of that which is in no snapshot. The rate is that of a link which a part must cross,
// or 0.
Duration parting_patience(Duration work, Duration unsaved, const SnapshotCost& last, uint64_t heap_bytes,
                          double link_bytes_per_second = 0);
// The time that a slow root must have lost before it hands its job over.
Duration price_of_moving(uint64_t rollbacks, const SnapshotCost& last, uint64_t heap_bytes);

// `is_newest` of the job's snapshots, or else it is the older.
bool may_restore(uint32_t troubles, uint32_t troubles_of_snapshot, bool is_newest);
// In snapshots.
uint64_t probation_length(uint32_t troubles);

// Before a hindrance counts as damage, given the time that went into the snapshot.
Duration patience_with_hindrances(Duration work);
// The same, if all that kept one of its parts are away. They may well have gone for good.
Duration patience_with_keepers(Duration work);
// The same, if a host has failed. Others are tried even after the longest wait for something else.
Duration patience_with_hosts(Duration work);
// The length of a hindered run, given that of those before it.
Duration hindered_run_length(Duration so_far);

// A host may load more than its limit, since it deposits the excess on other nodes before any task runs.
// Parts that come to more are spilled as they load.
constexpr uint64_t most_loaded_bytes(uint64_t limit_bytes) { return limit_bytes + limit_bytes / 8 * 5; }

struct Placement {
  std::vector<size_t> hosts;  // The node of each part. The first is the root's, and goes to node 0.
  std::vector<Annex> annexes;
  bool fits = true;
  // Unless it is 0, the nodes will be so full that each must take deposits up to this part of its limit.
  double crowded_share = 0;
  Duration wait{};            // For more nodes to join, after the last one has.
  uint64_t excess_bytes = 0;  // What the fullest host loads beyond the largest part.
};
// A lost node may be replaced at once. A restore waits for that for as long as one of the excess would take.
Duration wait_for_successors(uint64_t excess_bytes, size_t threads);
// Other things being equal, a part goes to its node in `homes`, if that is one. Nodes can spill what none has
// room for, up to their `disk_bytes`, if those are given. It waits for no more nodes once they have the
// memory of those that wrote the parts, if that is given.
Placement place_parts(std::span<const uint64_t> part_bytes, std::span<const uint64_t> node_bytes,
                      std::span<const size_t> homes = {}, std::span<const uint64_t> disk_bytes = {},
                      uint64_t writers_bytes = 0);

struct Partnership {
  size_t wanted = 0;               // Copies, beside the writer's.
  std::vector<size_t> candidates;  // Nodes, the best first.
};
// `machines` has that of each node, in order.
Partnership choose_partners(std::span<const uint32_t> machines, size_t writer);

}  // namespace lazuli::policy
