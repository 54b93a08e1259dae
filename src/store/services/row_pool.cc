#include "store/services/row_pool.h"

#include <algorithm>

#include "store/batch.h"
#include "store/rows.h"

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

void RowPool::learn(double seconds) {
  mean_seconds_ += (seconds - mean_seconds_) / static_cast<double>(std::min(++timed_, kRowsInMean));
}

// Batches grow no faster than the evidence for them, and shrink towards the end, so that all threads finish
// together.
std::vector<uint32_t> RowPool::choose_followers(const Rows& rows, size_t threads) {
  std::vector<uint32_t> followers;
  const std::optional<uint32_t> first = first_free();
  if (!first || states_.size() <= kLargestUnbatchedSweep) return followers;
  const size_t most = std::min({kMostFollowers, timed_, free_ / (2 * threads)});
  const uint32_t last = rows.last_rows(page_of(rows, *first));
  double planned_seconds = 2 * mean_seconds_;
  for (uint32_t row = *first;
       row <= last && followers.size() < most && planned_seconds <= seconds(kUsualBatch); ++row) {
    if (state(row) != State::kFree) continue;
    followers.push_back(row);
    planned_seconds += mean_seconds_;
  }
  return followers;
}

}  // namespace lazuli::store
