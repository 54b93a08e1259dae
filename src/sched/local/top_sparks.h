// Estimates how many of the sparks that the root has made are done, from an even sample of them. One that has
// become garbage is done. Those deeper than an unfinished list are left out: they are parts of one of its
// elements. Thread-safe.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/spin_lock.h"
#include "machine/machine.h"

namespace lazuli::sched {

class TopSparks : private heap::Roots {
 public:
  struct Counts {
    uint64_t made = 0;
    uint64_t done = 0;
  };

  explicit TopSparks(heap::Heap& heap) : heap_(heap) { heap_.add_roots(this); }
  TopSparks(const TopSparks&) = delete;
  TopSparks& operator=(const TopSparks&) = delete;
  ~TopSparks() override { heap_.remove_roots(this); }

  // Under Access.
  void add(std::span<const machine::Spark> made);
  // `all` includes those that add() has not seen, since they were entered at once.
  Counts count(uint64_t all);

 private:
  void sweep(heap::Collector& collector) override;

  heap::Heap& heap_;
  SpinLock lock_;  // Never held at a safe point.
  uint64_t made_ = 0;
  uint64_t stride_ = 1;
  std::vector<machine::Spark> sample_;  // Weak. The sparks whose numbers are multiples of the stride.
};

}  // namespace lazuli::sched
