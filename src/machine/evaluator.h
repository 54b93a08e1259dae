// What a Machine keeps for each evaluator. Only that evaluator's thread touches it, apart from the pool of
// sparks, the atomic counts, and a collection.
#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <optional>
#include <string>
#include <vector>

#include "code/abi.h"
#include "code/object.h"
#include "machine/backoff.h"
#include "machine/spark_pool.h"
#include "machine/task.h"

namespace lazuli::machine {

class Machine;

struct Outcome {
  enum class Kind : uint8_t {
    Yielded,     // The nursery is full, the output is large, a watch has woken, or someone interrupted.
    Finished,    // `value` is the goal's value.
    Failed,      // `value` is a Failure.
    Blocked,     // `value` was a Remote, or another task's blackhole.
    NeedsInput,  // `value.payload()` is the chunk.
    Attempting,  // `value` is the goal: see Note [Attempts].
  };
  Kind kind = Kind::Yielded;
  Value value;
};

// Gives a task one goal after another, which costs far less than a task for each. Called from inside
// Machine::run, when the last goal has its value. It may not allocate, collect or run.
class Goals {
 public:
  virtual ~Goals() = default;
  // A goal that is an immediate only ends the run. The task is then as good as fresh, and must not sleep.
  virtual std::optional<Value> next_goal() = 0;
  // Before an Allocation. If not, the task yields, and makes it when it is next run.
  virtual bool may_allocate(size_t /*bytes*/) { return true; }
  // Likewise before it writes to the log or begins a search, which the user would see.
  virtual bool may_show() { return true; }
  virtual void before_run() {}
  virtual void after_run(Outcome::Kind /*kind*/) {}
  // For goals that a task owns, after each of its runs: whether it should go on only once it is needed.
  virtual bool should_sleep(Duration /*took*/, size_t /*made_bytes*/) { return false; }
};

// A number that one thread changes, and any reads.
class Count {
 public:
  void operator+=(uint64_t amount) { value_.store(get() + amount, std::memory_order_relaxed); }
  void operator-=(uint64_t amount) { *this += 0 - amount; }
  [[nodiscard]] uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

struct alignas(128) Evaluator {
  Evaluator(Machine& owner, abi::Registers& own_registers) : machine(owner), registers(own_registers) {}

  // These three are for the calls of a run.
  void request_yield() {
    must_yield = true;
    registers.heap_limit.store(0, std::memory_order_relaxed);
  }
  std::nullopt_t stop(Outcome::Kind kind, Value value = {}) {
    outcome = {kind, value};
    return std::nullopt;
  }
  // The result for a call that is to end as a tail call of `code` (hp, value).
  uint64_t continue_at(uint32_t code, Value value) {
    registers.next_code = code;
    registers.task_stack -= sizeof(uint64_t);
    *reinterpret_cast<uint64_t*>(registers.task_stack) =  // NOLINT(performance-no-int-to-ptr)
        abi::address(abi::Stub::Continue);
    return value.bits;
  }

  Machine& machine;
  abi::Registers& registers;

  // The run that is under way, or was last.
  TaskId current = 0;
  Task* task = nullptr;  // Null if there has been none since the last collection.
  Goals* goals = nullptr;
  bool must_yield = false;
  bool is_needed = true;
  bool yields_at_spark = false;
  bool is_sampled = false;
  bool was_interrupted = false;
  Duration waited{};
  uint64_t safe_points_left = 0;
  Outcome outcome;
  std::exception_ptr trouble;  // From a call, which cannot throw through generated code.
  std::string output;

  Backoff backoff;
  std::vector<uint64_t> woken;
  std::vector<TaskId> spare_ids;
  std::vector<TaskId> dirty;   // Tasks that may hold young objects.
  std::vector<TaskId> traced;  // Those that its part of a collection is tracing.
  Count stack_bytes;           // Only the sum over all evaluators means anything.
  Count runs;
  alignas(128) SparkPool sparks;
};

}  // namespace lazuli::machine
