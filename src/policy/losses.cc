#include "policy/losses.h"

#include <algorithm>

namespace lazuli::policy {
namespace {

constexpr double kRememberedLosses = 8;
// A repair seldom needs all of the stake.
constexpr int kStakePerPrice = 3;
constexpr uint32_t kFreeFutileRuns = 3;
constexpr uint32_t kMostDoublings = 16;

Duration scaled(Duration time, double factor) { return std::chrono::duration_cast<Duration>(time * factor); }

}  // namespace

LossRecord LossRecord::after(Duration time, double more_losses) const {
  LossRecord next = *this;
  const double kept = kRememberedLosses / std::max(losses + more_losses, kRememberedLosses);
  next.losses = (losses + more_losses) * kept;
  next.watched = scaled(watched + time, kept);
  return next;
}

// The first loss may well be the only one, so it counts for half.
std::optional<Duration> LossRecord::time_between_losses() const {
  if (losses < 1) return std::nullopt;
  return scaled(watched, 1 / (losses - 0.5));
}

Duration stake_of(Duration reported, Duration work) {
  constexpr Duration kLeastStakeOfValues = 15s;
  return reported < kUnboundedStake ? std::min(reported, work) : std::max(work, kLeastStakeOfValues);
}

// A run that had only just begun has shown no pace.
bool is_held_up_by_repair(Effort before, Effort since) {
  constexpr Duration kLeastTime = 2s;
  constexpr double kLeastShareOfPace = 0.6;
  return before.time < kLeastTime || since.work_seconds * seconds(before.time) <
                                         kLeastShareOfPace * before.work_seconds * seconds(since.time);
}

bool lives_in_memo_tables(uint64_t memo_bytes, uint64_t heap_bytes) {
  constexpr uint64_t kNegligibleBytes = uint64_t{1} << 20;
  return memo_bytes > heap_bytes + kNegligibleBytes;
}

bool should_go_back(Duration stake, Duration price, uint32_t futile_runs) {
  if (kGoingBack.setting() != Switch::Setting::kDefault) return kGoingBack && stake > Duration{};
  const uint32_t doublings = std::min(futile_runs - std::min(futile_runs, kFreeFutileRuns), kMostDoublings);
  return price < stake / (kStakePerPrice << doublings);
}

bool should_go_back_from_dead_end(Duration work, Duration price) { return kGoingBack && price < work; }

}  // namespace lazuli::policy
