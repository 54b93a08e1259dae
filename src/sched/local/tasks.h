// One job's tasks on one node: which wait for what, and which of the rest comes first.
//
// Thread-safe under heap access, but for the calls marked as the loop's. An evaluator holds one task at most,
// and starts, runs and ends it without a lock. The lock is for tasks that wake or change hands: one that is
// seen under it to be blocked stays so.
//
// Note [Urgency]
// The root is demanded. A task that evaluates something for another node is awaited, or demanded if the asker
// is. Any other task is speculative. A task that waits for another's blackhole, or for its own attempt, has a
// *claim* on that task, which lends it the waiter's urgency as it is now, for as long as the wait lasts. It
// lends its rank too, if the owner of the blackhole is waiting for its turn. There are three bands:
//
//   urgent    demanded or awaited. They take turns, and one that wakes goes first
//   ranked    speculative, earliest first (see Note [Ranks])
//   long      not demanded, and has run long without making a spark, so it may never end. Least run first.
//             In a search that may stop early, that is far longer than its kind has been seen to take
//
//   begin --> held --blocks--> blocked        A task that is set aside does not run, whatever it waits for:
//             | ^ '--> ended      |               held back  the root, while its output has no room
//             v |                 |               dormant    until something waits for it
//   start --> ready <---woken-----'               parked     it hoards memory; until it is demanded
//                                                 paused     until the loop has placed its new sparks
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/spin_lock.h"
#include "base/time.h"
#include "machine/machine.h"
#include "sched/local/grains.h"
#include "sched/local/rank.h"
#include "sched/local/stalls.h"

namespace lazuli::sched {

enum class Urgency : uint8_t { kSpeculative, kAwaited, kDemanded };
enum class Band : uint8_t { kUrgent, kRanked, kLong };
enum class Aside : uint8_t { kNo, kHeld, kPaused, kDormant, kParked };

// The public fields are its holder's.
struct alignas(heap::kCacheLineBytes) TaskRecord {
  machine::TaskId id = 0;
  Rank rank;
  std::optional<Rank> lent_rank;     // An earlier one, from a task that waits for it.
  std::optional<Grains::Key> grain;  // Of a task that runs a spark.
  Time began_at;                     // Once it has run.
  Duration node_worked{};            // By all evaluators, when it made its first spark.
  bool is_root = false;
  bool has_blocked = false;
  bool is_ahead = false;  // Of all ranks, while it makes sparks for other nodes.
  uint64_t sparks_made = 0;
  uint32_t last_code = 0;           // Of those, or 0 if it is unknown.
  TaskRecord* attempter = nullptr;  // The task that waits for its verdict, and for how long.
  Duration patience{};
  std::atomic<Duration> ran{};
  Duration ran_this_turn{};
  // Since it started or last made a spark, and the memory at that time.
  Duration ran_alone{};
  Duration long_after{};
  uint64_t born_old_bytes = 0;  // In objects too large for the nursery, which no collection promotes.
  uint64_t promoted_before_bytes = 0;
  uint64_t live_before_bytes = 0;
  OpenLists lists;

  [[nodiscard]] const Rank& turn_rank() const { return is_ahead ? kAhead : (lent_rank ? *lent_rank : rank); }

 private:
  friend class Tasks;

  static const Rank kAhead;

  enum class State : uint8_t { kEnded, kHeld, kReady, kBlocked, kAside };
  // What it is blocked on in the end. An input is on another node, or is a task that many wait for. Stalls
  // counts those that are stalled on one.
  enum class Wait : uint8_t { kTask, kInput, kStalled };
  struct Claim {
    TaskRecord* owner = nullptr;
    Urgency level = Urgency::kSpeculative;
    uint64_t epoch = 0;  // The owner's.
  };

  std::atomic<State> state = State::kEnded;
  std::atomic<uint64_t> serial = 0;  // No other task has had it.
  // These belong to the id: a claim may come before its task is adopted, and outlasts it by a moment if it is
  // made as the task ends. They start afresh, in a new epoch, only when a task is ended from outside.
  std::array<std::atomic<uint32_t>, 3> claims{};
  uint64_t epoch = 0;
  uint64_t interruptions = 0;  // Waits that have been ended early. Their watches no longer wake it.
  Urgency own_urgency = Urgency::kSpeculative;
  Aside aside = Aside::kNo;
  // It is dormant, or is an attempt and may become so. Every waiter then claims it, even while it runs.
  std::atomic<bool> may_sleep = false;
  std::atomic<Wait> wait = Wait::kTask;
  TaskRecord* blocker = nullptr;
  TaskRecord* attempt = nullptr;
  std::atomic<uint32_t> depth = 0;    // The attempts that it is within, as far as is known.
  Claim claim;                        // The one that it has made, while it is blocked.
  uint64_t timed_serial = 0;          // That of the last attempt with this id, while overdue_at_ has it.
  Time deadline{};                    // When that attempt is overdue, if it is still blocked.
  std::atomic<uint32_t> waiters = 0;  // Those whose blocker this is. It belongs to the id.
  Band band = Band::kRanked;          // These two while it is ready.
  int64_t turn = 0;
};

// A point in one task's running time.
struct Stamp {
  machine::TaskId task = 0;
  uint64_t serial = 0;  // No task has 0.
  Duration ran{};
};

class Tasks {
 public:
  // The tasks that are ready but not urgent.
  struct Outlook {
    std::optional<Rank> earliest;  // Of the ranked.
    size_t ranked = 0;
    size_t long_ones = 0;
    Duration least_long_run = Duration::max();
  };
  // What the global heap must hear.
  struct News {
    std::vector<machine::TaskId> remote_waits;
    std::vector<uint64_t> tokens;  // With the top bit set.
  };

  static constexpr Duration kLongAfter = 100ms;

  Tasks(machine::Machine& machine, size_t evaluators)
      : machine_(machine), seats_(evaluators), stalls_(evaluators) {}

  // The calling evaluator's task. Needs no heap access.
  [[nodiscard]] TaskRecord* held() const { return seat().held.load(std::memory_order_relaxed); }
  // These two give up the task that it held. Every task but a root is weak.
  TaskRecord& begin(Value goal, Rank rank);
  // Null if the band is empty.
  TaskRecord* take(Band band);
  void release();
  // One of these three follows each run of the held task.
  void account(const machine::Outcome& outcome, Duration took, bool made_sparks);
  void end();
  // It has been found to be garbage, and waits for drop_abandoned().
  void lose();
  // Sets the held task aside, until the loop calls resume_paused().
  void pause();
  // See Note [Attempts]. The held task waits for a new one, which the evaluator holds instead.
  void begin_attempt(const machine::Outcome& outcome, Duration took, bool made_sparks, Time now);
  // These two take the place of end() and account() for a task that has an attempter.
  void end_attempt(const machine::Outcome& outcome, Duration took);
  void account_attempt(const machine::Outcome& outcome, Duration took, bool made_sparks, Time now);
  // Gives up the attempts that have been blocked for too long, or for ever. next_overdue() needs no heap
  // access.
  void give_up_overdue(Time now);
  [[nodiscard]] Time next_overdue() const { return next_overdue_; }
  // After anything that may have updated a watched object. With `takes_one`, an evaluator that holds no task
  // gets one of those that wake. Returns whether any watch has ended.
  bool wake(bool takes_one);
  [[nodiscard]] Outlook outlook() const;

  // These need no heap access.
  [[nodiscard]] size_t waiting(Band band) const { return counts_.ready[static_cast<size_t>(band)]; }
  [[nodiscard]] size_t waiting() const {
    return waiting(Band::kUrgent) + waiting(Band::kRanked) + waiting(Band::kLong);
  }
  // Whether the first urgent task has just started or woken.
  [[nodiscard]] bool has_fresh_urgent() const { return counts_.fresh > 0; }
  [[nodiscard]] size_t blocked() const { return blocked_; }
  // The sparks that wait for an input and have made no spark, so their work cannot be shared out.
  [[nodiscard]] size_t stalled() const { return stalls_.size(); }
  Stalls& stalls() { return stalls_; }
  [[nodiscard]] const Stalls& stalls() const { return stalls_; }
  [[nodiscard]] bool has_news() const { return counts_.has_news; }
  [[nodiscard]] size_t holders() const;
  // Those that are held, or ready to be.
  [[nodiscard]] size_t ready() const { return holders() + waiting(); }
  [[nodiscard]] size_t size() const { return ready() + blocked() + counts_.aside; }
  // If any has stalled, the code address at which the last of them stopped.
  [[nodiscard]] std::optional<uint32_t> stalled_at() const {
    return stalled() > 0 ? std::optional(stall_address_.load()) : std::nullopt;
  }
  // How many that had run were found to be garbage.
  [[nodiscard]] uint64_t wasted() const { return wasted_; }
  [[nodiscard]] TaskRecord* root() const { return root_; }
  [[nodiscard]] static Stamp stamp(const TaskRecord& task) { return {task.id, task.serial, task.ran}; }
  // Zero if that task has ended.
  [[nodiscard]] Duration ran_since(const Stamp& stamp) const;
  [[nodiscard]] static Urgency urgency(const TaskRecord& task);
  [[nodiscard]] static Band band(const TaskRecord& task);

  // The rest are the loop's.
  TaskRecord& start(Value goal, Rank rank, Urgency urgency);
  // A speculative one that is ahead.
  TaskRecord& start_ahead(Value goal, Rank rank);
  TaskRecord& start_root(Value goal);
  void adopt_dormant(machine::TaskId id);
  // The loop has found that the task waits for one of its own sparks, so it is not stalled.
  void on_joining(TaskRecord& task);
  // A task that has been restored. It is held back, until set_aside().
  TaskRecord& adopt(machine::TaskId id, Rank rank, bool is_root);
  // Of two such tasks, the first waits again for the second, which is its attempt.
  void adopt_attempt(TaskRecord& attempter, TaskRecord& task, Time now);
  [[nodiscard]] static bool is_dormant(const TaskRecord& task) { return task.aside == Aside::kDormant; }
  void set_aside(TaskRecord& task, Aside aside);
  // As in graph::Host.
  void end_wait(machine::TaskId id);
  void fail(TaskRecord& task, Value failure);
  // One round of Note [Eviction]. Gives what it spares, which is dormant.
  std::optional<Stamp> evict(TaskRecord& task, Value failure, int round);
  // As in graph::Host.
  [[nodiscard]] std::optional<machine::TaskId> attempt_of(machine::TaskId id) const;
  void give_up_stuck(machine::TaskId attempt);
  void rest_if_overdue(machine::TaskId id);
  // After a major collection.
  void drop_abandoned();
  void wake_readers_of_input();
  void resume_paused();
  News take_news();
  // Null if it has ended.
  [[nodiscard]] TaskRecord* find(machine::TaskId id) const;
  [[nodiscard]] std::vector<TaskRecord*> all() const;
  [[nodiscard]] static bool is_blocked(const TaskRecord& task) {
    return task.state == TaskRecord::State::kBlocked;
  }
  [[nodiscard]] const TaskRecord* held_by(size_t evaluator) const { return seats_[evaluator].held; }
  // Of the oldest spark that has not ended.
  [[nodiscard]] std::optional<Time> first_start() const;
  // The longest that any task has been under way. Nothing if one has made sparks, which others may have run.
  [[nodiscard]] std::optional<Duration> longest_work(Time now) const;
  // An upper bound on the memory that it has filled since it last made a spark.
  [[nodiscard]] uint64_t hoard_bytes(const TaskRecord& task) const;
  // Those that are not demanded, the largest hoard first.
  [[nodiscard]] std::vector<TaskRecord*> hoarders() const;
  // Those with such a hoard that `main` may do without, in the order in which to end them.
  [[nodiscard]] std::vector<TaskRecord*> victims(uint64_t least_bytes) const;
  // While more urgent tasks than this wait, the one that runs is seldom interrupted by another.
  void limit_turns(size_t most) { most_in_turns_ = most; }
  [[nodiscard]] bool should_finish_held() const;

 private:
  using State = TaskRecord::State;
  using Wait = TaskRecord::Wait;
  using Claim = TaskRecord::Claim;

  struct alignas(heap::kCacheLineBytes) Seat {
    std::atomic<TaskRecord*> held = nullptr;
    uint64_t started = 0;
  };
  // Written under the lock, and read before every short spark.
  struct alignas(heap::kCacheLineBytes) Counts {
    std::array<std::atomic<uint32_t>, 3> ready{};
    std::atomic<uint32_t> fresh = 0;

    std::atomic<uint32_t> aside = 0;
    std::atomic<bool> has_news = false;
  };
  // A ready task, with enough of its place in its band that most comparisons need not touch it.
  struct Ticket {
    explicit Ticket(TaskRecord& task);
    bool operator<(const Ticket& other) const;

    uint64_t key = 0;
    TaskRecord* task;
  };

  // Shelf n has room for 2^n times as many records as the first, so no record ever moves.
  static constexpr size_t kFirstShelf = 16;
  static constexpr size_t kShelves = 21;

  [[nodiscard]] Seat& seat() const { return seats_[heap::this_evaluator()]; }
  // Null if no task has had an id near it.
  [[nodiscard]] TaskRecord* record(machine::TaskId id) const;
  TaskRecord& add(machine::TaskId id, Rank rank, Urgency urgency);
  TaskRecord& spawn(Value goal, Rank rank, Urgency urgency);

  void add_time(TaskRecord& task, Duration took, bool made_sparks);

  // Since it last made a spark, whether it is still live or not.
  [[nodiscard]] uint64_t made_bytes(const TaskRecord& task) const;

  // Whether it has any to update.
  [[nodiscard]] bool has_thunks(const TaskRecord& task) const;

  void block(TaskRecord& task, const machine::Outcome& outcome);
  void classify_wait(TaskRecord& task, TaskRecord* owner, bool is_remote);
  void hurry(Value blackhole, TaskRecord* owner, TaskRecord& waiter);

  // These are called under the lock.
  TaskRecord& make_record(machine::TaskId id);
  // Gives the task's attempter its verdict, and returns it detached.
  TaskRecord& conclude(TaskRecord& task, Value verdict);
  void give_up(TaskRecord& task, Value verdict);
  void set_deadline(TaskRecord& task, Time now);
  // An attempt's verdict, if it waits for itself.
  [[nodiscard]] std::optional<Value> verdict_of_cycle(const TaskRecord& task) const;
  void remove(TaskRecord& task);
  // Takes it out of wherever it is counted.
  void detach(TaskRecord& task);
  // Makes a task that is detached ready, or sets it aside.
  void enqueue(TaskRecord& task, bool is_fresh);
  // After its urgency or its rank has changed.
  void requeue(TaskRecord& task);
  Claim claim_due(const TaskRecord& task);
  // Gives the task whose urgency this has changed, if any.
  static TaskRecord* replace_claim(TaskRecord& task, Claim claim);
  void renew_claim(TaskRecord& task);
  // After the task's urgency has changed. It may be null.
  void pass_on_urgency(TaskRecord* task);
  void claim_for_peer(Value blackhole, Urgency level);
  void on_token(uint64_t token, bool takes_one);
  void note_remote_wait(const TaskRecord& task);

  machine::Machine& machine_;
  mutable std::vector<Seat> seats_;
  std::array<std::atomic<TaskRecord*>, kShelves> shelves_{};
  std::atomic<TaskRecord*> root_ = nullptr;
  size_t most_in_turns_ = SIZE_MAX;
  Counts counts_;
  alignas(heap::kCacheLineBytes) Stalls stalls_;
  alignas(heap::kCacheLineBytes) std::atomic<uint32_t> blocked_ = 0;

  alignas(heap::kCacheLineBytes) mutable SpinLock lock_;
  std::array<absl::btree_set<Ticket>, 3> ready_;  // By band.
  int64_t turns_ = 0;
  News news_;
  std::vector<TaskRecord*> paused_;
  std::multimap<Time, Stamp> overdue_at_;  // Attempts that have blocked, or made attempts.
  std::atomic<Time> next_overdue_ = kNever;
  std::vector<std::vector<TaskRecord>> storage_;
  std::atomic<uint32_t> stall_address_ = 0;
  uint64_t wasted_ = 0;
};

}  // namespace lazuli::sched
