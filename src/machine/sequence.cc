#include "machine/sequence.h"

#include <algorithm>

#include "machine/attempt.h"
#include "machine/eviction.h"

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
  const auto stuck = std::ranges::find(attempts_, id, &Attempt::waiter);
  if (stuck != attempts_.end()) machine_.give_verdict(id, kAttemptStuck);
  attempts_.erase(stuck, attempts_.end());
  return id;
}

Outcome Sequence::run() {
  machine_.safe_point();
  const TaskId id = choose();
  const Outcome outcome = machine_.run_slice(id);
  forget_abandoned();
  if (outcome.kind == Outcome::Kind::Attempting) {
    attempts_.push_back({id, machine_.spawn(outcome.value), now(), machine_.task(id).patience});
    machine_.set_weak(attempts_.back().task, true);
    others_.insert(attempts_.back().task);
  }
  if (id == root_ || (outcome.kind != Outcome::Kind::Finished && outcome.kind != Outcome::Kind::Failed))
    return outcome;
  on_ended(id, outcome);
  return {};
}

void Sequence::forget_abandoned() {
  for (const TaskId id : machine_.take_abandoned()) others_.erase(id);
}

void Sequence::on_ended(TaskId id, const Outcome& outcome) {
  others_.erase(id);
  const auto ended = std::ranges::find(attempts_, id, &Attempt::task);
  if (ended != attempts_.end()) machine_.give_verdict(ended->waiter, verdict(outcome, now() - ended->start));
  attempts_.erase(ended, attempts_.end());
}

std::vector<TaskId> Sequence::evict(const std::vector<TaskId>& victims, size_t limit_bytes, int round) {
  const Value failure =
      make_failure(machine_.heap(), Reason::Memory,
                   fmt::format("out of memory: the program holds more than {} MiB", limit_bytes >> 20));
  std::vector<TaskId> left;
  for (const TaskId id : victims) {
    if (const std::optional<TaskId> inner = spare_inner_frames(machine_, id, round)) {
      others_.insert(*inner);
      left.push_back(*inner);
    }
    machine_.fail(id, failure);
    on_ended(id, {Outcome::Kind::Failed, failure});
  }
  machine_.heap().collect(true);
  forget_abandoned();
  std::erase_if(left, [&](TaskId id) { return !others_.contains(id); });
  return left;
}

bool Sequence::make_room(size_t limit_bytes) {
  heap::Heap& heap = machine_.heap();
  const auto fits = [&] {
    return heap.statistics().live_bytes + machine_.stack_bytes() + machine_.kernel_bytes() <= limit_bytes;
  };
  if (fits() || others_.empty()) return fits();
  heap.collect(true);
  forget_abandoned();
  for (int turn = 0; !fits() && !others_.empty(); ++turn) {
    std::vector<TaskId> victims(others_.begin(), others_.end());
    std::ranges::sort(victims, std::greater{}, [&](TaskId id) { return held_bytes(machine_, id); });
    if (turn < kLoneVictims) victims.resize(1);
    for (int round = 0; !fits() && !victims.empty(); ++round) victims = evict(victims, limit_bytes, round);
  }
  return fits();
}

}  // namespace lazuli::machine
