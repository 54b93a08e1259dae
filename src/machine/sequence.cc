#include "machine/sequence.h"

#include <algorithm>

#include "machine/attempt.h"

namespace lazuli::machine {

TaskId Sequence::choose() {
  if (!attempts_.empty()) {
    const auto is_overdue = [time = now()](const Attempt& one) { return time - one.start > one.patience; };
    attempts_.erase(std::ranges::find_if(attempts_, is_overdue), attempts_.end());
  }
  TaskId id = attempts_.empty() ? root_ : attempts_.back().task;
  // It may be blocked by an attempt that was overdue, or even by a task that waits for it.
  while (const std::optional<Value> awaited = machine_.awaited(id)) {
    if (awaited->is_evaluated() || !awaited->header().is_blackhole()) break;
    id = awaited->header().task();
  }
  attempts_.erase(std::ranges::find(attempts_, id, &Attempt::waiter), attempts_.end());
  return id;
}

Outcome Sequence::run() {
  machine_.safe_point();
  const TaskId id = choose();
  const Outcome outcome = machine_.run_slice(id);
  machine_.take_abandoned();
  if (outcome.kind == Outcome::Kind::Attempting) {
    attempts_.push_back({id, machine_.spawn(outcome.value), now(), machine_.task(id).patience});
    machine_.set_weak(attempts_.back().task, true);
  }
  if (id == root_ || (outcome.kind != Outcome::Kind::Finished && outcome.kind != Outcome::Kind::Failed))
    return outcome;
  const auto ended = std::ranges::find(attempts_, id, &Attempt::task);
  if (ended != attempts_.end()) machine_.give_verdict(ended->waiter, verdict(outcome, now() - ended->start));
  attempts_.erase(ended, attempts_.end());
  return {};
}

}  // namespace lazuli::machine
