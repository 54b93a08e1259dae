// One job's evaluation on one node: runs tasks on its evaluators, and turns sparks into tasks.
// docs/runtime.md has the rules and their reasons.
//
// The calls marked for evaluators may come from all of them at once. The rest are the loop's, with the other
// evaluators stopped. Evaluators pass safe points only between tasks' runs, so the loop never sees one
// running.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "machine/machine.h"
#include "net/peer.h"
#include "policy/stealing.h"
#include "sched/clock.h"
#include "sched/local/allowance.h"
#include "sched/local/grains.h"
#include "sched/local/result_samples.h"
#include "sched/local/scales.h"
#include "sched/local/search_kind.h"
#include "sched/local/sparks.h"
#include "sched/local/tasks.h"
#include "sched/notes.h"
#include "sched/remote/ballast.h"
#include "sched/remote/pipelines.h"
#include "sched/remote/shares.h"
#include "sched/remote/sowing.h"

namespace lazuli::sched {

// Sparks that move together. Each run is of siblings, and has the rank of its first.
struct Batch {
  struct Run {
    Rank rank;
    size_t count = 0;
  };
  std::vector<Run> runs;
  std::vector<Value> thunks;
  bool is_own = false;     // They were made on the node that gives them.
  uint32_t hops = 0;       // How often in a row they have been sent to their data.
  bool has_input = false;  // See Note [Gifts].
  bool is_sown = false;    // See Note [Sowing].
};

// How a spark that was sent to its data has come.
struct Arrival {
  const net::Peer* sender = nullptr;
  uint32_t hops = 0;
};

class Scheduler {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // These two come from any evaluator. The loop should call settle() soon.
    virtual void on_attention() {}
    // One more evaluator would find work.
    virtual void on_work() {}
    // From the evaluator that runs the root, whose rank is given, before any other can see them.
    virtual void on_root_sparked(std::span<const machine::Spark> /*made*/, const Rank& /*root*/,
                                 Time /*now*/) {}
    // Only for the sparks that evaluator 0 runs, and while the others may be running.
    virtual void on_spark_ended(Value result) = 0;

    // The rest come from the loop's calls.
    // `task` tells one task from another, even after its id is used again.
    // About so many `readers`, which are that task and the sparks like it, are going to run here. Returns
    // whether it reads a column of many results.
    virtual bool on_blocked(Value remote, bool demanded, uint64_t task, size_t readers) = 0;
    // For a token with the top bit set.
    virtual void on_woken(uint64_t token) = 0;
    // As in GlobalHeap.
    virtual void on_sparked(Header header) = 0;
    // Whether it stands for data or a thunk, but for no spark with that header.
    virtual bool is_input(Value remote, Header spark) = 0;
    virtual void on_listed(Value spark, Header header) = 0;
    // The node that has a new spark's input, if the spark should go there; and sending sparks there.
    virtual std::optional<net::Peer> place_for(Value thunk, Value sibling, const net::Peer* sender) = 0;
    virtual bool suits_share(Value thunk, Value sibling) = 0;
    virtual bool keeps_trees() { return false; }
    virtual void push(const net::Peer& to, const Batch& batch) = 0;
    virtual void on_root_ended(const machine::Outcome& outcome) = 0;
  };

  using Group = SparkQueue::Group;

  // The long tasks that would have to wait if an evaluator started a spark.
  struct Backlog {
    size_t count = 0;
    Duration least_run = Duration::max();
  };
  // The tasks that can run.
  struct Load {
    size_t ready = 0;
    size_t urgent = 0;
    Backlog backlog;
    bool is_long_due = false;  // It is the backlog's turn.
    bool has_demanded = false;
    Duration ran{};  // By those that evaluators hold.
  };

  Scheduler(machine::Machine& machine, Clock& clock, Listener& listener, Time now);

  // For evaluators, about the one that calls.

  // When run() next has something to do: `now`, a later time, or kNever. It needs no heap access.
  Time next_work(Time now);
  // Runs for about a nursery's worth of allocation at most, and returns the time.
  Time run(Time now);
  // It turns to something else, so another may go on with its task.
  void release();
  // Whether the next task to run is one that something waits for.
  [[nodiscard]] bool is_urgent() const;
  // Where its task has stopped, for profiles.
  [[nodiscard]] std::optional<uint32_t> code_address() const;

  // For the loop.

  Clock& clock() { return clock_; }
  heap::Heap& heap() { return machine_.heap(); }
  Tasks& tasks() { return tasks_; }
  // The last code whose sparks have been seen to read one column each of many results.
  [[nodiscard]] uint32_t column_code() const { return column_code_; }
  Ballast& ballast() { return ballast_; }
  [[nodiscard]] const Pipelines& pipelines() const { return pipelines_; }
  Shares& shares() { return shares_; }
  Sowing& sowing() { return sowing_; }
  Grains& grains() { return grains_; }
  Sparks& sparks() { return sparks_; }
  Scales& scales() { return scales_; }
  // Of each of the group's sparks.
  [[nodiscard]] std::optional<Duration> expected_time(const SparkQueue::Group& group) const;
  // What its first spark can be counted on to take. Zero if that is unknown.
  [[nodiscard]] Duration likely_time(const SparkQueue::Group& group) const;

  // Gets a thunk or a blackhole evaluated for another node.
  void serve(Value value, bool demanded);
  // Takes over a task that nothing has asked for. It sleeps, once it has finished any spark that it has
  // entered.
  void park(machine::TaskId task);
  void add_borrowed(const Batch& batch, const net::Peer& lender, Time now);
  void add_returned(Value thunk, Time now);
  // Tells the listener what the evaluators have left for it. Also call it after a major collection, and after
  // anything else has used the machine.
  void settle(Time now);
  // The part of that which must come before any loan.
  void pass_on_codes();
  // While it is full, the node starts no spark.
  void set_full(bool is_full) { is_full_ = is_full; }
  [[nodiscard]] bool is_full() const { return is_full_; }
  // Before any task has run. Every spark is then dropped as soon as it is made.
  void drop_sparks() { drops_sparks_ = true; }
  [[nodiscard]] bool drops_sparks() const { return drops_sparks_; }

  // The job has other nodes. If none is at work, nobody waits for this one.
  void on_peers(bool are_at_work) {
    has_peers_ = true;
    are_peers_at_work_ = are_at_work;
  }
  [[nodiscard]] bool are_peers_at_work() const { return are_peers_at_work_; }
  // Whether other nodes are asleep until this one has sparks to spare.
  void set_has_sleepers(bool has_sleepers) { has_sleepers_ = has_sleepers; }
  [[nodiscard]] bool has_sleepers() const { return has_sleepers_; }
  // Returns whether the spark belongs on another node. It then leaves at the next settle().
  bool leave_for_data(const Rank& rank, Value thunk, Value sibling, const Arrival& arrival = {});
  bool keeps_trees() { return listener_.keeps_trees(); }
  // Siblings, with the rank of the first. They too leave at the next settle().
  void send_sown(const net::Peer& node, const Rank& rank, std::span<const Value> thunks);
  // Starts a spark whose own sparks other nodes wait for, ahead of all others. Returns false if the
  // node has no room for that.
  bool unfold(const Rank& rank, Value thunk, Time now);
  [[nodiscard]] Duration collected() const { return machine_.heap().statistics().collection_time; }

  [[nodiscard]] size_t evaluators() const { return evaluators_.size(); }
  [[nodiscard]] Load load() const;
  // When the next spark may start. See Note [Started work] for these three.
  [[nodiscard]] Time admission_time() const;
  [[nodiscard]] Duration longest_beside(const Backlog& backlog) const;
  [[nodiscard]] bool may_start(const Group& group, const Backlog& backlog) const;
  // Like admission_time(), but later if all the sparks that wait are held. See Note [Stalls].
  [[nodiscard]] Time next_start(Time now) const;
  [[nodiscard]] bool is_held(const Group& group, Time now) const {
    return has_peers_ && tasks_.stalls().holds(group.key(), now);
  }
  // What is expected of the sparks that are starting. Zero if that is unknown.
  [[nodiscard]] Duration spark_time() const { return last_spark_time_; }
  // Whether the order of sparks matters, since the search may end before it has needed them all.
  [[nodiscard]] bool is_ordered(Time now) const {
    return policy::kReordering.applies(may_stop_early_ || is_wasteful(now));
  }
  // How long a batch of earlier work should take.
  [[nodiscard]] Duration reorder_time(Time now) const;
  // How long its busiest evaluator has run tasks. Upkeep is paced by this, since other jobs may take most of
  // the node's time.
  [[nodiscard]] Duration worked() const;
  [[nodiscard]] Duration all_worked() const;
  // For which any task has run without making a spark, since the job has had other nodes.
  [[nodiscard]] Duration longest_task() const;
  [[nodiscard]] ResultSamples::Counts result_samples() const;
  // Whether it runs anything that may be garbage.
  [[nodiscard]] bool is_speculating() const {
    return tasks_.ready() > 0 && tasks_.size() > (tasks_.root() == nullptr ? 0 : 1);
  }
  // That the root has made, with those that were entered before any queue had them.
  [[nodiscard]] uint64_t root_sparks() const { return root_sparks_; }
  // As many as it had made when it last began or lengthened its outermost list.
  [[nodiscard]] uint64_t outermost_sparks() const { return outermost_sparks_; }
  // Sparks and tasks that turned out to be garbage.
  [[nodiscard]] uint64_t wasted() const { return sparks_.wasted() + tasks_.wasted(); }
  // Whether any of them was lately, so the job seems to search for a first solution.
  [[nodiscard]] bool is_wasteful(Time now) const { return now < wasteful_until_.load(); }

 private:
  static constexpr Duration kWasteMemory = 2s;
  static constexpr uint32_t kMaxHops = 8;

  // What one evaluator keeps between runs.
  struct Evaluator {
    alignas(heap::kCacheLineBytes) std::atomic<bool> is_idle = true;
    std::atomic<bool> hides_sparks = false;  // Its run would not end at a spark.

    alignas(heap::kCacheLineBytes) std::atomic<Duration> worked{};
    Duration longest_task{};
    bool has_shown = false;                  // Its last run ended for its sparks.
    uint32_t last_code = 0;                  // Of the last spark that it has shown.
    std::array<uint32_t, 16> noted_codes{};  // By hash.
    bool is_in_batch = false;
    bool has_woken = false;        // Its last run woke a task.
    bool resumed_in_vain = false;  // A task that it went on with blocked again at once.
    Time next_look;
    size_t ranked_seen = 0;  // Ready tasks, at its last look.
    Time next_probe;
    Duration owed_to_long{};
    Duration unpaid_work{};  // That the allowance has not heard of.
    Time batch_ends;         // Its batch has been mistaken for short if it lasts longer.
    OwnTimings timings;
    bool has_results = false;  // That the other evaluators have not heard of.
    SearchKind search_kind;
    ResultSamples result_samples;
  };

  // scheduler.cc: choosing a task.
  Evaluator& own() { return evaluators_[heap::this_evaluator()]; }
  [[nodiscard]] Backlog backlog(const Tasks::Outlook& outlook, const TaskRecord* held) const;
  void ask_for_sparks(Time now);
  TaskRecord* choose(Time now);
  TaskRecord* look_around(Time now);
  std::optional<Sparks::Taken> find_spark(const Rank* before, const Backlog& backlog, Time now);
  // Null if it is left to the loop.
  TaskRecord* start(Sparks::Taken spark, Time now);
  void share_batch(Time now);
  [[nodiscard]] bool may_leave(Value thunk, uint32_t code, bool is_sample) const;
  void start_scout(Time now);

  // outcomes.cc: running it, and taking its outcome. Returns whether the evaluator may run another at once.
  bool run_slice(TaskRecord& task, Time& now);
  bool shows_sparks(Time now);
  void pay(const TaskRecord& task, const machine::Outcome& outcome, Duration took, Time& now);
  // These three return whether the task should wait until the loop has seen its sparks.
  bool publish_sparks(TaskRecord& task, uint64_t created, Duration took, Time now);
  bool note_sparks(std::span<const machine::Spark> made, const Rank& parent, uint64_t serial,
                   const OpenLists& lists = {});
  bool note_list(size_t length);
  void note_codes(std::span<const machine::Spark> made);
  [[nodiscard]] size_t listed_slot(uint32_t code) const {
    return (Grains::Key{code}.hash() >> 32) % listed_codes_.size();
  }
  void note_listed(std::span<const machine::Spark> made);
  [[nodiscard]] Duration work_of(const TaskRecord& task, Duration took, Time now) const;
  void on_ended(TaskRecord& task, const machine::Outcome& outcome, Duration took, Time now);
  void judge_stretch(TaskRecord& task, Duration stretch, bool is_over, Time now);
  void share_with_long(Band band, Duration took);
  void call_loop();
  void offer_work(Time now);

  // settling.cc: what the loop does for the evaluators.
  void read_notes(Notes::Page& page, Time now);
  void pass_on(const Tasks::News& news);
  void send_on_rest(uint32_t code);
  size_t readers_like(const TaskRecord& task, Value awaited);
  // Returns whether a new spark is still waiting here, and has not been sent to its data.
  bool stays(const Rank& rank, Value thunk, Value sibling, const Arrival& arrival = {});
  void send_to(const net::Peer& node, const Rank& rank, Value thunk, uint32_t hops);
  void push_leaving();
  void push(const net::Peer& node, Batch batch);
  void start_here(const Notes::Spark& spark, Time now);
  void note_start(TaskRecord& task, Value thunk, Time now);
  // See Note [Shares].
  void share_out(const Notes::List& round, Time now);

  machine::Machine& machine_;
  Clock& clock_;
  Listener& listener_;
  std::vector<Evaluator> evaluators_;
  Tasks tasks_;
  Sparks sparks_;
  Notes notes_;

  // Evaluators read these, and the loop writes them.
  std::atomic<Time> calm_since_;  // The job's start, or the last waste.
  std::atomic<Time> wasteful_until_{};
  std::atomic<bool> is_full_ = false;
  bool drops_sparks_ = false;
  Time next_root_list_;  // For the evaluator that runs the root.
  std::atomic<bool> has_peers_ = false;
  std::atomic<bool> are_peers_at_work_ = false;
  std::atomic<bool> has_sleepers_ = false;
  uint32_t column_code_ = 0;
  uint64_t last_sent_on_ = 0;  // The number of a group.
  Ballast ballast_{machine_.heap(), clock_};
  Pipelines pipelines_;

  // Evaluators write these, but not for every spark.
  alignas(heap::kCacheLineBytes) std::atomic<bool> needs_settling_ = false;
  std::atomic<bool> may_stop_early_ = true;
  std::atomic<Duration>
      last_spark_time_{};            // What is expected of the sparks that are starting; zero if unknown.
  std::atomic<size_t> refused_ = 0;  // In the notes.
  alignas(heap::kCacheLineBytes) std::atomic<size_t> idle_;
  std::atomic<Time> ask_at_ = kNever;  // When an idle evaluator should next ask the others for their sparks.
  alignas(heap::kCacheLineBytes) Allowance allowance_;
  std::atomic<Time> next_prompt_look_{};
  alignas(heap::kCacheLineBytes) std::array<std::atomic<uint32_t>, 32> listed_codes_{};  // By hash.
  std::atomic<size_t> held_sparks_ = 0;  // How many there were when a search found only held ones.
  alignas(heap::kCacheLineBytes) Grains grains_;
  std::optional<machine::Outcome::Kind> root_end_;
  heap::Handle root_value_;
  std::atomic<uint64_t> root_sparks_ = 0;
  std::atomic<uint64_t> outermost_sparks_ = 0;
  alignas(heap::kCacheLineBytes) Scales scales_{machine_.heap()};

  // The loop's alone.
  uint64_t sparks_made_ = 0;  // By no task of its own.
  uint64_t known_waste_ = 0;
  std::map<std::pair<net::Peer, uint32_t>, Batch> leaving_;  // By where they go, and their hops.
  std::map<net::Peer, std::vector<Batch>> sown_;
  Shares shares_;
  Sowing sowing_{*this};
};

}  // namespace lazuli::sched
