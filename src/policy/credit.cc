#include "policy/credit.h"

#include <algorithm>

#include "policy/whim.h"

namespace lazuli::policy {
namespace {

// Sealing is no quicker, whatever the link.
constexpr double kMostBytesPerSecond = 300e6;
// A longer wait is for something else, such as a collection or a node without a core.
constexpr Duration kLongestWait = 20ms;
constexpr int64_t kGain = 2;

}  // namespace

int64_t credit_bytes(const Reading& reading) {
  if (const std::optional<uint64_t> any = whim())
    return std::min(static_cast<int64_t>(*any >> 40 >> *any % 24), reading.most_bytes);
  // Its round trip counts as a wait begins, so that the request can spend it.
  const Duration waited = static_cast<int64_t>(reading.waits) * std::min(reading.round_trip, kLongestWait) +
                          std::clamp(reading.waited - reading.round_trip, Duration{}, kLongestWait);
  const double moved_bytes = std::min(reading.link_bytes_per_second, kMostBytesPerSecond) * seconds(waited);
  const int64_t earned_bytes =
      kGain * (static_cast<int64_t>(moved_bytes) + static_cast<int64_t>(reading.decoded_bytes));
  return std::min(reading.credit_bytes + earned_bytes, reading.most_bytes);
}

}  // namespace lazuli::policy
