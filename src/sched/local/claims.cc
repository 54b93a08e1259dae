// The part of Tasks that passes urgency along waits: see Note [Urgency].
//
// A task waits for one thing, so it has one claim at most, and a change travels down one chain.
#include <algorithm>
#include <utility>

#include "sched/local/tasks.h"

namespace lazuli::sched {

// A blackhole's owner may have no record yet: it evaluates ahead of a packet, and may become dormant.
TaskRecord::Claim Tasks::claim_due(const TaskRecord& task) {
  if (task.state != State::kBlocked) return {};
  Urgency level = urgency(task);
  TaskRecord* owner = task.attempt;
  if (owner == nullptr) {
    const Value awaited = machine_.awaited(task.id).value_or(Value{});
    const Header header = awaited.is_evaluated() ? Header{} : awaited.header();
    if (!header.is_blackhole() || header.task() == machine::kClaimant) return {};
    owner = &make_record(header.task());
    if (task.aside != Aside::kDormant && (owner->may_sleep || owner->state == State::kEnded))
      level = std::max(level, Urgency::kAwaited);
  }
  return level == Urgency::kSpeculative ? Claim{} : Claim{owner, level, owner->epoch};
}

TaskRecord* Tasks::replace_claim(TaskRecord& task, Claim claim) {
  const Claim old = task.claim;
  // The blackhole has changed hands, so the task is about to wake.
  if (old.owner != nullptr && claim.owner != old.owner) claim = {};
  task.claim = claim;
  TaskRecord* const owner = old.owner != nullptr ? old.owner : claim.owner;
  if (owner == nullptr) return nullptr;
  const Urgency before = urgency(*owner);
  if (claim.owner != nullptr) ++owner->claims[static_cast<size_t>(claim.level)];
  if (old.owner != nullptr && old.epoch == owner->epoch) --owner->claims[static_cast<size_t>(old.level)];
  return urgency(*owner) == before ? nullptr : owner;
}

void Tasks::renew_claim(TaskRecord& task) { pass_on_urgency(replace_claim(task, claim_due(task))); }

void Tasks::pass_on_urgency(TaskRecord* task) {
  for (; task != nullptr; task = replace_claim(*task, claim_due(*task))) {
    requeue(*task);
    if (task->state != State::kBlocked || urgency(*task) != Urgency::kDemanded) continue;
    const Value awaited = machine_.awaited(task->id).value_or(Value{});
    if (!awaited.is_evaluated() && awaited.kind() == Kind::Remote) note_remote_wait(*task);
  }
}

}  // namespace lazuli::sched
