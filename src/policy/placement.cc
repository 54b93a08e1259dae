#include "policy/placement.h"

#include <algorithm>
#include <numeric>

#include "policy/whim.h"

namespace lazuli::policy {
namespace {

// To pack and unpack, and to collect the copy. At any lower price, the copies make more sparks look cheap.
constexpr Duration kPriceOfObject = 400ns;
// A wait shows only how long other sparks take, and this one may be no more than a look at its input.
constexpr int kWaitParts = 128;
// The thief pays most of that price, while the lender gets on with a long list. But the lender's part must
// stay under the spark's own time.
constexpr int64_t kMostWorth = 8;

// If no node has one part in so many of an input, the spark fetches nearly as much wherever it runs.
constexpr size_t kScatteredParts = 3;

// Of a spark's time.
constexpr int kFirstDelayParts = 16;
constexpr Duration kLongestFirstDelay = 8ms;
constexpr Duration kLongestDelay = 1s;
// The delay doubles with so many more tasks for each thread, even if some are ending.
constexpr size_t kStallsPerDoubling = 16;

}  // namespace

std::optional<size_t> best_home(std::span<const size_t> bytes, size_t here) {
  if (bytes.empty()) return std::nullopt;
  if (const std::optional<uint64_t> any = whim())
    return *any % 2 == 0 ? std::nullopt : std::optional(*any / 2 % bytes.size());
  const auto most = std::ranges::max_element(bytes);
  return *most > here && kScatteredParts * *most > std::reduce(bytes.begin(), bytes.end())
             ? std::optional(most - bytes.begin())
             : std::nullopt;
}

size_t affordable_objects(Duration each, size_t turns, Duration wait) {
  if (const std::optional<uint64_t> any = whim()) return *any % 2 == 0 ? SIZE_MAX / 2 : 0;
  const int64_t worth = std::clamp<int64_t>(static_cast<int64_t>(turns), 1, kMostWorth);
  return (each * worth + wait / kWaitParts) / kPriceOfObject;
}

Duration stall_delay(const Stall& stall) {
  constexpr size_t kMostDoublings = 24;
  if (!kStalls || stall.tasks < stall.width) return {};
  if (const std::optional<uint64_t> any = whim()) return *any % 2 == 0 ? Duration{} : kLongestFirstDelay;
  const Duration first = stall.each > Duration{} ? std::min(stall.each / kFirstDelayParts, kLongestFirstDelay)
                                                 : kLongestFirstDelay;
  const size_t doublings = 2 * stall.extra_starts + stall.tasks / (kStallsPerDoubling * stall.width);
  return std::min(first * (1 << std::min(doublings, kMostDoublings)), kLongestDelay);
}

}  // namespace lazuli::policy
