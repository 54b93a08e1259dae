// How many of its node's cores a worker may use, and how many it could. It lies in memory that the two share,
// and the node takes `wanted` only for a claim. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>

namespace lazuli::worker {

struct Grant {
  [[nodiscard]] bool is_news(uint32_t count) const { return count < least_wanted || count > most_wanted; }

  // These are the node's. It must be told when `wanted` leaves the range.
  std::atomic<uint32_t> cores = 0;
  std::atomic<uint32_t> least_wanted = 0;
  std::atomic<uint32_t> most_wanted = 0;

  std::atomic<uint32_t> wanted = 0;
};

}  // namespace lazuli::worker
