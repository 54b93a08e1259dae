// What the machine, or the node's control group, could still give, and whether other programs have taken an
// unusual part of it. Not thread-safe.
//
// What is usual is the most that this process could have had. A shortage is a fall of over a quarter from
// that. One that lasts becomes the usual, so that no job waits for ever for a program that has come to stay.
#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"

namespace lazuli::node {

class FreeMemory {
 public:
  static constexpr Duration kLongestShortage = std::chrono::minutes(10);

  // `own_bytes` is what this process holds.
  void note(size_t free_bytes, size_t own_bytes, Time now);

  [[nodiscard]] size_t bytes() const { return free_bytes_; }
  [[nodiscard]] bool is_short() const { return lacking_bytes_ > 0; }
  // What others would have to give back to end the shortage.
  [[nodiscard]] size_t lacking_bytes() const { return lacking_bytes_; }

 private:
  size_t free_bytes_ = 0;
  size_t usual_bytes_ = 0;
  size_t lacking_bytes_ = 0;
  std::optional<Time> short_since_;
};

}  // namespace lazuli::node
