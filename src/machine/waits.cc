// Waiting for blackholes and Remotes.
//
// Note [Sharing thunks]
//
// One compare-and-swap of the header decides who evaluates a thunk, unless private_thunks.h rules a race out.
// From then on only the thread that runs its owner writes it, so an update is two plain stores: the value,
// and then the header.
//
// A waiter therefore cannot mark the blackhole of a running task. It takes the owner's lock, and then:
//
//   the header has changed    it is woken at once
//   the owner is not running  it marks the blackhole Watched itself
//   the owner is running      it leaves a request, and lowers the owner's heap limit
//
// The owner serves requests at its next safe point, and under the same lock as it stops running: it marks
// what is still its blackhole, and wakes the waiters of what is not. The update of a Watched blackhole goes
// to the runtime. tests/model/thunk.pml checks this, with the store buffers of x86.
#include <absl/cleanup/cleanup.h>

#include <mutex>

#include "base/error.h"
#include "machine/machine.h"
#include "machine/spill/bales.h"

namespace lazuli::machine {
namespace {

// About what it costs to block and be woken.
constexpr Duration kSpinTime = 3us;
constexpr Duration kEvacuationTime = 20us;

bool is_owned(Value object, TaskId id) {
  const Header header = object.header();
  return header.is_blackhole() && header.task() == id;
}

}  // namespace

Value Machine::inspect(Value value) const {
  while (!value.is_evaluated()) {
    const Header header = value.header();
    if (header.is_link()) {
      value = value.pointer(0);
      continue;
    }
    if (header.kind() == Kind::Cell) return cells_.key_of(value);
    if (!header.is_blackhole()) break;
    const Task& owner = tasks_[header.task()];
    if (owner.state != Task::State::Failed) break;
    // Or else the owner had finished, and another task with its id has failed.
    if (!is_owned(value, header.task())) continue;
    LAZULI_CHECK_JOB(is_failure(owner.value));
    return owner.value;
  }
  return value;
}

Value Machine::peek(Value value) const {
  value = follow(value);
  return !value.is_immediate() && is_state(value) ? Value::nullary(kSpentKey) : inspect(value);
}

std::optional<Value> Machine::awaited(TaskId id) const {
  const Value object = tasks_[id].awaited;
  return object.is_immediate() ? std::nullopt : std::optional(inspect(object));
}

Duration Machine::take_waited() {
  const Duration waited = std::exchange(self().waited, {});
  return counts_safe_points() ? Duration{} : waited;
}

std::optional<uint64_t> Machine::block_on(Evaluator& self, Value object) {
  if (is_spilled(object) && !bales_->open(object)) {
    self.request_yield();  // The heap has grown.
    return self.continue_at(abi::address(abi::Stub::Force), object);
  }
  if (opener_ != nullptr && object.kind() == Kind::Remote) {
    const size_t woken = self.woken.size();
    const bool has_opened = opener_->open(object);
    if (self.woken.size() != woken) self.request_yield();
    if (has_opened) return self.continue_at(abi::address(abi::Stub::Force), object);
  }
  const Time began = now();
  const absl::Cleanup count = [&] { self.waited += now() - began; };
  const bool is_cell = object.kind() == Kind::Cell;
  object = spin_on(self, inspect(object), began + kSpinTime);
  if (object.is_evaluated() && !is_cell) self.backoff.after_collision(began, self.registers);
  if (object.is_evaluated()) return object.bits;
  const Header header = object.header();
  if (header.kind() == Kind::Failure) return self.stop(Outcome::Kind::Failed, object);
  if (header.is_thunk() || header.is_link()) return self.continue_at(abi::address(abi::Stub::Force), object);
  // Each wait is published and then checked, so the last task to join a cycle sees all of it.
  self.task->awaited = object;
  if (leads_to(object, self.current))
    return self.stop(Outcome::Kind::Failed, make_failure(heap_, Reason::Loop, kLoopMessage));
  return self.stop(Outcome::Kind::Blocked, object);
}

// Most thunks are quick, so while another thread is evaluating this one, it is cheaper to wait than to block.
Value Machine::spin_on(Evaluator& self, Value object, Time end) {
  if (object.is_evaluated() || evaluators_.size() == 1) return object;
  const Header header = object.header();
  if (!header.is_blackhole() || header.task() == self.current) return object;
  const Task& owner = tasks_[header.task()];
  for (bool has_asked = false; is_owned(object, header.task()); cpu_relax()) {
    private_thunks_.notice();
    if (abi::Registers* runner = nullptr;
        !has_asked && object.header() == deferred_by(header.task()) && (runner = owner.runner) != nullptr) {
      has_asked = runner->is_eden_wanted = true;
      runner->heap_limit = 0;
      end += kEvacuationTime;
    }
    if ((owner.runner == nullptr && header.task() != kClaimant) || now() > end) return object;
  }
  return inspect(object);
}

// Whether a chain of waits goes from the object to a blackhole of the task, which has stopped. If so, no task
// in the chain can move: each still held its blackhole after it was seen to wait for the next.
bool Machine::leads_to(Value object, TaskId id) const {
  for (size_t steps = 0; steps <= 2 * size_t{tasks_.size()} && !object.is_evaluated(); ++steps) {
    const Header header = object.header();
    if (header.is_link()) {
      object = follow(object);
      continue;
    }
    if (!header.is_blackhole()) break;
    if (header.task() == id) return true;
    const Value next = tasks_[header.task()].awaited;
    if (is_owned(object, header.task())) object = next;
  }
  return false;
}

void Machine::watch(Value object, uint64_t token) {
  const Header header = object.is_evaluated() ? Header{} : object.header();
  if (header.kind() == Kind::Remote) {
    const std::scoped_lock lock(remotes_lock_);
    if (object.kind() == Kind::Remote) return remote_watches_.add(object, token);
  } else if (header.is_blackhole() && header.task() != kClaimant) {
    Task& owner = tasks_[header.task()];
    const std::scoped_lock lock(owner.lock);
    if (is_owned(object, header.task()) && owner.state != Task::State::Failed) {
      abi::Registers* const runner = owner.runner;
      if (runner == nullptr) return owner.watches.add(object, token);
      owner.requests.push_back({object, token});
      if (!owner.has_requests.exchange(true)) runner->heap_limit = 0;
      return;
    }
  }
  self().woken.push_back(token);
}

// Under the running task's lock.
void Machine::serve_requests(Evaluator& self) {
  Task& task = *self.task;
  for (const auto& [object, token] : task.requests) {
    if (is_owned(object, self.current)) {
      task.watches.add(object, token);
    } else {
      self.woken.push_back(token);
      self.must_yield = true;
    }
  }
  task.requests.clear();
  task.has_requests.store(false, std::memory_order_relaxed);
}

void Machine::poll_requests(Evaluator& self) {
  if (!self.task->has_requests) return;
  const std::scoped_lock lock(self.task->lock);
  serve_requests(self);
}

Value Machine::make_remote(uint32_t pointers, uint32_t raws, RemoteKind kind) {
  LAZULI_CHECK_JOB(pointers <= kMaxFields && raws < kMaxFields);
  const Value remote = heap_.allocate(remote_header(kind, pointers, raws));
  remote.raw(raws) = Value{}.bits;
  return remote;
}

std::optional<Header> Machine::try_claim(Value thunk) {
  if (thunk.is_evaluated()) return std::nullopt;
  private_thunks_.share(thunk);
  return claim(thunk, kClaimant);
}

void Machine::resolve(Value object, Value value) {
  value = follow(value);
  LAZULI_CHECK_JOB(!object.is_evaluated() && value != object);
  if (object.kind() != Kind::Remote) {
    LAZULI_CHECK_JOB(is_owned(object, kClaimant) || try_claim(object));
    return link(object, value);
  }
  LAZULI_CHECK_JOB(try_resolve(object, value));
}

bool Machine::try_resolve(Value remote, Value value) {
  const std::scoped_lock lock(remotes_lock_);
  if (remote.kind() != Kind::Remote) return false;
  remote_watches_.wake(remote, self().woken);
  link(remote, follow(value));
  return true;
}

void Machine::link(Value object, Value value) {
  heap_.write(object.pointer(0), value);
  object.set_header(value.is_evaluated() ? abi::kIndirection : abi::kAlias);
}

}  // namespace lazuli::machine
