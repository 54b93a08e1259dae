// The part of Tasks that says which tasks hold memory, and ends them. MemoryGuard says when.
#include <algorithm>
#include <mutex>
#include <tuple>
#include <utility>

#include "machine/attempt.h"
#include "machine/eviction.h"
#include "sched/local/tasks.h"

namespace lazuli::sched {

uint64_t Tasks::made_bytes(const TaskRecord& task) const {
  return machine_.task(task.id).promoted_bytes - task.promoted_before_bytes + task.born_old_bytes;
}

uint64_t Tasks::hoard_bytes(const TaskRecord& task) const {
  const uint64_t stack_bytes = machine_.task(task.id).stack.bytes();
  if (task.ran.load() == Duration{}) return stack_bytes;
  const uint64_t live_bytes = machine_.heap().statistics().live_bytes;
  const uint64_t growth_bytes = live_bytes - std::min(live_bytes, task.live_before_bytes);
  return std::min(made_bytes(task), growth_bytes) + stack_bytes;
}

// What a stack points to cannot be spilled, so many tasks that take turns can fill a node with their buffers.
bool Tasks::should_finish_held() const {
  constexpr Duration kMostTurn = 100ms;
  const TaskRecord* task = held();
  return waiting(Band::kUrgent) > most_in_turns_ && task != nullptr && band(*task) == Band::kUrgent &&
         task->ran_this_turn < kMostTurn;
}

std::vector<TaskRecord*> Tasks::hoarders() const {
  std::vector<TaskRecord*> found = all();
  std::erase_if(found, [](const TaskRecord* task) { return urgency(*task) == Urgency::kDemanded; });
  std::ranges::sort(found, std::greater{},
                    [&](const TaskRecord* task) { return std::pair(hoard_bytes(*task), task->id); });
  return found;
}

// A demanded task that may sleep is an attempt, or was one. Which of those is demanded just now says nothing
// of which will win, so they go by size alone, after the sparks. The heap's growth is no bound on theirs: the
// attempt before may have left as much garbage.
std::vector<TaskRecord*> Tasks::victims(uint64_t least_bytes) const {
  std::vector<TaskRecord*> found = all();
  const auto bytes = [&](const TaskRecord* task) {
    if (!task->may_sleep || task->ran.load() == Duration{}) return hoard_bytes(*task);
    return made_bytes(*task) + machine_.task(task->id).own_bytes();
  };
  std::erase_if(found, [&](const TaskRecord* task) {
    return bytes(task) < least_bytes || (urgency(*task) == Urgency::kDemanded && !task->may_sleep);
  });
  std::ranges::sort(found, std::greater{}, [&](const TaskRecord* task) {
    const uint64_t size = task->may_sleep ? machine::held_bytes(machine_, task->id) : bytes(task);
    return std::tuple(!task->may_sleep, size, task->id);
  });
  return found;
}

std::optional<Stamp> Tasks::evict(TaskRecord& task, Value failure, int round) {
  std::optional<Stamp> spared;
  if (const std::optional<machine::TaskId> id = machine::spare_inner_frames(machine_, task.id, round)) {
    adopt_dormant(*id);
    TaskRecord& inner = *find(*id);
    inner.began_at = task.began_at;
    inner.ran = task.ran.load();
    inner.born_old_bytes = made_bytes(task);
    inner.promoted_before_bytes = 0;
    inner.live_before_bytes = task.live_before_bytes;
    spared = stamp(inner);
  }
  if (task.attempter != nullptr) {
    const std::scoped_lock guard(lock_);
    enqueue(conclude(task, machine::kAttemptFull), /*is_fresh=*/true);
  }
  fail(task, failure);
  return spared;
}

}  // namespace lazuli::sched
