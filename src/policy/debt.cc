#include "policy/debt.h"

#include <algorithm>
#include <utility>

#include "policy/whim.h"

namespace lazuli::policy {
namespace {

// A longer wait is for long sparks. Those that are untimed have earned nothing to set against it.
constexpr Duration kAftermath = 250ms;
constexpr Duration kUntimedAftermath = 20ms;
constexpr Duration kMostDebt = 8s;  // Or credit.
constexpr int kForgivenParts = 24;  // Of the time that passes.
constexpr int kSurchargeParts = 3;
// Copies also cost their decoding and their collection, which nothing measures.
constexpr int kWorthPercent = 70;

constexpr Duration kNotableDebt = 20ms;
constexpr Duration kFetchingPerByte = 10ns;
constexpr size_t kLeastShardBytes = size_t{8} << 10;

}  // namespace

void Debt::add(Duration loss) { debt_ = std::clamp(debt_ + loss, -kMostDebt, kMostDebt); }

void Debt::on_lent(Duration work, Time now) {
  lent_at_ = now;
  aftermath_ = work > Duration{} ? kAftermath : kUntimedAftermath;
  add(-work * kWorthPercent / 100 / width_);
}

void Debt::book(Duration moved, size_t idle, Time now) {
  const Time from = std::exchange(booked_at_, now);
  if (debt_ > kNotableDebt) time_in_debt_ += std::min(now - from, kForgivenParts * debt_);
  const Duration aftermath =
      std::max(std::min(now, lent_at_ + aftermath_) - std::max(from, lent_at_), Duration{});
  const Duration moving = moved - std::exchange(moved_, moved);
  const Duration wait = std::max(aftermath, std::min(moving, now - from));
  const Duration cost = moving + wait * std::exchange(idle_, static_cast<int64_t>(idle));
  add(cost / width_ - (debt_ > Duration{} ? std::min((now - from) / kForgivenParts, debt_) : Duration{}));
}

Duration Debt::surcharge() const {
  if (const std::optional<uint64_t> any = whim()) return *any % 4 == 1 ? kUntimedAftermath : Duration{};
  if (!kDebt) return {};
  return std::max(debt_, kDebt.is_forced() ? kNotableDebt : Duration{}) / kSurchargeParts;
}

// The shards of a list may be more than the root can hold. A mean says little of any other spark.
size_t Debt::least_drawing_bytes(Duration each, bool is_in_list) const {
  const Duration price = surcharge();
  if (is_in_list) return price > each ? kLeastShardBytes : 0;
  return price > std::min(each, kNotableDebt) ? kLeastShardBytes + price / kFetchingPerByte : 0;
}

}  // namespace lazuli::policy
