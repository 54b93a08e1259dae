// One job's evaluation on one node: runs tasks on its evaluators, turns sparks into tasks, and says what work
// it would like from other nodes and what it can spare. docs/scheduling.md has the rules and their reasons.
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
#include "sched/allowance.h"
#include "sched/ballast.h"
#include "sched/clock.h"
#include "sched/grains.h"
#include "sched/lending_cost.h"
#include "sched/notes.h"
#include "sched/pipelines.h"
#include "sched/result_samples.h"
#include "sched/search_kind.h"
#include "sched/sparks.h"
#include "sched/tasks.h"

namespace lazuli::sched {

// What a node would take from another.
struct Appetite {
  enum class Kind : uint8_t {
    kNone,
    kIdle,     // Anything.
    kStalled,  // It is idle, but has long tasks that wait for data, and will soon be busy with them.
    kSoon,     // Its work will run out in about a round trip.
    kShort,    // It has only long tasks: sparks known to take less than `longest`.
    kEarlier,  // Sparks before `before`, if they are worth moving.
  };
  Kind kind = Kind::kNone;
  Duration longest{};
  Rank before;
};

// Sparks that move together. Each run is of siblings, and has the rank of its first.
struct Batch {
  struct Run {
    Rank rank;
    size_t count = 0;
  };
  std::vector<Run> runs;
  std::vector<Value> thunks;
  bool is_own = false;  // They were made on the node that gives them.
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
    // From the evaluator that runs the root, whose rank is given.
    virtual void on_root_sparked(std::span<const machine::Spark> /*made*/, const Rank& /*root*/) {}
    // Only for the sparks that evaluator 0 runs, and while the others may be running.
    virtual void on_spark_ended(Value result) = 0;

    // The rest come from the loop's calls.
    virtual void on_blocked(Value remote, bool demanded) = 0;
    // For a token with the top bit set.
    virtual void on_woken(uint64_t token) = 0;
    // As in Keeper.
    virtual bool recall(Value thunk) = 0;
    virtual void on_spark_started(Value thunk, Value copy) = 0;
    // The node that has a new spark's input, if the spark should go there; and sending sparks there.
    virtual std::optional<net::Peer> place_for(Value thunk) = 0;
    virtual void push(const net::Peer& to, const Batch& batch) = 0;
    virtual void on_root_ended(const machine::Outcome& outcome) = 0;
  };

  // The sparks of one kind that have ended here lately.
  struct Timing {
    Grains::Key key;
    Duration total{};
    uint64_t count = 0;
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
  // Whether settle() has something to pass on. It needs no heap access.
  [[nodiscard]] bool needs_settling() const { return needs_settling_; }

  // For the loop.

  Tasks& tasks() { return tasks_; }
  Ballast& ballast() { return ballast_; }
  Grains& grains() { return grains_; }
  Sparks& sparks() { return sparks_; }
  // Of each of the group's sparks.
  [[nodiscard]] std::optional<Duration> expected_time(const SparkQueue::Group& group) const;

  // Gets a thunk or a blackhole evaluated for another node.
  void serve(Value value, bool demanded);
  void add_borrowed(const Batch& batch, Time now);
  void add_returned(Value thunk, Time now);
  // Tells the listener what the evaluators have left for it. Also call it after a major collection, and after
  // anything else has used the machine.
  void settle(Time now);
  // While it is full, the node starts no spark.
  void set_full(bool is_full) { is_full_ = is_full; }
  // From now on every new spark is offered to Listener::recall.
  void set_recovering() { is_recovering_ = true; }

  Appetite appetite(Duration round_trip, Time now);
  // When an appetite that is kNone may change by itself.
  [[nodiscard]] Time next_appetite(Time now) const {
    return admission_time() > now ? admission_time() : kNever;
  }
  // How long a batch of earlier work should take.
  [[nodiscard]] Duration reorder_time(Time now) const;
  // The job has other nodes.
  void set_has_peers() { has_peers_ = true; }
  // Whether other nodes are asleep until this one has sparks to spare.
  void set_has_sleepers(bool has_sleepers, Time now);
  // Whether spare() would give an idle node anything.
  bool has_spare(Time now);
  // Takes sparks out of the queues for a thief. Call settle() once they are lent.
  // `nodes` is the size of the roster, and `thieves` how many are waiting.
  Batch spare(const Appetite& appetite, size_t nodes, size_t thieves, Time now);
  // Whether the order of sparks matters, since the search may end before it has needed them all.
  [[nodiscard]] bool is_ordered(Time now) const { return may_stop_early_ || is_wasteful(now); }
  // The rank of the first sparks that a node with later work would get.
  std::optional<Rank> earliest_spare(Time now);

  // The node has spent this long on messages.
  void on_served(Duration time) { lending_cost_.add(time); }
  // A thief has had to wait for the data of its sparks, which may be other sparks of the same list.
  void on_thief_stalled() { smooth_loans_ = 0; }

  // How long its busiest evaluator has run tasks. Upkeep is paced by this, since other jobs may take most of
  // the node's time.
  [[nodiscard]] Duration worked() const;
  [[nodiscard]] ResultSamples::Counts result_samples() const;
  // The shallowest kind that has ended since the last call.
  Timing take_timing();
  // Whether it runs anything that may be garbage.
  [[nodiscard]] bool is_speculating() const {
    return tasks_.ready() > 0 && tasks_.size() > (tasks_.root() == nullptr ? 0 : 1);
  }
  // Sparks and tasks that turned out to be garbage.
  [[nodiscard]] uint64_t wasted() const { return sparks_.wasted() + tasks_.wasted(); }
  // Whether any of them was lately, so the job seems to search for a first solution.
  [[nodiscard]] bool is_wasteful(Time now) const { return now < wasteful_until_.load(); }

 private:
  using Group = SparkQueue::Group;

  static constexpr Duration kWasteMemory = 2s;

  // What one evaluator keeps between runs.
  struct Evaluator {
    alignas(heap::kCacheLineBytes) std::atomic<bool> is_idle = true;
    std::atomic<bool> hides_sparks = false;  // Its run would not end at a spark.

    alignas(heap::kCacheLineBytes) std::atomic<Duration> worked{};
    Time next_look;
    size_t ranked_seen = 0;  // Ready tasks, at its last look.
    Time next_probe;
    Duration owed_to_long{};
    Duration unpaid_work{};  // Of sparks, that the allowance has not heard of.
    // The kind of spark that it last started, and how long those take.
    Grains::Key key;
    std::optional<Duration> expected;
    std::vector<Timing> timings;  // That grains_ has not heard of.
    SearchKind search_kind;
    ResultSamples result_samples;
  };

  // The long tasks that would have to wait if an evaluator started a spark.
  struct Backlog {
    size_t count = 0;
    Duration least_run = Duration::max();
  };

  // scheduler.cc: choosing a task.
  Evaluator& own() { return evaluators_[heap::this_evaluator()]; }
  [[nodiscard]] bool are_sparks_short() const;
  [[nodiscard]] Time admission_time() const;
  [[nodiscard]] Backlog backlog(const Tasks::Outlook& outlook, const TaskRecord* held) const;
  [[nodiscard]] Duration longest_beside(const Backlog& backlog) const;
  [[nodiscard]] bool may_start(const Group& group, const Backlog& backlog) const;
  void become_idle(Time now);
  TaskRecord* choose(Time now);
  TaskRecord* look_around(Time now);
  std::optional<Sparks::Taken> find_spark(const Rank* before, const Backlog& backlog, Time now);
  // Null if it is left to the loop.
  TaskRecord* start(Sparks::Taken spark, Time now);
  std::optional<Duration> expect(Grains::Key key);
  void note_start(Value thunk, Duration expected, Notes::Page& page);
  void start_scout(Time now);

  // outcomes.cc: running it, and taking its outcome. Returns whether the evaluator may run another at once.
  bool run_slice(TaskRecord& task, Time& now);
  void publish_sparks(TaskRecord& task, Duration took, Time now);
  void note_sparks(std::span<const machine::Spark> made, const Rank& parent, uint64_t serial);
  void on_ended(TaskRecord& task, const machine::Outcome& outcome, Duration took);
  void share_with_long(Band band, Duration took);
  void report();
  void call_loop();
  void offer_work();

  // settling.cc: what the loop does for the evaluators.
  void read_notes(Notes::Page& page, Time now);
  void pass_on(const Tasks::News& news);
  // Returns whether a new spark is still waiting here, and has not been recalled or sent to its data.
  bool stays(const Rank& rank, Value thunk);
  // Returns whether the spark belongs on another node, and is among those leaving.
  bool leave_for_data(const Rank& rank, Value thunk);
  void push_leaving();

  // sparing.cc.
  void on_waited(Duration time, Time now);
  [[nodiscard]] bool is_worth_reordering(const Group& group, Time now) const;
  [[nodiscard]] bool is_worth_lending(const Group& group, Duration each, size_t count) const;
  [[nodiscard]] bool suits(const Group& group, const Appetite& appetite, Time now) const;
  const Group* find_spare(const Appetite& appetite, Time now);
  [[nodiscard]] Duration cost_of_loan(const Group& group) const;
  size_t batch_size(const Group& group, bool is_scattered, const Appetite& appetite, size_t nodes,
                    size_t thieves, Time now);
  std::optional<Rank> rank_after(Duration time);
  void move_to(Batch& batch, const Group& group, size_t count);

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
  std::atomic<bool> is_recovering_ = false;
  std::atomic<bool> has_peers_ = false;
  std::atomic<bool> has_sleepers_ = false;
  std::atomic<size_t> smooth_loans_ = 0;  // In a row, that were worth their cost and did not stall.
  Ballast ballast_{machine_.heap(), clock_};
  Pipelines pipelines_;

  // Evaluators write these, but not for every spark.
  alignas(heap::kCacheLineBytes) std::atomic<bool> needs_settling_ = false;
  std::atomic<bool> may_stop_early_ = true;
  std::atomic<Duration>
      last_spark_time_{};            // What is expected of the sparks that are starting; zero if unknown.
  std::atomic<Time> last_start_{};   // While any spark has stalled.
  std::atomic<size_t> refused_ = 0;  // In the notes.
  alignas(heap::kCacheLineBytes) std::atomic<size_t> idle_;
  alignas(heap::kCacheLineBytes) Allowance allowance_;
  std::atomic<Time> next_prompt_look_{};
  alignas(heap::kCacheLineBytes) Grains grains_;
  SpinLock timing_lock_;
  Timing timing_;
  std::optional<machine::Outcome::Kind> root_end_;
  heap::Handle root_value_;

  // The loop's alone.
  LendingCost lending_cost_;
  Time sleepers_woke_at_;
  uint64_t sparks_made_ = 0;  // By no task of its own.
  uint64_t known_waste_ = 0;
  Time next_tiny_loan_;
  bool is_on_trial_ = false;  // The last loan was a tiny one.
  std::optional<uint64_t> last_lent_group_;
  std::optional<Time> idle_since_;
  std::map<net::Peer, Batch> leaving_;  // For the nodes that have their data.
  std::vector<SparkQueue::Spark> taken_;
};

}  // namespace lazuli::sched
