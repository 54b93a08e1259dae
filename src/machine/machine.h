// One job's evaluators on one node: its heap, its tasks, its sparks and its top-level constants. It has no
// policy: its owner chooses which task runs where, and says what a placeholder stands for.
//
// Every call is thread-safe under heap::Heap::Access, and acts for heap::this_evaluator(). A call that names
// a task must not race with a run of that task, except for awaited() and Task::state. The machines of a
// process share its evaluators, and each evaluator runs one task at a time.
//
//   spawn --> ready --run--> Finished, Failed (the task is gone)
//               ^     '----> Yielded, Blocked, NeedsInput
//               '------------------'   run again; a task whose wait is not over just blocks again
//
// A task that fails, or is ended from outside, leaves its blackholes behind. Whoever enters one fails in the
// same way.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/spin_lock.h"
#include "code/abi.h"
#include "code/object.h"
#include "heap/heap.h"
#include "machine/board.h"
#include "machine/cells.h"
#include "machine/evaluator.h"
#include "machine/failure.h"
#include "machine/handlers.h"
#include "machine/interceptor.h"
#include "machine/opener.h"
#include "machine/private_thunks.h"
#include "machine/remote_kind.h"
#include "machine/sampler.h"
#include "machine/saved_task.h"
#include "machine/spark_pool.h"
#include "machine/task.h"
#include "machine/task_table.h"
#include "machine/watches.h"
#include "memo/service.h"
#include "table/service.h"

namespace lazuli {
class Disk;
}

namespace lazuli::machine {

class Bales;
class StoredData;

// Called from inside Machine::run, by one evaluator at a time. It may allocate, but not collect or run.
class Host {
 public:
  virtual ~Host() = default;
  // The first use here of a top-level constant. Given its fresh thunk, returns that, or a Remote to stand for
  // it.
  virtual Value constant(Value thunk) { return thunk; }
  // What the program writes to its log. It may come from several evaluators at once.
  virtual void log(std::string_view /*text*/) {}
  // An InputPiece, empty from the end of its file on; or nothing if it must be fetched first.
  virtual std::optional<std::string_view> input_chunk(uint64_t index) = 0;
};

struct Options {
  heap::Options heap;
  std::vector<std::string> arguments;
  // If not 0, a run ends after this many safe points, which makes it repeatable, and slow.
  uint64_t safe_points_per_run = 0;
  std::vector<std::string> files;  // Each one's attached_name.
  Board::Options board;
  Disk* disk = nullptr;      // Null for none.
  std::vector<Hash> blocks;  // The job's, among which are its kernels. They are mapped before any task runs.
  uint64_t first_stored_file = UINT64_MAX;  // As in InputPiece. The later ones are stored data too.
};

class Machine : private heap::Roots {
 public:
  Machine(Options options, Host& host);
  ~Machine() override;

  heap::Heap& heap() { return heap_; }
  Board& board() { return board_; }
  Cells& cells() { return cells_; }
  Bales& bales() { return *bales_; }
  StoredData& stored_data() { return *stored_data_; }
  table::Service& tables() { return tables_; }
  memo::Service& memo() { return memo_; }
  [[nodiscard]] size_t evaluators() const { return evaluators_.size(); }
  SparkPool& sparks() { return self().sparks; }
  SparkPool& sparks(size_t evaluator) { return evaluators_[evaluator]->sparks; }

  // Tasks. An id may be used again once its task is gone.

  // A task that evaluates `goal` to its head. For a job's root, the goal is heap().allocate(the entry's
  // header).
  TaskId spawn(Value goal);
  // Collects if that is due, or waits for another evaluator's stop.
  void safe_point() { heap_.needs_collection() ? heap_.collect() : heap_.safe_point(); }
  // Passes no safe point. Returns within a nursery's worth of allocation, or soon after interrupt() or
  // Heap::should_stop(). A cycle of waits among this machine's own blackholes fails with Reason::Loop.
  // If it throws, as when a check of the job's data fails, no task should be run again.
  Outcome run_slice(TaskId id, Goals* goals = nullptr);
  Outcome run(TaskId id, Goals* goals = nullptr) {
    safe_point();
    return run_slice(id, goals);
  }
  // Makes the run that is under way on an evaluator end once it has made a spark. Safe from any thread.
  static void ask_for_sparks(size_t evaluator);
  // While this is set, this evaluator's runs also end just after their first spark.
  void set_yields_at_spark(bool yields) { self().yields_at_spark = yields; }
  // Whether interrupt() came during this evaluator's last run, or before it.
  [[nodiscard]] bool was_interrupted() const { return self().was_interrupted; }
  // About how long its runs have waited for other tasks' thunks since the last call. Zero if runs repeat.
  Duration take_waited();
  // For a task that is Attempting. One that has been ended meanwhile keeps its failure.
  void give_verdict(TaskId id, Value verdict) {
    if (tasks_[id].state == Task::State::Attempting) tasks_[id].value = verdict;
  }
  // Ends a task from outside, with a Failure.
  void fail(TaskId id, Value failure);
  // The second counts as holding what the first did, less what a major collection that follows at once frees.
  void pass_on_hoard(TaskId from, TaskId to);
  // Takes the evaluation of one of its blackholes away from a task that has stopped, and gives it to a new
  // task, which would update a new blackhole. The old one is left as try_claim() leaves a thunk, and the old
  // task goes on by entering it. An attempt that it waited for is overdue to the new one. Gives nothing if
  // the task has no frame for it.
  struct Detached {
    TaskId task;
    Value blackhole;
  };
  std::optional<Detached> detach(TaskId id, Value blackhole);
  // A major collection removes a weak task that has started if nothing else can reach any of its blackholes.
  void set_weak(TaskId id, bool weak) { tasks_[id].is_weak.store(weak, std::memory_order_relaxed); }
  // Whether the job is known to wait for what the calling evaluator runs next: see SideTurn.
  void set_is_needed(bool is_needed) { self().is_needed = is_needed; }
  void set_goals(TaskId id, std::shared_ptr<Goals> goals) { tasks_[id].goals = std::move(goals); }
  // The weak tasks removed since the last call. Until it, their ids are not used again, and a run of one only
  // yields.
  std::vector<TaskId> take_abandoned();
  // For snapshots. The first throws Error unless the task has stopped. The second gives a weak task.
  [[nodiscard]] SavedTask save(TaskId id) const;
  TaskId restore(SavedTask saved);
  [[nodiscard]] const Task& task(TaskId id) const { return tasks_[id]; }
  [[nodiscard]] TaskId task_ids() const { return tasks_.size(); }  // Every id is below this.
  // What a task is blocked on, inspected. The answer may be out of date at once.
  [[nodiscard]] std::optional<Value> awaited(TaskId id) const;
  [[nodiscard]] size_t stack_bytes() const;  // Of all tasks, when they last stopped.
  // Of the calls of kernels that are under way, likewise.
  [[nodiscard]] size_t kernel_bytes() const { return kernel_calls_.bytes(); }
  // When the oldest of those began. The evaluators must be stopped.
  [[nodiscard]] std::optional<Time> first_kernel_call() const;
  // Frees a task's call, which begins again when the task next runs.
  void drop_kernel_call(TaskId id) { tasks_[id].kernel_call.reset(); }

  // How many runs there have been. Any of them may have dropped a reference, without allocating.
  [[nodiscard]] uint64_t runs() const;
  [[nodiscard]] bool counts_safe_points() const { return options_.safe_points_per_run > 0; }
  // Those of this evaluator's last run, if Options::safe_points_per_run has them counted.
  [[nodiscard]] uint64_t safe_points_passed() const {
    return options_.safe_points_per_run - self().safe_points_left;
  }

  // Makes the run that is under way on an evaluator of this process, or else its next one, yield. Safe from
  // any thread, and in a signal handler.
  static void interrupt(size_t evaluator = 0);
  // From inside a run: ends it at its next safe point.
  void request_yield() { self().request_yield(); }
  // Not while any task runs. Null is none.
  void set_sampler(Sampler* sampler) { sampler_ = sampler; }
  void set_opener(Opener* opener) { opener_ = opener; }
  void set_interceptor(Interceptor* interceptor, Interceptor::Codes codes) {
    interceptor_ = interceptor;
    intercepted_ = codes;
  }

  // Objects.

  // Follows indirections, and gives the Failure for a failed task's blackhole, and the key for a Cell. What
  // remains was evaluated, or was a thunk, a live task's blackhole (header().task()), a Remote or a Failure.
  [[nodiscard]] Value inspect(Value value) const;
  // Likewise, but every Cell gives kSpentKey. It is for those who pass nothing on: see Note [Cells].
  [[nodiscard]] Value peek(Value value) const;
  // An object that blocks whoever enters it. The caller fills pointer(i) and raw(i).
  Value make_remote(uint32_t pointers, uint32_t raws, RemoteKind kind = RemoteKind::Placeholder);
  // Takes a thunk that nobody has entered away from the evaluators, and gives the header that it had. It is
  // then a blackhole of kClaimant, with its variables intact. Call resolve() or unclaim() soon, and before
  // the next safe point: whoever enters it meanwhile spins.
  std::optional<Header> try_claim(Value thunk);
  static void unclaim(Value thunk, Header header) { thunk.set_header(header); }
  // Turns a Remote, a claimed thunk, or a thunk that no evaluator can be entering, into a link to `value`,
  // which must not lead back to it, and wakes its watchers.
  void resolve(Value object, Value value);
  // Likewise for a Remote that other evaluators may be resolving. Returns false if one has.
  bool try_resolve(Value remote, Value value);
  // Puts `token` in some evaluator's take_woken(), once, when a live blackhole or a Remote is updated,
  // resolved or failed; at once, if the object is neither. It does not keep the object alive.
  void watch(Value object, uint64_t token);
  // What this evaluator's runs and calls have woken.
  std::vector<uint64_t> take_woken() { return std::exchange(self().woken, {}); }

  // What the program has printed since the last call.
  std::string take_output();
  // It needs no Access.
  [[nodiscard]] bool has_output() const { return has_output_; }

 private:
  // A task that ran just before the last collection.
  struct Promoter {
    TaskId id;
    size_t evaluator;
  };

  friend Reply handle_call(uint64_t* hp, uint64_t call, uint64_t a, uint64_t b) noexcept;

  [[nodiscard]] Evaluator& self() const { return *evaluators_[heap::this_evaluator()]; }

  // calls.cc
  void enter(Evaluator& self, Task& task);
  void set_registers(Evaluator& self);
  std::optional<uint64_t> serve(Evaluator& self, uint64_t call, uint64_t a, uint64_t b);
  bool renew_limit(Evaluator& self);
  [[nodiscard]] bool must_stop(const Evaluator& self) const;
  std::optional<uint64_t> claim_slowly(Evaluator& self, Value thunk);
  std::optional<uint64_t> read_input(Evaluator& self, uint64_t index);
  std::optional<uint64_t> begin_operation(Evaluator& self, Task& task, const LongOperation& operation);
  std::optional<uint64_t> await_operation(Evaluator& self, Task& task);
  // Calls `wait` with a limit until it gives something, or the evaluator is wanted elsewhere.
  template <typename Wait>
  auto wait_briefly(const Task& task, const Wait& wait);
  std::optional<uint64_t> show(Evaluator& self, Primitive primitive, uint64_t a, uint64_t b);
  bool puts_off(Evaluator& self, Primitive primitive, uint64_t a, uint64_t b);
  std::optional<uint64_t> allocate_now(Evaluator& self, Task& task);
  uint64_t constant(uint64_t slot, Header header);

  // edens.cc
  bool try_eden(Evaluator& self);
  [[nodiscard]] bool may_stay_in_eden(uint64_t call, uint64_t a, uint64_t b) const;
  void leave_eden_for(Evaluator& self, uint64_t call, uint64_t& a, uint64_t& b);
  // Some of the roots may be null.
  void leave_eden(Evaluator& self, std::initializer_list<Value*> roots, bool has_blocked);
  static void drain_sparks(Evaluator& self, bool has_blocked);
  void drain_writes(Evaluator& self);

  // waits.cc
  std::optional<uint64_t> block_on(Evaluator& self, Value object);
  Value spin_on(Evaluator& self, Value object, Time end);
  [[nodiscard]] bool leads_to(Value object, TaskId id) const;
  static void serve_requests(Evaluator& self);
  static void poll_requests(Evaluator& self);
  void link(Value object, Value value);

  // machine.cc
  void end_run(Evaluator& self, Task& task);
  void leave_failure(Evaluator& self, TaskId id, Value failure);
  void mark_dirty(Evaluator& self, TaskId id);
  void empty_task(Evaluator& self, Task& task);
  void free_task(TaskId id);
  void credit_promotions();
  void credit_growth(bool is_major);

  void trace(heap::Collector& collector) override;
  void trace_part(heap::Collector& collector, size_t evaluator) override;
  bool trace_dependents(heap::Collector& collector) override;
  void sweep_part(const heap::Collector& collector, size_t evaluator) override;
  void sweep(heap::Collector& collector) override;
  void trace_task(Evaluator& self, TaskId id, heap::Collector& collector);

  Options options_;
  Host& host_;
  Board board_{options_.board};
  Sampler* sampler_ = nullptr;
  Opener* opener_ = nullptr;
  Interceptor* interceptor_ = nullptr;
  Interceptor::Codes intercepted_{};
  heap::Heap heap_;
  table::Service tables_{heap_, options_.disk, options_.board.key_range};
  memo::Service memo_{heap_, options_.disk, memo::scramble(options_.board.key_range), [this](Value thunk) {
                        const Value value = peek(thunk);
                        return is_failure(value) && reason_of(value) != Reason::Error;
                      }};
  std::vector<std::unique_ptr<Evaluator>> evaluators_;
  PrivateThunks private_thunks_{heap_};
  KernelCalls kernel_calls_{heap_, host_, options_.blocks, options_.board.clock};
  TaskTable tasks_;
  heap::Region constants_;
  mutable Cells cells_;
  std::unique_ptr<Bales> bales_;
  std::unique_ptr<StoredData> stored_data_;
  uint64_t credited_bytes_ = 0;
  heap::Statistics before_major_;  // As the last major collection began.
  uint64_t weight_ = 0;            // What was added before it, until its growth has been credited.
  std::vector<Promoter> promoters_;
  std::atomic<bool> has_output_ = false;

  alignas(64) SpinLock remotes_lock_;
  Watches remote_watches_;

  alignas(64) std::mutex mutex_;  // For the host, and all that follows.
  std::vector<uint32_t> constant_slots_;
  bool has_young_constants_ = false;
  std::vector<TaskId> abandoned_;
  std::string output_;
};

}  // namespace lazuli::machine
