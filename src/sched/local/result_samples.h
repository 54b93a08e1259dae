// Looks into the results of a few of one evaluator's sparks, so that a poor speedup can be explained. It only
// reads the heap, and is safe beside other evaluators.
#pragma once

#include <bit>
#include <cstdint>

#include "code/object.h"

namespace lazuli::sched {

class ResultSamples {
 public:
  struct Counts {
    uint64_t sampled = 0;
    uint64_t lazy = 0;   // With work left undone near the top.
    uint64_t large = 0;  // Tens of kilobytes, at least.
  };

  void on_result(Value result) {
    if (std::has_single_bit(++results_)) sample(result);
  }
  void add_to(Counts& total) const;

 private:
  void sample(Value result);

  uint64_t results_ = 0;
  Counts counts_;
};

}  // namespace lazuli::sched
