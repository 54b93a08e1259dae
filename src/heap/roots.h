// Whatever holds Values across collections.
#pragma once

#include <cstddef>

#include "heap/collector.h"

namespace lazuli::heap {

// The steps run in this order, with the evaluators stopped. A step for parts is called for every evaluator's
// number, in parallel, and if possible on that evaluator's thread. The others are called on one thread.
class Roots {
 public:
  virtual ~Roots() = default;
  // Keeps what is held strongly.
  virtual void trace(Collector& /*collector*/) {}
  virtual void trace_part(Collector& /*collector*/, size_t /*evaluator*/) {}
  // Keeps what is held only if something else has survived. Repeats until no Roots returns true.
  virtual bool trace_dependents(Collector& /*collector*/) { return false; }
  // Updates or forgets what is held weakly, with Collector::survives.
  virtual void sweep_part(const Collector& /*collector*/, size_t /*evaluator*/) {}
  virtual void sweep(Collector& /*collector*/) {}
};

}  // namespace lazuli::heap
