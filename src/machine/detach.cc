// Splitting a task in two, so that one of its thunks can get its value some other way.
//
// The frames above that thunk's cannot just be dropped: their blackholes have lost their variables, and other
// tasks may need them. So they become a task of their own, which its owner need never run.
#include <mutex>

#include "machine/joint.h"
#include "machine/machine.h"

namespace lazuli::machine {

std::optional<Machine::Detached> Machine::detach(TaskId id, Value blackhole) {
  Task& outer = tasks_[id];
  const Task::State state = outer.state;
  if ((state != Task::State::Yielded && state != Task::State::Blocked && state != Task::State::Attempting) ||
      outer.operation || is_joint(blackhole))
    return std::nullopt;
  const TaskId inner_id = spawn(outer.value);
  Task& inner = tasks_[inner_id];
  const Value substitute = heap_.allocate(blackhole_of(inner_id));
  substitute.pointer(0) = {};
  if (!outer.stack.split(blackhole, substitute, inner.stack)) {
    free_task(inner_id);
    return std::nullopt;
  }
  inner.state = state;
  inner.kernel_call = std::move(outer.kernel_call);
  outer.awaited = Value{};
  outer.value = blackhole;
  outer.state = Task::State::Blocked;
  mark_dirty(self(), id);

  // Whoever waits must find the new owner.
  const std::scoped_lock lock(outer.lock);
  const auto hand_over = [&](Value thunk, TaskId owner) {
    outer.watches.wake(thunk, self().woken);
    thunk.set_header(is_joint(thunk) ? as_joint(blackhole_of(owner)) : blackhole_of(owner));
  };
  inner.stack.for_each_thunk(SIZE_MAX, [&](Value thunk, uint32_t /*address*/) {
    if (thunk.header().is_blackhole()) hand_over(thunk, inner_id);
    return true;
  });
  hand_over(blackhole, kClaimant);
  return Detached{inner_id, substitute};
}

}  // namespace lazuli::machine
