#include "store/row_reserve.h"

#include <algorithm>
#include <chrono>

#include "store/batch.h"

namespace lazuli::store {
namespace {

constexpr size_t kRowsInMean = 16;
constexpr double kLeastRowSeconds = 1e-4;
// A row is returned once it has waited so many times as long as expected, and so much more.
constexpr double kWaitPerExpected = 2;
constexpr Duration kLeastWait = 100ms;

}  // namespace

void RowReserve::add(RootOrder& deal, size_t lanes, size_t idle_lanes, Time now) {
  Followers& dealt = *deal.mutable_followers();
  for (int place = 0; place < std::min(dealt.numbers_size(), dealt.rows_size()); ++place) {
    const size_t rounds = 1 + entries_.size() / std::max<size_t>(lanes, 1);
    const std::chrono::duration<double> expected(row_seconds_ * static_cast<double>(rounds));
    const Duration wait =
        row_seconds_ > 0 ? std::chrono::duration_cast<Duration>(kWaitPerExpected * expected) : period_;
    entries_.push_back({dealt.numbers(place), std::move(*dealt.mutable_rows(place)),
                        deal.first_start() + place * kReplicas, now + kLeastWait + wait});
    first_due_ = std::min(first_due_, entries_.back().due);
  }
  level_ = entries_.size() - std::min(entries_.size(), idle_lanes);
}

RowReserve::Entry RowReserve::take() {
  Entry entry = std::move(entries_.front());
  entries_.pop_front();
  return entry;
}

void RowReserve::learn(Duration time) {
  row_seconds_ += (seconds(time) - row_seconds_) / static_cast<double>(std::min(++timed_, kRowsInMean));
}

size_t RowReserve::wanted(size_t lanes, size_t idle_lanes) const {
  if (2 * entries_.size() > level_) return 0;
  const double rounds = seconds(period_) / std::max(row_seconds_, kLeastRowSeconds);
  const size_t full = std::min(kMostRowsInDeal, static_cast<size_t>(rounds * static_cast<double>(lanes)));
  return full + idle_lanes - std::min(full + idle_lanes, entries_.size());
}

Time RowReserve::return_due(Time now) {
  if (now < first_due_) return first_due_;
  first_due_ = kNever;
  for (Entry& entry : std::exchange(entries_, {})) {
    if (entry.due <= now) {
      returned_.push_back(entry.number);
    } else {
      first_due_ = std::min(first_due_, entry.due);
      entries_.push_back(std::move(entry));
    }
  }
  return first_due_;
}

}  // namespace lazuli::store
