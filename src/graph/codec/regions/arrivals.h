// The regions that have come whole, which idle evaluators decode ahead of their reader. So one task that
// reads many results has all of its node's threads decode them. Thread-safe under heap access.
//
// That is done only for a family of which tasks read most. One region in a few is left to them, to show
// whether they still do. Only weak cells lead to the objects, so a major collection frees what nobody reads.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "graph/codec/regions/regions.h"

namespace lazuli::graph {

class Arrivals {
 public:
  explicit Arrivals(Regions& regions) : regions_(regions) {}

  // For the loop. All of its pieces are here.
  void add(Region& region);
  // It needs no heap access.
  [[nodiscard]] bool has_waiting() const { return waiting_.load(std::memory_order_relaxed) > 0; }
  // Does a slice, without a safe point.
  void decode();

 private:
  struct Arrival {
    Address address;
    uint32_t next_piece = 0;
  };

  Regions& regions_;
  std::atomic<size_t> waiting_ = 0;
  std::mutex mutex_;  // For the next.
  std::deque<Arrival> arrivals_;
};

}  // namespace lazuli::graph
