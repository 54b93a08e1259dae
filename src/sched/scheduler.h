// One job's evaluation on one node: runs tasks, turns sparks into tasks, and says what work it would like
// from other nodes and what it can spare. Not thread-safe.
//
// A spark starts when it comes before every ready task (see Note [Ranks] and Note [Urgency]). A task cannot
// move once it has started, so a node whose sparks have stalled on data starts further long ones ever more
// slowly.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "machine/machine.h"
#include "net/peer.h"
#include "sched/ballast.h"
#include "sched/clock.h"
#include "sched/grains.h"
#include "sched/lending_cost.h"
#include "sched/pipelines.h"
#include "sched/search_kind.h"
#include "sched/spark_queue.h"
#include "sched/tasks.h"

namespace lazuli::sched {

// What a node would take from another.
struct Appetite {
  enum class Kind : uint8_t {
    kNone,
    kIdle,     // Anything.
    kStalled,  // It is idle, but has long tasks that wait for data, and will soon be busy with them.
    kSoon,     // Its work will run out in about a round trip.
    kShort,    // It has only stale tasks: sparks known to take less than `longest`.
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
  class Listener : public Tasks::Listener {
   public:
    // As in Keeper.
    virtual bool recall(Value thunk) = 0;
    virtual bool recall_or_watch(Value thunk) = 0;
    // The node that has a new spark's input, if the spark should go there; and sending sparks there.
    virtual std::optional<net::Peer> place_for(Value thunk) = 0;
    virtual void push(const net::Peer& to, const Batch& batch) = 0;
    virtual void on_spark_ended(Value result) = 0;
    virtual void on_root_ended(const machine::Outcome& outcome) = 0;
    // These two come from any evaluator. The loop should call settle() soon.
    virtual void on_attention() {}
    // A sleeping evaluator would find work.
    virtual void on_work() {}
  };

  // The sparks of one kind that have ended here lately.
  struct Timing {
    Grains::Key key;
    Duration total{};
    uint64_t count = 0;
  };

  Scheduler(machine::Machine& machine, Clock& clock, Listener& listener, Time now);

  Tasks& tasks() { return tasks_; }
  Ballast& ballast() { return ballast_; }
  Grains& grains() { return grains_; }
  SparkQueue& sparks() { return sparks_; }
  // Of each of the group's sparks.
  [[nodiscard]] std::optional<Duration> expected_time(const SparkQueue::Group& group) const;

  // Gets a thunk or a blackhole evaluated for another node.
  void serve(Value value, bool demanded);
  void add_borrowed(const Batch& batch, Time now);
  void add_returned(Value thunk, Time now);
  // After anything else has used the machine.
  void settle(Time now);
  // While it is full, the node starts no spark.
  void set_full(bool is_full) { is_full_ = is_full; }

  // Whether the next task to run is one that something waits for.
  [[nodiscard]] bool is_urgent() const {
    return tasks_.first() != nullptr && Tasks::urgency(*tasks_.first()) != Urgency::kSpeculative;
  }

  // When run() next has something to do: `now`, a later time, or kNever.
  Time next_work(Time now);
  // Runs for about a nursery's worth of allocation at most, and returns the time.
  Time run(Time now);

  // The calling evaluator turns to something else, so another may go on with its task.
  void release() {}
  // Whether settle() has something to pass on.
  [[nodiscard]] bool needs_settling() const { return false; }
  // Where the task that the calling evaluator would go on with has stopped, for profiles.
  [[nodiscard]] std::optional<uint32_t> code_address() const {
    if (tasks_.first() == nullptr) return std::nullopt;
    return machine_.task(tasks_.first()->id).stack.code_address();
  }

  Appetite appetite(Duration round_trip, Time now);
  // When an appetite that is kNone may change by itself.
  [[nodiscard]] Time next_appetite(Time now) const {
    return admission_time() > now ? admission_time() : kNever;
  }
  // How long a batch of earlier work should take.
  [[nodiscard]] Duration reorder_time(Time now) const;
  // Whether other nodes are asleep until this one has sparks to spare.
  void set_has_sleepers(bool has_sleepers, Time now);
  // Whether spare() would give an idle node anything.
  bool has_spare(Time now);
  // Takes sparks out of the queue for a thief. Call settle() once they are lent.
  // `nodes` is the size of the roster, and `thieves` how many are waiting.
  Batch spare(const Appetite& appetite, size_t nodes, size_t thieves, Time now);
  // Whether the order of sparks matters, since the search may end before it has needed them all.
  [[nodiscard]] bool is_ordered(Time now) const { return search_kind_.may_stop_early() || is_wasteful(now); }
  // The rank of the first sparks that a node with later work would get.
  std::optional<Rank> earliest_spare(Time now);

  // The node has spent this long on messages.
  void on_served(Duration time) { lending_cost_.add(time); }
  // A thief has had to wait for the data of its sparks, which may be other sparks of the same list.
  void on_thief_stalled() { smooth_loans_ = 0; }

  // How long its tasks have run. Upkeep is paced by this, since other jobs may take most of the node's time.
  [[nodiscard]] Duration worked() const { return worked_; }
  // The shallowest kind that has ended since the last call.
  Timing take_timing() { return std::exchange(timing_, {}); }
  // Whether it runs anything that may be garbage.
  [[nodiscard]] bool is_speculating() const {
    return tasks_.ready() > 0 && tasks_.size() > (tasks_.root() == nullptr ? 0 : 1);
  }
  // Sparks and tasks that turned out to be garbage.
  [[nodiscard]] uint64_t wasted() const { return sparks_.wasted() + tasks_.wasted(); }
  // Whether any of them was lately, so the job seems to search for a first solution.
  [[nodiscard]] bool is_wasteful(Time now) const { return last_waste_ && now - *last_waste_ < kWasteMemory; }

 private:
  using Group = SparkQueue::Group;

  static constexpr Duration kWasteMemory = 2s;

  [[nodiscard]] bool are_sparks_short() const;
  [[nodiscard]] Time admission_time() const;
  // The group whose first spark should start rather than `first` run, but for admission_time().
  const Group* better_spark(const TaskRecord* first, Time now);
  TaskRecord* choose(Time now);
  // Whether the node has nothing to run or to give, and could make more sparks.
  bool should_scout();
  // Null if it has gone to its data instead.
  TaskRecord* start_spark(const Group& group, Time now);
  void on_waited(Duration time, Time now);
  void share_with_stale(Band band, Duration took);
  void take_new_sparks(const Rank& parent, const Stamp& creator, Time now);
  void add_spark(const Rank& rank, Value thunk, bool is_borrowed, Time now, const Stamp& creator = {});
  // Returns whether the spark belongs on another node, and is among those leaving.
  bool leave_for_data(const Rank& rank, Value thunk);
  void push_leaving();
  void record_time(const TaskRecord& task, Duration total);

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
  Time start_;
  Tasks tasks_;
  SparkQueue sparks_;
  Ballast ballast_{machine_.heap(), clock_};
  Pipelines pipelines_;
  Grains grains_;
  Timing timing_;
  SearchKind search_kind_;
  LendingCost lending_cost_;
  std::optional<Duration> last_spark_time_;  // What was expected of the spark that started last.

  Duration worked_{};
  Time last_start_;
  bool has_sleepers_ = false;
  Time sleepers_woke_at_;
  Time next_prompt_look_;
  Duration owed_to_stale_{};
  // Of the newest spark made here.
  Grains::Key newest_key_;
  Time newest_made_at_;
  Time newest_ripe_at_;
  std::optional<Time> last_waste_;
  uint64_t known_waste_ = 0;
  Time next_tiny_loan_;
  bool is_on_trial_ = false;  // The last loan was a tiny one.

  std::optional<uint64_t> last_lent_group_;
  size_t smooth_loans_ = 0;  // In a row, that were worth their cost and did not stall.
  std::optional<Time> idle_since_;
  bool is_full_ = false;
  std::map<net::Peer, Batch> leaving_;  // For the nodes that have their data.
  std::vector<SparkQueue::Spark> taken_;
};

}  // namespace lazuli::sched
