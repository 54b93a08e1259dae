#include "machine/sequence.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "machine/attempt.h"
#include "machine/eviction.h"

namespace lazuli::machine {

std::optional<Sequence::Link> Sequence::link_after(TaskId id) const {
  if (const auto attempt = attempt_of_.find(id); attempt != attempt_of_.end())
    return Link{.task = attempt->second, .is_attempt = true};
  const std::optional<Value> awaited = machine_.awaited(id);
  if (!awaited || awaited->is_evaluated() || !awaited->header().is_blackhole()) return std::nullopt;
  return Link{.task = awaited->header().task()};
}

void Sequence::extend(Link link) {
  link.joined_at = worked_;
  if (!chain_.empty()) {
    link.depth = chain_.back().depth;
    link.first_due = chain_.back().first_due;
  }
  if (link.is_attempt) {
    const Attempt& attempt = attempts_.at(link.task);
    link.first_due =
        std::min(link.first_due, worked_ + longest_wait(attempt.patience, ++link.depth) - attempt.ran);
  }
  places_.emplace(link.task, chain_.size());
  chain_.push_back(link);
}

void Sequence::cut(size_t length) {
  for (; chain_.size() > length; chain_.pop_back()) {
    const Link& link = chain_.back();
    if (link.is_attempt) attempts_.at(link.task).ran += worked_ - link.joined_at;
    places_.erase(link.task);
  }
}

void Sequence::conclude(TaskId task, Value verdict) {
  if (const auto place = places_.find(task); place != places_.end() && chain_[place->second].is_attempt)
    cut(place->second);
  const TaskId waiter = attempts_.extract(task).mapped().waiter;
  attempt_of_.erase(waiter);
  machine_.give_verdict(waiter, verdict);
}

void Sequence::give_up_overdue() {
  const auto due =
      std::ranges::partition_point(chain_, [&](const Link& link) { return link.first_due >= worked_; });
  if (due != chain_.end()) return conclude(due->task, kAttemptOverdue);
  const Link& last = chain_.back();
  if (!has_yielded_ || !last.is_attempt) return;
  if (const Attempt& attempt = attempts_.at(last.task);
      attempt.ran + worked_ - last.joined_at > attempt.patience)
    conclude(last.task, kAttemptOverdue);
}

TaskId Sequence::choose() {
  if (chain_.empty()) extend({.task = root_});
  // Only the last task has run, so only the wait for that can be over.
  if (chain_.size() > 1 && !link_after(chain_[chain_.size() - 2].task)) {
    cut(chain_.size() - 1);
    has_yielded_ = false;
  }
  give_up_overdue();
  while (const std::optional<Link> next = link_after(chain_.back().task)) {
    const auto place = places_.find(next->task);
    if (place == places_.end()) {
      extend(*next);
      continue;
    }
    // The machine has failed any cycle without an attempt. The innermost one gives way, as on a node.
    const auto cycle = chain_ | std::views::drop(place->second + 1) | std::views::reverse;
    const auto stuck = std::ranges::find_if(cycle, &Link::is_attempt);
    LAZULI_CHECK_JOB(next->is_attempt || stuck != cycle.end());
    const bool is_knotted =
        std::ranges::count(cycle, true, &Link::is_attempt) + (next->is_attempt ? 1 : 0) == 1;
    conclude(next->is_attempt ? next->task : stuck->task, is_knotted ? kAttemptKnotted : kAttemptStuck);
  }
  return chain_.back().task;
}

Outcome Sequence::run() {
  machine_.safe_point();
  forget_abandoned();
  const TaskId id = choose();
  const Time start = attempts_.empty() ? Time{} : now();
  const Outcome outcome = machine_.run_slice(id);
  if (!attempts_.empty()) worked_ += now() - start;
  has_yielded_ = outcome.kind == Outcome::Kind::Yielded;
  forget_abandoned();
  if (outcome.kind == Outcome::Kind::Attempting) {
    const TaskId task = machine_.spawn(outcome.value);
    machine_.set_weak(task, true);
    others_.insert(task);
    attempts_.emplace(task, Attempt{id, machine_.task(id).patience});
    attempt_of_.emplace(id, task);
  }
  if (id == root_ || (outcome.kind != Outcome::Kind::Finished && outcome.kind != Outcome::Kind::Failed))
    return outcome;
  forget(id, outcome);
  return {};
}

void Sequence::forget_abandoned() {
  for (const TaskId id : machine_.take_abandoned()) forget(id, std::nullopt);
}

void Sequence::forget(TaskId id, const std::optional<Outcome>& outcome) {
  others_.erase(id);
  if (const auto place = places_.find(id); place != places_.end()) cut(place->second);
  if (const auto inner = attempt_of_.extract(id)) attempts_.erase(inner.mapped());
  if (const auto own = attempts_.find(id); own != attempts_.end())
    conclude(id, outcome ? verdict(*outcome, own->second.ran) : kAttemptOverdue);
}

std::vector<TaskId> Sequence::evict(const std::vector<TaskId>& victims, size_t limit_bytes, int round) {
  const Value failure =
      make_failure(machine_.heap(), Reason::Memory,
                   fmt::format("out of memory: the program holds more than {} MiB", limit_bytes >> 20));
  std::vector<TaskId> left;
  cut(0);  // Thunks change hands.
  for (const TaskId id : victims) {
    if (const std::optional<TaskId> inner = spare_inner_frames(machine_, id, round)) {
      others_.insert(*inner);
      left.push_back(*inner);
    }
    machine_.fail(id, failure);
    forget(id, Outcome{Outcome::Kind::Failed, failure});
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
