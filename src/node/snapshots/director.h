// What only the root does for a run's snapshots: it chooses the one to go back to and where its parts go,
// says when to cut, and commits. Protocol logic, on the loop's thread.
//
//     listing --> placing --> loading --> resting --> cutting --> committing --> resting, or handed over
//        |           |           |--> failed: the snapshot is passed over
//        |           |           '--> hindered --> given back, or failed
//        |           '--> given back, or failed
//        '--> resting, if there is no snapshot to use. A first run begins there.
//
// From resting or cutting, the run may also be *recalled*: it ends because a node is lost, and going back
// costs less than a repair might. director_losses.cc decides that, and what to do for nodes that give notice.
//
// Note [Going back]
// A snapshot counts once a majority of replicas has its record, which names its parts' hashes and is accepted
// only under the root's lease. A new root takes the newest one that it can use, and spreads the parts over
// the nodes as their memory allows. Several may go to one node. It waits 300 ms for more nodes if many are
// missing, as long as a restore of a second part would take if a host would get two, and up to 30 s if the
// parts would only just fit. It does not wait once the nodes have the memory of those that wrote the
// snapshot. Other nodes join in by stealing.
//
// A host may load up to 13/8 of its limit, and then spills the excess before its tasks run. Parts that come
// to more are spilled as they load, up to its own `--node-disk` and three quarters of its limit. Other nodes
// that have disks take the rest, as deposits. With `--node-disk 0`, or a `--memory` of the job's that is
// within the nodes', each part must fit its host's memory, and all must come to at most 7/8 of the nodes'. In
// a run whose parts fill over half of the memory, nodes take deposits up to an eighth of the limit above the
// mean.
//
// - If the parts do not fit, or a folder that had one cannot be read or is not mounted: the job keeps trying,
//   and `status` says why. After as long as it had run, and at least 2 minutes, that counts as damage. No
//   such wait counts against `--time-limit`.
// - If no node that is there has a sound copy of a part, but a disk that had one is away: the same, for a
//   quarter of the time that it had run, and at least 3 s.
// - If a part is missing or damaged in every folder that had it: the job goes back at once to the snapshot
//   before, and then to `main`. Its log says why. A file that both name costs both.
// - If it is in another format, the job now compiles to other code, or the cluster's key has been replaced:
//   the same.
// - If a run from a snapshot ends in `<<loop>>`: the job starts from `main`, since joining the parts could
//   have closed the cycle.
// - If runs from one snapshot keep crashing, running out of memory or losing values: after two such runs the
//   one before is used, and after three `main`. Snapshots that those runs take inherit the blame.
// - If a node dies during a cut: that snapshot is not committed. The next one is without that node.
// - If a death or a broken link has cost the job a value that it still refers to, even one that can be
//   repaired: such snapshots replace only each other, so the last sound one stays, and `status` gives that
//   one's age. The newest is tried once.
// - If a host dies, is cut off or cannot load its part: the restore begins again on other hosts, with no
//   blame. That node may join later, as a new one.
#pragma once

#include <memory>
#include <optional>

#include "base/switch.h"
#include "node/snapshots/departures.h"
#include "node/snapshots/files_in_use.h"
#include "node/snapshots/gathering.h"
#include "policy/slow_root.h"
#include "policy/snapshots.h"
#include "store/chunks.h"

namespace lazuli::node {

// See Note [Lulls].
inline Switch kLulls{"lulls", true};

class Director {
 public:
  // It adds to the spec what is to be restored, before the tree spreads.
  Director(const Context& context, const store::RootOrder& order, wire::Spec& spec, JobTree& tree,
           Gathering& gathering);

  // Returns when to call it again.
  Time step(Time now, bool is_running);
  // Whether the spec is final, so that the worker may start.
  [[nodiscard]] bool has_chosen() const { return state_ > State::kPlacing && !should_end(); }
  [[nodiscard]] bool is_restored() const { return spec_.has_restore(); }
  [[nodiscard]] bool has_source() const { return !source_.parts().empty(); }
  // It has yet to let the run go on, and may never.
  [[nodiscard]] bool is_restoring() const { return state_ < State::kResting || load_obstacle_.has_value(); }
  // Its hosts may still be sending each other what they have loaded. See Note [Saved memo entries].
  [[nodiscard]] bool is_refilling_memo(const store::Stats& all, Time now) const;
  // It has gone back to a doubtful snapshot though there is an older one, and has taken no sound one since.
  [[nodiscard]] bool is_in_doubt() const { return is_in_doubt_; }
  // It was to resume another job, and can use none of its snapshots.
  [[nodiscard]] bool has_lost_inheritance() const { return has_lost_inheritance_; }
  // The output that is in the store already, and how much of that the run will print again.
  [[nodiscard]] uint64_t stored_bytes() const { return store::stream_bytes_of(source_.output()); }
  [[nodiscard]] uint64_t repeated_bytes() const { return stored_bytes() - source_.printed_bytes(); }
  // Whether the other nodes should hear at once of what the tree's cut has become.
  bool take_news() { return std::exchange(has_news_, false); }

  // Whether the worker should be asked for one. See Note [Lulls].
  bool take_wish_for_lull() { return std::exchange(wishes_lull_, false); }
  void on_lull() { has_lull_ = true; }

  void on_counted(const store::Stats& own, const store::Stats& all, Time now);

  // For a job that is about to stop. It is 0 if a last snapshot is not worth waiting for, or has been taken.
  [[nodiscard]] Duration parting_patience(Time now) const;
  void part();

  // The run ends once it has had one more snapshot.
  void hand_over();
  // For that reason, or since its snapshot could not be loaded.
  [[nodiscard]] bool should_end() const { return state_ >= State::kFailed; }
  [[nodiscard]] std::string reason_to_end() const;
  // Those whose loss has ended it.
  [[nodiscard]] std::span<const net::Peer> lost_nodes() const { return lost_nodes_; }
  // It waits for more memory than the run's nodes have.
  [[nodiscard]] bool lacks_room() const { return state_ == State::kPlacing && lacks_room_; }
  // The run has run out of memory. Returns whether that is a hindrance, as it had too few hosts.
  bool excuse_want_of_room(Time now);

  [[nodiscard]] uint64_t commits() const { return commits_; }
  [[nodiscard]] bool has_last_cut_failed() const { return !obstacle_.empty(); }
  [[nodiscard]] bool is_cutting() const { return state_ == State::kCutting; }
  // The time that went into the newest snapshot which this run has committed or gone back to.
  [[nodiscard]] Duration saved_work() const { return saved_work_; }
  // In the last snapshot that was committed.
  [[nodiscard]] uint64_t heap_bytes() const { return heap_bytes_; }
  void describe(store::Stats& stats, store::Progress& progress, Time now) const;

 private:
  enum class State : uint8_t {
    kListing,
    kPlacing,
    kLoading,
    kResting,
    kCutting,
    kCommitting,
    kHindered,
    kFailed,
    kGivenBack,
    kRecalled,
    kHandedOver
  };

  // The store may answer after the run has ended.
  struct Answers {
    std::optional<std::vector<store::SnapshotSlot>> slots;
    std::optional<std::string> refusal;  // Empty if the commit has succeeded.
  };

  Time advance(Time now, bool is_running);
  bool adopt_purpose(const store::Snapshot& snapshot);
  void choose(std::vector<store::SnapshotSlot> slots);
  Time place(Time now);
  [[nodiscard]] policy::Placement place_on(const store::Snapshot& snapshot,
                                           const std::vector<net::Peer>& nodes) const;
  [[nodiscard]] std::vector<net::Peer> present_nodes() const;
  [[nodiscard]] const store::OddNode* oddity_of(const net::Peer& node) const;
  [[nodiscard]] bool is_poor_host(const net::Peer& node) const;
  [[nodiscard]] bool is_slow_host(const net::Peer& node) const;
  Time load(Time now, bool is_running);
  void on_obstacle(wire::Obstacle obstacle);
  void pass_over();
  [[nodiscard]] std::string wait_to_explain(Time now) const;
  [[nodiscard]] bool lacks_keeper() const;
  [[nodiscard]] bool is_patient() const;
  Time endure_hindrance(Time now);
  void announce(uint32_t epoch);
  Time rest(Time now);
  void commit(wire::Gathered gathered, Time now);
  void on_committed(Time now);
  void end_cut(std::string obstacle, Time now);
  [[nodiscard]] Time next_cut(Time now) const;
  [[nodiscard]] Time latest_cut() const;
  [[nodiscard]] Time last_chance() const;
  [[nodiscard]] Time end_of_wait_for_lull() const;

  // These are in director_losses.cc.
  // The counters of its hosts may not yet show their parts.
  [[nodiscard]] bool has_just_begun(Time now) const;
  void hear_departures(Time now);
  void note_counters(const store::Stats& own, const store::Stats& all);
  [[nodiscard]] Duration stake_of(Duration reported, Time now) const;
  void weigh_losses(Time now);
  [[nodiscard]] Duration work_so_far(Time now) const;
  [[nodiscard]] std::optional<Duration> price_of_going_back(Time now) const;
  void leave_out_room_of_leavers(store::Snapshot& snapshot) const;
  [[nodiscard]] bool is_repair_hopeless(Time now);
  void recall(std::string reason);
  [[nodiscard]] bool answer_notices(bool is_committed, Time now);

  [[nodiscard]] uint32_t next_epoch() const { return std::max(tree_.cut().epoch(), kLoadingEpoch) + 1; }

  const Context& context_;
  wire::Spec& spec_;
  JobTree& tree_;
  Gathering& gathering_;
  Hash job_;
  std::string purpose_;
  uint32_t troubles_;
  uint64_t rollbacks_;
  bool is_first_run_;
  bool inherits_manner_;
  bool has_lost_inheritance_ = false;
  std::string unreadable_since_;  // Why it has left out a snapshot that can never be read, if it has.
  State state_ = State::kResting;
  std::shared_ptr<Answers> answers_ = std::make_shared<Answers>();
  bool has_news_ = false;

  store::Snapshot source_;
  uint64_t source_rank_ = 0;
  bool is_in_doubt_ = false;
  store::Lessons lessons_;
  std::vector<store::OddNode> odd_nodes_;
  Duration hindered_;  // In the runs before, and in this one once it is given back.
  std::optional<wire::Obstacle> load_obstacle_;
  Time loading_since_ = kNever;  // On this node.
  Time missing_since_ = kNever;  // A host, though all nodes that are in touch have loaded.
  Time next_report_;             // While it is restoring.
  bool has_few_hosts_ = false;
  bool lacks_room_ = false;
  size_t nodes_seen_ = 0;
  Time last_joined_;
  uint64_t probation_ = 0;  // In snapshots.

  FilesInUse files_;
  bool offered_sound_ = false;
  bool offered_doubtful_ = false;
  uint64_t unsound_commits_ = 0;  // In a row, up to this run's newest.
  bool uses_own_disks_ = false;
  bool has_lone_copy_ = false;  // Of some file, though the job has other nodes.
  std::string detour_;          // As in wire::Gathered.
  bool has_lost_base_ = false;
  int fruitless_cuts_ = 0;  // In a row.
  uint32_t slot_ = 0;       // The next to be written.
  Time cut_at_;
  Time rested_since_;
  Time earliest_cut_;
  Time lull_awaited_since_ = kNever;
  Duration last_wait_for_lull_{};
  bool wishes_lull_ = false;
  bool has_lull_ = false;
  int back_off_ = 1;
  uint64_t fullest_bytes_ = 0;
  Duration patience_;
  policy::SnapshotCost cost_;
  policy::SnapshotCost first_cost_;   // Of this run's first, or until then of the last run's.
  uint32_t last_epoch_ = UINT32_MAX;  // Once it is handing over.
  uint32_t parting_epoch_ = UINT32_MAX;
  policy::SlowRoot slowness_;
  uint32_t moving_epoch_ = UINT32_MAX;  // A slow root hands over only if this is committed.
  bool has_moved_ = false;

  Departures departures_;
  // The newest that lacks no value, without its bytes, and the one that is being committed.
  store::Snapshot fallback_;
  store::Snapshot offered_;
  Time evaluates_since_ = kNever;
  std::optional<Departures::Loss> loss_;  // That has yet to be weighed.
  Time repair_overdue_at_ = kNever;       // Until a snapshot is sound again.
  policy::Effort effort_before_repair_;
  double counted_work_seconds_ = 0;
  double work_seconds_ = 0;  // Unlike the last, it does not fall when a node is lost.
  uint64_t repairs_ = 0;
  std::optional<uint64_t> repairs_when_overdue_;  // At the last commit since then.
  // Of the oldest call of a kernel, which no snapshot holds: now, and at the newest sound one.
  Duration call_age_{};
  Duration sound_call_age_{};
  std::optional<Duration> longest_spark_;  // Unless nodes other than the root have made any.
  double spares_lost_ = 0;
  bool has_met_dead_end_ = false;
  std::string recalled_since_;
  std::vector<net::Peer> lost_nodes_;
  uint32_t noticed_epoch_ = 0;  // The last that a leaving node has asked for.
  uint32_t settled_epoch_ = 0;  // As in wire::Cut.
  Duration leaving_stake_{};
  std::set<net::Peer> leaving_;

  Time committed_cut_at_;
  Duration saved_work_{};
  Duration sound_work_{};  // Of the newest snapshot that lacks no value.
  Duration offered_work_{};
  uint64_t commits_ = 0;
  Duration spent_{};
  uint64_t heap_bytes_ = 0;
  uint64_t offered_heap_bytes_ = 0;
  std::string obstacle_;  // Of the last one.
};

}  // namespace lazuli::node
