// The large trees that have been bought whole, which idle evaluators decode ahead of their reader, if it has
// read most of the others of their family. So one task that reads many results has all of its node's threads
// decode them. Thread-safe under heap access.
//
// Only weak cells lead to the objects, so a major collection takes back what nobody has come to.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "graph/regions/regions.h"

namespace lazuli::graph {

class Arrivals {
 public:
  explicit Arrivals(Regions& regions) : regions_(regions) {}

  // All of its pieces are here.
  void add(const Region& region);
  // It needs no heap access.
  [[nodiscard]] bool has_waiting() const { return waiting_.load(std::memory_order_relaxed) > 0; }
  // Does a slice, without a safe point.
  void decode();

 private:
  struct Arrival {
    Address address;
    uint32_t next = 0;
  };

  Regions& regions_;
  std::atomic<size_t> waiting_ = 0;
  std::mutex mutex_;  // For the next.
  std::deque<Arrival> arrivals_;
};

}  // namespace lazuli::graph
