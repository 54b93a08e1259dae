#include "store/services/row_pool.h"

#include <algorithm>

namespace lazuli::store {
namespace {

// The store starts so many one by one in under a second.
constexpr size_t kLargestUnbatchedSweep = 256;
constexpr size_t kRowsInMean = 32;

}  // namespace

void RowPool::set(uint32_t row, State state) {
  const State before = std::exchange(states_.at(row - 1), state);
  if (before == State::kFree) --free_;
  if (before == State::kEnded) --ended_;
  if (state == State::kEnded) ++ended_;
  if (state != State::kFree) return;
  ++free_;
  least_free_ = std::min(least_free_, row);
}

std::optional<uint32_t> RowPool::first_free() {
  if (free_ == 0) return std::nullopt;
  while (state(least_free_) != State::kFree) ++least_free_;
  return least_free_;
}

void RowPool::release(uint32_t row, Time now, Duration grace) {
  if (!has(row) || (state(row) != State::kBatched && state(row) != State::kAwaited)) return;
  set(row, grace > Duration{} ? State::kAwaited : State::kFree);
  if (grace > Duration{}) awaited_.emplace_back(now + grace, row);
}

void RowPool::free_overdue(Time now) {
  for (; !awaited_.empty() && awaited_.front().first <= now; awaited_.pop_front()) {
    const uint32_t row = awaited_.front().second;
    if (state(row) == State::kAwaited) set(row, State::kFree);
  }
}

void RowPool::learn(double seconds) {
  mean_seconds_ += (seconds - mean_seconds_) / static_cast<double>(std::min(++timed_, kRowsInMean));
}

bool RowPool::suits_batches(Duration patience) const {
  return states_.size() > kLargestUnbatchedSweep && 2 * mean_seconds_ < seconds(patience);
}

}  // namespace lazuli::store
