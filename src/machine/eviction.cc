#include "machine/eviction.h"

#include <algorithm>

#include "machine/joint.h"

namespace lazuli::machine {

uint64_t held_bytes(const Machine& machine, TaskId id) {
  return machine.task(id).held_bytes + machine.task(id).own_bytes();
}

std::optional<TaskId> spare_inner_frames(Machine& machine, TaskId id, int round) {
  if (round + 1 >= kEvictionRounds) return std::nullopt;
  const Stack& stack = machine.task(id).stack;
  size_t thunks = 0;
  stack.for_each_thunk(SIZE_MAX, [&](Value /*thunk*/, uint32_t /*address*/) { return ++thunks > 0; });
  size_t spared = thunks - std::min(size_t{1} << 2 * round, (thunks + 1) / 2);
  // The hoard may be the recursion itself, so the later rounds come down to the innermost thunk at any depth.
  if (round >= 2) spared = std::min(spared, size_t{1} << 3 * (kEvictionRounds - 2 - round));
  if (spared == 0) return std::nullopt;
  std::optional<Value> outermost;
  stack.for_each_thunk(SIZE_MAX, [&](Value thunk, uint32_t /*address*/) {
    if (thunk.header().is_blackhole() && !is_joint(thunk)) outermost = thunk;
    return --spared > 0;
  });
  const std::optional<Machine::Detached> inner = outermost ? machine.detach(id, *outermost) : std::nullopt;
  if (!inner || !outermost) return std::nullopt;
  machine.resolve(*outermost, inner->blackhole);
  machine.set_weak(inner->task, true);
  machine.pass_on_hoard(id, inner->task);
  return inner->task;
}

}  // namespace lazuli::machine
