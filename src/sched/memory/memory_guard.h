// Keeps one job's heap on one node within its limit, and collects it often enough that useless sparks stop.
// It is the loop's, under Exclusive, but for is_pressed() and is_flooded().
//
//   live data and stacks          what happens
//   speculation holds a quarter   the tasks that hold most are parked until they are demanded
//   over three quarters           no spark starts, caches are shed, and so are copies unless tasks reach much
//   over seven eighths            every speculative task is parked
//   at the limit                  the youngest calls of kernels are dropped, and parked, unless they are
//                                 demanded. All copies are shed. If that is not enough, the heap is spilled:
//                                 to the disk, or after a census to nodes under five eighths. No task runs
//                                 meanwhile
//   over it still                 if other jobs have made the limit lower, they are measured: see Note
//   [Appeals] over it after that            attempts and undemanded tasks that hold much are ended: see
//                                 Note [Eviction]. Then Cells that only keys keep are freed: see Note
//                                 [Cells]. If that is not enough, the run is ended
//
// Once spilling has helped, and for as long as there are bales, the node is *overflowing*. It then goes
// straight to its limit, and one collection both measures the heap and begins the next round.
//
// Note [Crawling]
// A node can hover at its limit: each relief takes several collections, and frees only what the next moment's
// work needs. Often the tables of a spread run are what fills it. So such a run is given up, for the one
// without sparks. That shows no want of memory: if the leaner run does not fit, the job starts once more, and
// is then left to crawl.
//
// Note [Copies in use]
// Copies that a task is using come straight back once they are shed, and bring on the next check. So after
// two sheddings in a row that freed little, or followed almost no work, copies stay until the node is at its
// limit. They are then spilled like its own data, if the disk has room.
//
// Note [Appeals]
// A job's room is what older jobs held at their last major collections, taken from the node's memory. They
// may have dropped much since. So before a job loses anything for want of room that others hold, it waits
// while its node has them collect. A job that holds a noticeable part of its node also collects unasked, for
// a hundredth of its time, since the queue goes by the same count.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "graph/global_heap.h"
#include "machine/machine.h"
#include "sched/members/roster.h"
#include "sched/memory/spiller.h"
#include "sched/scheduler.h"

namespace lazuli::sched {

class MemoryGuard {
 public:
  MemoryGuard(machine::Machine& machine, Scheduler& scheduler, graph::GlobalHeap& global_heap, Time now);

  void set_roster(const Roster& roster, const net::Peer& self, size_t cores);
  // For a run without sparks, which must fit wherever `eval` would: a bale can keep garbage alive, so it
  // spills only where it would otherwise end.
  void put_off_spilling() { puts_off_spilling_ = true; }
  Spiller& spiller() { return spiller_; }
  // For a run that is restored on too few nodes: each takes deposits up to this part of its limit.
  void close_ranks(double share) { crowded_share_ = share; }
  // Until those nodes know of the run, it does nothing, and no task runs.
  void set_held(bool is_held) { is_held_ = is_held; }

  // These two are for Note [Crawling].
  void let_crawl() { may_crawl_ = true; }
  [[nodiscard]] bool has_given_up() const { return !may_crawl_ && vain_reliefs_ >= kMostVainReliefs; }

  // These four are for Note [Appeals]. The first two return whether step() must come, to collect.
  bool measure_for_another(Time now);
  bool measure_if_stale(Time now);
  [[nodiscard]] uint64_t appeals() const { return appeals_; }
  void on_room_measured() { appeal_ = Appeal::kAnswered; }

  // Whether step() should come at once. For any evaluator, under Access.
  [[nodiscard]] bool is_pressed(size_t limit_bytes) const;
  // Whether no task should run until then, however late the loop is: the heap has grown near the limit, or
  // the sparks have, which can take ten times the memory of their thunks.
  [[nodiscard]] bool is_flooded(size_t limit_bytes) const;
  // Call it after slices of work, and settle the scheduler afterwards. It may collect. Throws
  // heap::OutOfMemory if the job cannot go on.
  void step(size_t limit_bytes, Time now);

  // Whether tasks must wait for memory to be freed. The global heap has work to do when this begins.
  // Nothing tells of its end, so step() must come every kWaitStep meanwhile.
  static constexpr Duration kWaitStep = 20ms;
  [[nodiscard]] bool is_waiting() const {
    return is_held_ || awaits_census_ || spilled_from_bytes_ || appeal_ != Appeal::kNone;
  }
  // The fault that it waits for, as in Spiller, or nothing.
  [[nodiscard]] std::string_view hindrance() const { return spilled_from_bytes_ ? spiller_.hindrance() : ""; }
  // Live data as of the last major collection, and stacks.
  [[nodiscard]] size_t used_bytes() const;
  [[nodiscard]] uint64_t evictions() const { return evictions_; }
  // How often it has had to do without a member that might have taken a deposit.
  [[nodiscard]] uint64_t unanswered_deposits() const { return unanswered_deposits_; }
  // Whether it has had to do without a part of its allowance, since the disk was full.
  [[nodiscard]] bool has_lacked_disk() const { return has_lacked_disk_ || spiller_.is_disk_full(); }

 private:
  static constexpr int kMostVainReliefs = 16;
  enum class Appeal : uint8_t { kNone, kMade, kAnswered };

  // Outside the heap.
  [[nodiscard]] size_t held_bytes() const;
  [[nodiscard]] bool is_overfull(size_t limit_bytes) const;
  // At which an overflowing node begins its next round.
  [[nodiscard]] size_t round_bytes(size_t limit_bytes) const;
  [[nodiscard]] bool has_outgrown(size_t limit_bytes) const;
  [[nodiscard]] bool has_held_changed(size_t limit_bytes) const;
  [[nodiscard]] bool may_hold_waste(Time now) const;
  // Unless the heap has not changed since it was measured, or that was under `least_age` ago.
  bool measure_after(Duration least_age, Time now);
  void park_hoarders(size_t limit_bytes);
  void park_all();
  void drop_kernel_calls(size_t limit_bytes);
  // These four are for Note [Copies in use].
  [[nodiscard]] bool needs_copies() const { return vain_sheddings_ >= 2; }
  [[nodiscard]] bool spills_copies(size_t limit_bytes) const;
  void shed(size_t limit_bytes);
  void note_shedding_round();  // A round of spilling sheds too.
  void relieve(size_t limit_bytes, Time now);
  void note_collection(size_t limit_bytes);
  // Whether it mostly collects, just under its limit, while its disk could take all that it has.
  [[nodiscard]] bool is_hovering(size_t limit_bytes) const;
  void note_overflow();
  void spill(size_t least_bytes, size_t limit_bytes, Time now);
  void make_room(size_t limit_bytes, Time now);
  // One round. Gives the tasks that are left of them, after a collection.
  std::vector<TaskRecord*> evict(const std::vector<TaskRecord*>& victims, const std::string& message,
                                 int round, Time now);
  void collect(Time now);

  machine::Machine& machine_;
  Scheduler& scheduler_;
  graph::GlobalHeap& global_heap_;
  Spiller spiller_{machine_, global_heap_};
  int64_t nodes_per_core_ = 1;
  std::optional<size_t> spilled_from_bytes_;  // What was used when the round under way began.
  bool is_overflowing_ = false;
  bool may_hurry_ = false;  // No speculation needs to be stopped in time, and the disk has room.
  bool puts_off_spilling_ = false;
  double crowded_share_ = 0;
  bool is_held_ = false;
  Appeal appeal_ = Appeal::kNone;
  uint64_t appeals_ = 0;
  bool must_measure_ = false;
  Time measured_at_;
  size_t checked_limit_bytes_ = 0;  // At the last check.
  bool has_peers_ = false;
  bool may_crawl_ = false;
  int vain_reliefs_ = 0;
  int64_t dear_collections_ = 0;  // Those that cost more than the work before them.
  // It stays just under its limit, and has no disk to spill to. Its garbage may then pass the limit by an
  // eighth, as under `eval`.
  bool is_lingering_ = false;
  Duration worked_at_overflow_{};
  int vain_sheddings_ = 0;
  Duration worked_at_shedding_{};
  bool awaits_census_ = false;
  size_t stuck_at_bytes_ = 0;  // What was used after the last one, if it did not help.
  uint64_t collections_ = 0;
  uint64_t evictions_ = 0;
  uint64_t unanswered_deposits_ = 0;
  bool has_lacked_disk_ = false;
  size_t held_bytes_ = 0;   // At the last check.
  size_t stack_bytes_ = 0;  // Of those.
  size_t shed_bytes_ = 0;   // What that check took off it.
  size_t spark_bytes_ = 0;  // At the last step.
  size_t surge_bytes_ =
      0;  // What sparks have lately grown by between two steps. The next lot needs room too.
  Duration worked_at_collection_{};
};

}  // namespace lazuli::sched
