#include "sched/ledger.h"

#include <algorithm>
#include <utility>

namespace lazuli::sched {
namespace {

// The loss may be one part in so many of the time alone.
constexpr int kParts = 16;
// What any job may lose: about what it takes to start the other nodes.
constexpr Duration kFirstBudget = 15ms;
// Gains beyond this part of the job's age are not saved up for a later phase.
constexpr int kSavedParts = 4;
constexpr int kFirstRestParts = 8;

}  // namespace

Ledger::Ledger(Time start, int64_t width) : start_(start), width_(width), balance_(kFirstBudget * width) {}

void Ledger::gain(Duration work) {
  balance_ += work;
  gained_ += work;
}

void Ledger::lose(Duration time) {
  balance_ -= time;
  lost_ += time;
}

void Ledger::forgive() {
  spread();
  balance_ = std::max(balance_, age_ / kSavedParts);
}

Ledger::State Ledger::step(Duration pending, Time now) {
  const Duration age = (now - start_) * width_;
  balance_ += age / kParts - std::exchange(age_, age) / kParts;
  const Duration budget = kFirstBudget * width_ + age / kParts;
  balance_ = std::min(balance_, budget + age / kSavedParts);

  if (state_ == State::kSpreading) {
    if (gained_ > lost_ + budget) failures_ = 0;
    if (balance_ + pending / kParts < Duration{}) rest(pending, now);
    return state_;
  }
  const Duration debt = lost_ - gained_;
  const bool grows = debt > debt_at_rest_ + budget / 2;
  if (grows && debt >= next_call_) {
    state_ = State::kCallingIn;
    is_call_due_ = true;
    next_call_ = debt + budget / 4;
    if (failures_ == 1 && has_invested_) rests_until_ = now + first_rest(now);
  }
  if (failures_ > 1 || (grows && !has_invested_))
    rests_until_ = std::max(rests_until_, rest_began_ + debt / width_ * kParts);
  if (balance_ + pending / kParts >= std::max(debt, budget) && pending > 2 * pending_at_rest_) {
    spread();
  } else if (now >= rests_until_ || debt < debt_at_rest_ - budget / 4) {
    spread();
    balance_ = std::max(balance_, budget / 2);
  }
  return state_;
}

void Ledger::rest(Duration pending, Time now) {
  pending_at_rest_ = pending;
  state_ = State::kResting;
  ++failures_;
  ++rests_;
  next_call_ = debt_at_rest_ = lost_ - gained_;
  rest_began_ = now;
  rests_until_ = now + first_rest(now);
}

Duration Ledger::first_rest(Time now) const {
  return std::max((now - start_) / kFirstRestParts, 2 * kFirstBudget);
}

void Ledger::spread() {
  state_ = State::kSpreading;
  has_invested_ = false;
  gained_ = lost_ = {};
}

}  // namespace lazuli::sched
