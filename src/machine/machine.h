// One job's evaluator on one node: its heap, its tasks, its sparks and its top-level constants. It has no
// policy: its owner chooses which task runs, and says what a placeholder stands for.
//
// Not thread-safe, except interrupt(). All the machines of a process run on one thread, one at a time.
//
//   spawn --> ready --run--> Finished, Failed (the task is gone)
//               ^     '----> Yielded, Blocked, NeedsInput
//               '------------------'   run again; a task whose wait is not over just blocks again
//
// A task that fails, or is ended from outside, leaves its blackholes behind. Whoever enters one fails in the
// same way.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "code/abi.h"
#include "code/object.h"
#include "heap/heap.h"
#include "machine/failure.h"
#include "machine/spark_pool.h"
#include "machine/task.h"
#include "machine/watches.h"

namespace lazuli::machine {

// Called from inside Machine::run. It may allocate, but not collect or run.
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

// Gives a task one goal after another, which costs far less than a task for each. Called from inside
// Machine::run, when the last goal has its value. It may not allocate, collect or run.
class Goals {
 public:
  virtual ~Goals() = default;
  virtual std::optional<Value> next_goal() = 0;
};

struct Options {
  heap::Options heap;
  std::vector<std::string> arguments;
  // If not 0, a run ends after this many safe points, which makes it repeatable, and slow.
  uint64_t safe_points_per_run = 0;
  std::vector<std::string> files;  // Each one's attached_name.
};

struct Outcome {
  enum class Kind : uint8_t {
    Yielded,     // The nursery is full, the output is large, a watch has woken, or someone interrupted.
    Finished,    // `value` is the goal's value.
    Failed,      // `value` is a Failure.
    Blocked,     // `value` is a Remote, or another task's blackhole.
    NeedsInput,  // `value.payload()` is the chunk.
  };
  Kind kind = Kind::Yielded;
  Value value;
};

class Machine : private heap::Roots {
 public:
  Machine(Options options, Host& host);
  ~Machine() override;

  heap::Heap& heap() { return heap_; }
  SparkPool& sparks() { return sparks_; }

  // Tasks. An id may be used again once its task is gone.

  // A task that evaluates `goal` to its head. For a job's root, the goal is heap().allocate(the entry's
  // header).
  TaskId spawn(Value goal);
  // Collects first if that is due. Returns within a nursery's worth of allocation, or soon after interrupt().
  // A cycle of waits among this machine's own blackholes fails with Reason::Loop.
  Outcome run(TaskId id, Goals* goals = nullptr);
  // While this is set, a run also ends just after its first spark.
  void set_yields_at_spark(bool yields) { yields_at_spark_ = yields; }
  // Whether interrupt() came during the last run, or before it.
  [[nodiscard]] bool was_interrupted() const { return was_interrupted_; }
  // Ends a task from outside, with a Failure.
  void fail(TaskId id, Value failure);
  // A major collection removes a weak task that has started if nothing else can reach any of its blackholes.
  void set_weak(TaskId id, bool weak);
  // The weak tasks removed since the last call. Their ids are not used again before it.
  std::vector<TaskId> take_abandoned();
  [[nodiscard]] const Task& task(TaskId id) const { return *tasks_[id]; }
  [[nodiscard]] size_t stack_bytes() const { return stack_bytes_; }  // Of all tasks.

  // How many runs there have been. Any of them may have dropped a reference, without allocating.
  [[nodiscard]] uint64_t runs() const { return runs_; }
  // Those of the last run, if Options::safe_points_per_run has them counted.
  [[nodiscard]] uint64_t safe_points_passed() const {
    return options_.safe_points_per_run - safe_points_left_;
  }

  // Makes the run that is under way in this process, or else the next one, yield. Safe from any thread.
  static void interrupt();

  // Objects.

  // Follows indirections, and gives the Failure for a failed task's blackhole. What remains is evaluated, or
  // is a thunk, a live task's blackhole (header().task()), a Remote or a Failure.
  [[nodiscard]] Value inspect(Value value) const;
  // An object that blocks whoever enters it. The caller fills pointer(i) and raw(i); header().extra() is
  // `subkind`.
  Value make_remote(uint32_t pointers, uint32_t raws, uint8_t subkind = 0);
  // Turns a thunk or a Remote into a link to `value`, which must not lead back to it, and wakes its watchers.
  void resolve(Value object, Value value);
  // Puts `token` in take_woken(), once, when a live blackhole or a Remote is updated, resolved or failed. It
  // does not keep the object alive.
  void watch(Value object, uint64_t token);
  std::vector<uint64_t> take_woken() { return watches_.take_woken(); }

  // What the program has printed since the last call.
  std::string take_output() { return std::exchange(output_, {}); }

 private:
  struct Reply {
    uint64_t* hp;  // Null ends the run.
    uint64_t result;
  };

  static Reply handle_call(uint64_t* hp, uint64_t call, uint64_t a, uint64_t b, uint64_t c) noexcept;
  std::optional<uint64_t> serve(uint64_t call, uint64_t a, uint64_t b);
  std::nullopt_t stop(Outcome::Kind kind, Value value = {});
  std::nullopt_t block_on(Value object);
  std::optional<uint64_t> read_input(uint64_t index);
  std::optional<uint64_t> await_operation(Task& task);
  uint64_t constant(uint64_t slot, Header header);
  void update(Value thunk, Value value);
  void enter(Task& task);
  void request_yield();
  void drain_logs(uintptr_t stack_base);
  void mark_dirty(TaskId id);
  void collect();
  void free_task(TaskId id);

  void trace(heap::Collector& collector) override;
  bool trace_dependents(heap::Collector& collector) override;
  void sweep(heap::Collector& collector) override;
  void trace_task(TaskId id, heap::Collector& collector);

  Options options_;
  Host& host_;
  heap::Heap heap_;
  SparkPool sparks_;
  Watches watches_;
  heap::Region constants_;
  std::vector<uint32_t> constant_slots_;
  bool has_young_constants_ = false;
  std::vector<std::unique_ptr<Task>> tasks_;
  std::vector<TaskId> free_ids_;
  std::vector<TaskId> dirty_;  // The tasks that may hold young objects.
  std::vector<TaskId> abandoned_;
  TaskId current_ = 0;  // The task that runs, or ran last.
  bool must_yield_ = false;
  bool yields_at_spark_ = false;
  size_t stack_bytes_ = 0;
  uint64_t safe_points_left_ = 0;
  uint64_t runs_ = 0;
  Goals* goals_ = nullptr;
  bool was_interrupted_ = false;
  Outcome outcome_;
  std::string output_;
};

}  // namespace lazuli::machine
