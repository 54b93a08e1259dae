// Keeps the node's thread on the processor of the worker that it is passing small messages for. Waking a
// thread there is a switch of a few microseconds. On another processor it is an interrupt, which takes ten
// times as long in a virtual machine, and a round trip has four such steps. Large messages go better beside
// the worker.
//
// It is for the node's thread.
#pragma once

#include <sched.h>

#include <cstddef>
#include <optional>

#include "base/time.h"

namespace lazuli::node {

class Escort {
 public:
  Escort();

  // `processor` is the worker's claim.
  void on_message(size_t processor, size_t bytes);
  void step(Time now);

 private:
  cpu_set_t allowed_{};
  std::optional<size_t> kept_to_;
  Time next_step_;
  Time last_message_;
  // These two are since the last step.
  std::optional<size_t> wanted_;
  size_t bytes_ = 0;
};

}  // namespace lazuli::node
