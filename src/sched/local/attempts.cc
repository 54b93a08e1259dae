// The part of Tasks that serves attempts: see Note [Attempts]. An attempt has its attempter's rank and
// urgency, and its time counts as the attempter's. It is overdue once it has run for as long as its patience,
// or has waited for machine::longest_wait() for a value or for attempts of its own; waiting for its turn does
// not count. One that waits for itself is stuck, and is found so in a time that does not grow with its
// patience.
#include <mutex>

#include "machine/attempt.h"
#include "sched/local/tasks.h"

namespace lazuli::sched {

using machine::Outcome;

namespace {

// An attempt that closes a cycle of waits is found as it blocks. One whose cycle another task closes is found
// so soon.
constexpr Duration kCycleInterval = 100ms;

}  // namespace

void Tasks::begin_attempt(const Outcome& outcome, Duration took, bool made_sparks, Time now) {
  TaskRecord& attempter = *held();
  add_time(attempter, took, made_sparks);
  TaskRecord& task = spawn(outcome.value, attempter.turn_rank(), Urgency::kSpeculative);
  task.attempter = &attempter;
  task.may_sleep.store(true, std::memory_order_relaxed);
  task.patience = machine_.task(attempter.id).patience;
  task.depth.store(attempter.depth + 1, std::memory_order_relaxed);
  const std::scoped_lock guard(lock_);
  attempter.attempt = &task;
  attempter.state = State::kBlocked;
  attempter.wait = Wait::kTask;
  ++blocked_;
  task.state = State::kHeld;
  seat().held = &task;
  renew_claim(attempter);
  if (attempter.attempter != nullptr) set_deadline(attempter, now);
}

void Tasks::adopt_attempt(TaskRecord& attempter, TaskRecord& task, Time now) {
  const std::scoped_lock guard(lock_);
  task.attempter = &attempter;
  task.may_sleep = true;
  task.depth = attempter.depth + 1;
  detach(attempter);
  attempter.attempt = &task;
  attempter.state = State::kBlocked;
  attempter.wait = Wait::kTask;
  ++blocked_;
  renew_claim(attempter);
  if (attempter.attempter != nullptr) set_deadline(attempter, now);
  if (task.attempt != nullptr) set_deadline(task, now);
}

TaskRecord& Tasks::conclude(TaskRecord& task, Value verdict) {
  TaskRecord& attempter = *std::exchange(task.attempter, nullptr);
  attempter.attempt = nullptr;
  attempter.ran = attempter.ran.load() + task.ran.load();
  machine_.give_verdict(attempter.id, verdict);
  detach(attempter);
  return attempter;
}

void Tasks::end_attempt(const Outcome& outcome, Duration took) {
  TaskRecord& task = *held();
  task.ran = task.ran.load() + took;
  const std::scoped_lock guard(lock_);
  TaskRecord& attempter = conclude(task, machine::verdict(outcome, task.ran));
  end();
  if (attempter.aside != Aside::kNo) return enqueue(attempter, /*is_fresh=*/true);
  attempter.state = State::kHeld;
  seat().held = &attempter;
}

void Tasks::give_up(TaskRecord& task, Value verdict) {
  enqueue(conclude(task, verdict), /*is_fresh=*/true);
  // The global heap watches without making a claim.
  if (machine_.task(task.id).watches.empty() && task.aside != Aside::kParked) task.aside = Aside::kDormant;
  if (task.state == State::kBlocked) return renew_claim(task);
  detach(task);
  enqueue(task, /*is_fresh=*/false);
}

void Tasks::account_attempt(const Outcome& outcome, Duration took, bool made_sparks, Time now) {
  TaskRecord& task = *held();
  if (outcome.kind == Outcome::Kind::Yielded && task.ran.load() + took >= task.patience) {
    add_time(task, took, made_sparks);
    const std::scoped_lock guard(lock_);
    return give_up(task, machine::kAttemptOverdue);
  }
  const Stamp blocked = stamp(task);
  account(outcome, took, made_sparks);
  if (outcome.kind == Outcome::Kind::Yielded) return;
  const std::scoped_lock guard(lock_);
  if (task.state != State::kBlocked || task.serial != blocked.serial) return;
  if (const std::optional<Value> stuck = verdict_of_cycle(task)) return give_up(task, *stuck);
  set_deadline(task, now);
}

void Tasks::set_deadline(TaskRecord& task, Time now) {
  if (std::exchange(task.timed_serial, task.serial) == task.serial) return;
  task.deadline = now + machine::longest_wait(task.patience, task.depth) - task.ran.load();
  overdue_at_.emplace(std::min(task.deadline, now + machine::longest_wait(kCycleInterval, task.depth)),
                      stamp(task));
  next_overdue_ = overdue_at_.begin()->first;
}

std::optional<Value> Tasks::verdict_of_cycle(const TaskRecord& task) const {
  const auto next = [](const TaskRecord* at) { return at->attempt != nullptr ? at->attempt : at->blocker; };
  const TaskRecord* at = &task;
  for (size_t steps = blocked();; --steps) {
    if (steps == 0 || at == nullptr || at->state != State::kBlocked) return std::nullopt;
    if ((at = next(at)) == &task) break;
  }
  size_t attempts = 0;
  do {
    // A task whose wait is over is blocked until it is woken.
    const Value awaited = machine_.awaited(at->id).value_or(Value{});
    if (at->attempt != nullptr) {
      ++attempts;
    } else if (awaited.is_evaluated() || !awaited.header().is_blackhole() ||
               awaited.header().task() != at->blocker->id) {
      return std::nullopt;
    }
  } while ((at = next(at)) != &task);
  return attempts == 1 ? machine::kAttemptKnotted : machine::kAttemptStuck;
}

std::optional<machine::TaskId> Tasks::attempt_of(machine::TaskId id) const {
  const TaskRecord* task = find(id);
  return task != nullptr && task->attempt != nullptr ? std::optional(task->attempt->id) : std::nullopt;
}

void Tasks::give_up_stuck(machine::TaskId attempt) {
  const std::scoped_lock guard(lock_);
  TaskRecord* task = find(attempt);
  if (task != nullptr && task->state == State::kBlocked && task->attempter != nullptr)
    give_up(*task, machine::kAttemptStuck);
}

void Tasks::rest_if_overdue(machine::TaskId id) {
  TaskRecord* task = find(id);
  if (task != nullptr && task->may_sleep && task->attempter == nullptr && task->aside == Aside::kNo)
    set_aside(*task, Aside::kDormant);
}

void Tasks::give_up_overdue(Time now) {
  if (now < next_overdue()) return;
  const std::scoped_lock guard(lock_);
  while (!overdue_at_.empty() && overdue_at_.begin()->first <= now) {
    const Stamp blocked = overdue_at_.extract(overdue_at_.begin()).mapped();
    TaskRecord* task = find(blocked.task);
    if (task == nullptr || task->serial != blocked.serial) continue;
    const bool waits = task->state == State::kBlocked && task->attempter != nullptr;
    // Only the innermost attempts of a cycle give way, since their searches may have other ways on.
    const std::optional<Value> stuck =
        waits && task->attempt == nullptr ? verdict_of_cycle(*task) : std::nullopt;
    if (waits && !stuck && now < task->deadline) {
      overdue_at_.emplace(std::min(task->deadline, now + machine::longest_wait(kCycleInterval, task->depth)),
                          blocked);
      continue;
    }
    task->timed_serial = 0;
    if (waits) give_up(*task, stuck.value_or(machine::kAttemptOverdue));
  }
  next_overdue_ = overdue_at_.empty() ? kNever : overdue_at_.begin()->first;
}

}  // namespace lazuli::sched
