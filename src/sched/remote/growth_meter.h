// Tells how fast a node's own tasks make its heap grow, and whether it keeps that. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"
#include "heap/heap.h"

namespace lazuli::sched {

class GrowthMeter {
 public:
  // The last stretch of time in which the heap has grown by enough to tell.
  struct Spurt {
    Time began_at;
    size_t bytes = 0;             // 0 if other nodes may have sent them.
    double bytes_per_second = 0;  // Of work.
  };

  void on_received(size_t bytes) { received_bytes_ += bytes; }
  // `worked` is by all evaluators. Returns whether there is a new spurt.
  bool measure(const heap::Statistics& heap, Duration worked, Time now);
  // Returns whether there is a new verdict.
  bool judge(const heap::Statistics& heap);

  [[nodiscard]] const Spurt& spurt() const { return spurt_; }
  // Whether most of the growth has outlived the last major collections. Nothing before there were any.
  [[nodiscard]] std::optional<bool> keeps() const { return keeps_; }

 private:
  struct Start {
    Time time;
    Duration worked{};
    uint64_t promoted_bytes = 0;
  };

  Spurt spurt_;
  std::optional<Start> start_;  // Of the next.
  size_t received_bytes_ = 0;   // Since then.

  std::optional<bool> keeps_;
  uint64_t major_collections_ = 0;
  uint64_t judged_promoted_bytes_ = 0;  // These two at the last verdict.
  size_t judged_live_bytes_ = 0;
};

}  // namespace lazuli::sched
