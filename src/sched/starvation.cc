// The part of Tasks that gives up an evaluation which has hardly done anything but wait.
//
// Note [Starved tasks]
// A task is starved if it is blocked or dormant now, and has run for a small part of its life. To begin one
// of its thunks again elsewhere then wastes less than has been lost already. Evaluating copies of cheap
// thunks is as good as waiting for them, since the lender may have their values. A task that has made sparks
// is never starved, since its own time says nothing of theirs.
#include <algorithm>
#include <mutex>

#include "sched/tasks.h"

namespace lazuli::sched {

void Tasks::on_cheap_work(machine::TaskId id, Duration time) {
  if (TaskRecord* task = held(); task != nullptr && task->id == id) task->ran_on_copies += time;
}

bool Tasks::is_starved(const TaskRecord& task, Duration least_age, Time now) const {
  const Duration own_work = task.ran.load() - task.ran_on_copies;
  const bool waits = machine_.task(task.id).state == machine::Task::State::Blocked ||
                     (task.state == State::kAside && task.aside == Aside::kDormant) ||
                     own_work < task.ran_on_copies;
  const Duration age = now - task.began_at;
  return waits && !task.is_root && task.attempter == nullptr && task.sparks_made == 0 && age >= least_age &&
         own_work * 4 <= age;
}

std::optional<Value> Tasks::abandon(Value blackhole, Duration least_age, Time now) {
  TaskRecord* outer = find(blackhole.header().task());
  if (outer == nullptr || !is_starved(*outer, least_age, now)) return std::nullopt;
  const std::optional<machine::Machine::Detached> detached = machine_.detach(outer->id, blackhole);
  if (!detached) return std::nullopt;
  machine_.set_weak(detached->task, true);
  adopt_dormant(detached->task);
  TaskRecord& inner = *find(detached->task);
  inner.began_at = outer->began_at;
  inner.ran = outer->ran.load();
  inner.ran_on_copies = outer->ran_on_copies;
  if (outer->aside != Aside::kDormant)
    abandoned_time_ += std::max(inner.ran.load() - inner.ran_on_copies, Duration{});

  const std::scoped_lock guard(lock_);
  detach(*outer);
  ++outer->interruptions;
  outer->grain.reset();
  // With nothing left to update, it would only fetch the value.
  if (!has_thunks(*outer)) {
    outer->aside = Aside::kDormant;
    outer->may_sleep = true;
    outer->own_urgency = Urgency::kSpeculative;
  }
  enqueue(*outer, /*is_fresh=*/true);
  return detached->blackhole;
}

}  // namespace lazuli::sched
