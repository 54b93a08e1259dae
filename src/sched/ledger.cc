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
constexpr int kSavedParts = 8;
constexpr int kFirstRestParts = 8;
// A job that has so far been twice as fast as on one node rests so many times less.
constexpr int kHasteAhead = 4;
// Of the loss while a large input is sent, only one part in so many counts.
constexpr int kInvestedParts = 4;
// That holds for so much in all, beside the job's age when it first sent one.
constexpr Duration kFirstInvestment = 250ms;

}  // namespace

Ledger::Ledger(Time start, int64_t width) : start_(start), width_(width), balance_(kFirstBudget * width) {}

void Ledger::gain(Duration work) {
  balance_ += work;
  profit_ += work;
  gained_ += work;
}

void Ledger::gain_perhaps(Duration work) {
  gained_ += work;
  balance_ = std::max(balance_, std::min(balance_ + work, budget()));
}

Duration Ledger::budget() const { return kFirstBudget * width_ + age_ / kParts; }

void Ledger::set_investing(bool is_investing, Time now) {
  if (is_investing && !capital_) capital_ = age_ + kFirstInvestment * width_;
  is_investing_ = is_investing && *capital_ > Duration{} && failures_ <= 1;
  has_invested_ = has_invested_ || is_investing_;
  if (is_investing_) rests_until_ = now + kFirstBudget;
}

void Ledger::lose(Duration time) {
  if (is_investing_) {
    *capital_ -= time;
    time /= kInvestedParts;
  }
  balance_ -= time;
  profit_ -= time;
  lost_ += time;
}

void Ledger::forgive() {
  spread();
  balance_ = std::max(balance_, age_ / kSavedParts);
}

Ledger::State Ledger::step(Duration pending, Time now) {
  const Duration age = (now - start_) * width_;
  balance_ += age / kParts - std::exchange(age_, age) / kParts;
  const Duration budget = this->budget();
  balance_ = std::min(balance_, budget + age / kSavedParts);

  if (state_ == State::kSpreading) {
    if (gained_ > lost_ + budget) failures_ = 0;
    if (balance_ + pending / kParts < Duration{}) rest(pending, now);
    return state_;
  }
  const Duration debt = lost_ - gained_;
  const bool grows = debt > debt_at_rest_ + budget / 2;
  if (grows && debt >= next_call_ && !is_investing_) {
    state_ = State::kCallingIn;
    is_call_due_ = true;
    next_call_ = debt + budget / 4;
  }
  if (failures_ > 1 || (grows && !has_invested_))
    rests_until_ = std::max(rests_until_, rest_began_ + debt / width_ * kParts / haste());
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
  rests_until_ = now + std::max((now - start_) / kFirstRestParts / haste(), 2 * kFirstBudget);
}

int Ledger::haste() const { return profit_ > age_ ? kHasteAhead : 1; }

void Ledger::spread() {
  state_ = State::kSpreading;
  has_invested_ = false;
  gained_ = lost_ = {};
}

}  // namespace lazuli::sched
