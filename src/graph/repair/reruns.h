// Counts the recipes that are really entered, after a repair has put them in place of lost thunks. One that
// nothing needs any more is no second evaluation. Not thread-safe.
#pragma once

#include <cstdint>
#include <vector>

#include "heap/heap.h"

namespace lazuli::graph {

class Reruns {
 public:
  void expect(Value thunk) { thunks_.push_back(thunk); }
  uint64_t count() {
    entered_ += std::erase_if(thunks_, is_entered);
    return entered_;
  }
  // A step of a collection.
  void sweep(const heap::Collector& collector) {
    std::erase_if(thunks_, [&](Value& thunk) {
      const bool survives = collector.survives(thunk);
      const bool has_run = is_entered(thunk);
      entered_ += has_run ? 1 : 0;
      return has_run || !survives;
    });
  }

 private:
  // Or else it has been lent, to be entered elsewhere.
  static bool is_entered(Value thunk) { return thunk.is_evaluated() || !thunk.header().is_thunk(); }

  std::vector<Value> thunks_;  // Weak.
  uint64_t entered_ = 0;
};

}  // namespace lazuli::graph
