// A task: a stack, and what to do when it next runs. Only its Machine changes it. Any thread may read the
// atomic fields; the others belong to the evaluator that runs it.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/spin_lock.h"
#include "base/time.h"
#include "code/abi.h"
#include "code/object.h"
#include "machine/allocation.h"
#include "machine/kernel_calls.h"
#include "machine/primitives.h"
#include "machine/side_work.h"
#include "machine/stack.h"
#include "machine/watches.h"

namespace lazuli::machine {

class Goals;

using TaskId = uint32_t;

// The owner of what Machine::try_claim takes. A blackhole's header has 24 bits for its task.
inline constexpr TaskId kClaimant = (1 << 24) - 1;

constexpr Header blackhole_of(TaskId id) {
  return {Header::make(Kind::Blackhole, abi::address(abi::Stub::Blocked)).bits | uint64_t{id} << 32};
}

// A blackhole of the task whose update is deferred: see Note [Edens].
constexpr Header deferred_by(TaskId id) {
  return {Header::make(Kind::Blackhole, abi::address(abi::Stub::Deferred)).bits | uint64_t{id} << 32};
}

// Makes a thunk a task's blackhole, unless it has been entered, and gives the header that it had.
inline std::optional<Header> claim(Value thunk, TaskId id) {
  Header header = thunk.header();
  if (!header.is_thunk() || !__atomic_compare_exchange_n(thunk.object(), &header.bits, blackhole_of(id).bits,
                                                         false, __ATOMIC_ACQ_REL, __ATOMIC_ACQUIRE))
    return std::nullopt;
  return header;
}

// A task drives the searches that it has called. They are under way only while it is.
struct DrivenSearches {
  uint64_t outermost = 0;  // The board of a `minimise`, or 0.
  uint64_t ended = 0;      // Of those.
  uint64_t begun = 0;      // Likewise, but a snapshot does not keep it.
};

struct alignas(64) Task {
  enum class State : uint8_t {
    Free,
    Fresh,       // `value` is the goal.
    Yielded,     // Or running.
    Blocked,     // On `value`.
    NeedsInput,  // `value.payload()` is the chunk.
    Allocating,  // It has yielded before `allocation`, whose operand is `value`.
    Attempting,  // Until it runs again. Its verdict replaces `value`, which is at first "overdue".
    Failed,      // With `value`. The record stays while any of its blackholes does.
    Abandoned,
  };
  // A watch that waits for the running task to set it.
  struct Request {
    Value object;
    uint64_t token;
  };

  void end_operation() {
    operation.reset();
    operation_deaths = lost_turns = 0;
  }

  // What it holds outside the heap.
  [[nodiscard]] size_t own_bytes() const { return stack.bytes() + (kernel_call ? kernel_call->bytes() : 0); }

  std::atomic<State> state = State::Free;
  std::atomic<bool> is_weak = false;
  std::atomic<bool> has_requests = false;
  SpinLock lock;  // For `runner`, `requests`, and `watches` while there is no runner.
  std::atomic<abi::Registers*> runner = nullptr;
  std::atomic<Value> awaited;  // From just before it blocks until it runs again. Otherwise an immediate.
  std::vector<Request> requests;

  Value value;
  Watches watches;  // On its blackholes.
  Stack stack;
  Duration patience{};  // For its last attempt.
  DrivenSearches searches;
  // The long operation whose result a yielded task waits for.
  std::unique_ptr<SideWork> operation;
  LongOperation::Finish finish_operation = nullptr;
  std::unique_ptr<PausedCall> kernel_call;  // See Note [Calls of kernels].
  std::shared_ptr<Goals> goals;             // For a run that is given none. A snapshot drops them.
  Allocation allocation;
  // Its share of the collections that followed its runs: an estimate of the heap that it has built.
  uint64_t promoted_bytes = 0;
  // Its share of what the live data has grown and shrunk by: an estimate of the heap that it holds.
  uint64_t held_bytes = 0;
  // What it has added to the old space since the last major collection, and between the last two.
  uint64_t added_bytes = 0;
  uint64_t added_before_bytes = 0;

  uint16_t last_evaluator = 0;
  // These two count how often its long operation has had to begin again.
  uint8_t operation_deaths = 0;
  uint8_t lost_turns = 0;
  bool is_dirty = false;
  bool is_promoter = false;
  bool is_put_off = false;  // Its last run ended as an Interceptor kept it out of a thunk.
  bool is_reached = false;  // In the major collection under way.
};

}  // namespace lazuli::machine
