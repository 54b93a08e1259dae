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
    if (balance_ + pending / kParts < Duration{}) rest(now);
    return state_;
  }
  const Duration debt = lost_ - gained_;
  const bool grows = debt > debt_at_rest_ + budget / 2;
  if (grows && debt >= next_call_) {
    state_ = State::kCallingIn;
    is_call_due_ = true;
    next_call_ = debt + budget / 4;
  }
  if (failures_ > 1 || grows) rests_until_ = std::max(rests_until_, rest_began_ + debt / width_ * kParts);
  if (now >= rests_until_ || debt < debt_at_rest_ - budget / 4) {
    spread();
    balance_ = std::max(balance_, budget / 2);
  }
  return state_;
}

void Ledger::rest(Time now) {
  state_ = State::kResting;
  ++failures_;
  ++rests_;
  next_call_ = debt_at_rest_ = lost_ - gained_;
  rest_began_ = now;
  rests_until_ = now + std::max((now - start_) / kFirstRestParts, 2 * kFirstBudget);
}

void Ledger::spread() {
  state_ = State::kSpreading;
  gained_ = lost_ = {};
}

}  // namespace lazuli::sched
