// Tells which of the unevaluated objects that stand in the way of names are shared by many sparks. Only those
// are worth fetching for a name: a spark's own lazy input may be endless. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "heap/heap.h"

namespace lazuli::sched {

class Obstacles : private heap::Roots {
 public:
  explicit Obstacles(heap::Heap& heap) : heap_(heap) { heap_.add_roots(this); }
  Obstacles(const Obstacles&) = delete;
  Obstacles& operator=(const Obstacles&) = delete;
  ~Obstacles() override { heap_.remove_roots(this); }

  // `spark` is its serial number. What is shared lasts, so young objects are passed over.
  void count(std::span<const Value> objects, uint64_t spark) {
    if (sparks_.size() > kMaxObjects) sparks_.clear();
    for (const Value object : objects) {
      if (heap_.is_young(object)) continue;
      Count& count = sparks_[object.bits];
      if (spark > count.newest) count = {count.sparks + 1, spark};
    }
  }

  [[nodiscard]] bool is_shared(Value object) const {
    const auto found = sparks_.find(object.bits);
    return found != sparks_.end() && found->second.sparks >= kManySparks;
  }

 private:
  struct Count {
    uint64_t sparks = 0;
    uint64_t newest = 0;  // Of those, so that none is counted twice.
  };

  static constexpr size_t kMaxObjects = 4096;
  static constexpr uint32_t kManySparks = 4;

  void sweep(heap::Collector& collector) override {
    if (!collector.is_major()) return;
    for (const auto& [bits, count] : std::exchange(sparks_, {})) {
      Value object{bits};
      if (collector.survives(object) && !object.is_evaluated() && !collector.is_young(object))
        sparks_[object.bits] = count;
    }
  }

  heap::Heap& heap_;
  absl::flat_hash_map<uint64_t, Count> sparks_;  // By object, which is weak.
};

}  // namespace lazuli::sched
