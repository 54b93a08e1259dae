#include "policy/ledger.h"

#include <algorithm>
#include <utility>

#include "policy/whim.h"

namespace lazuli::policy {
namespace {

// The loss may be one part in so many of the time. What is under way when a rest begins may lose as much
// again.
constexpr int kParts = 24;
// What any trial may lose: a few rounds in which nodes wake, and fetch their first inputs.
constexpr Duration kFirstBudget = 40ms;
// A job that is not ahead of one node saves up only this part of its age for a later phase.
constexpr int kSavedParts = 4;
// The rest of the other nodes' collections is taken to be for copies.
constexpr int kCollectedParts = 2;
constexpr int kRestGrowthBits = 2;
constexpr int kBriefRestParts = 8;
constexpr int kMostFailures = 4;

}  // namespace

Ledger::Ledger(Time start, size_t width)
    : start_(start), booked_until_(start), width_(static_cast<double>(width)), balance_(kFirstBudget) {}

void Ledger::book(const Effort& effort, Duration collected, Time now) {
  if (now <= booked_until_) return;
  const Duration period = now - std::exchange(booked_until_, now);
  const Duration spread = std::max(period - collected, 1ns);
  const double threads = std::clamp(seconds(effort.work + effort.overhead) / seconds(spread), 1.0, width_);
  const Duration alone =
      std::chrono::duration_cast<Duration>(effort.work / threads) + effort.collected / kCollectedParts;
  const Duration gain = is_open_ ? std::max(alone - spread, -effort.overhead) : Duration{};
  profit_ += gain;
  trial_profit_ += gain;
  // A phase that gains leaves its data spread, and a rest in the next would draw that to the root.
  balance_ = std::min(balance_ + gain + period / kParts,
                      kFirstBudget + std::clamp(profit_, age() / kSavedParts, age()));
  if (trial_profit_ > kFirstBudget + age() / kParts) {
    failures_ = 0;
    trial_profit_ = {};
  }
}

void Ledger::forgive() { balance_ = std::max(balance_, kFirstBudget + age() / kSavedParts); }

void Ledger::reopen() { is_open_ = true; }

Duration Ledger::judge(Duration pending) {
  if (const std::optional<uint64_t> any = whim()) return *any % 8 == 1 ? kFirstBudget : Duration{};
  if (balance_ + std::chrono::duration_cast<Duration>(pending / width_) / kParts >= Duration{}) return {};
  const Duration loss = std::max(-std::exchange(trial_profit_, {}), kFirstBudget);
  // A job that is well ahead can afford to keep trying.
  const bool is_ahead = profit_ > age();
  const Duration rest = std::min(loss * (1 << kRestGrowthBits * failures_),
                                 is_ahead ? age() / kBriefRestParts : loss + 2 * age());
  failures_ = std::min(failures_ + 1, is_ahead ? 1 : kMostFailures);
  balance_ = kFirstBudget;
  is_open_ = false;
  return rest;
}

}  // namespace lazuli::policy
