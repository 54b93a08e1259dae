// Bounds the threads and the children of one worker. The kernel holds each of its calls of clone() until the
// gate has answered. That needs no privileges, whereas a control group does, and RLIMIT_NPROC is for all of a
// user's processes together. One thread.
//
// Only the worker itself may fork, and it must wait for its children, so the kernel adds all their processor
// time to its own. Calls that are under way together can pass a bound by their number.
#pragma once

#include <cstddef>

#include "base/descriptor.h"
#include "node/process_group.h"

namespace lazuli::node {

class CloneGate {
 public:
  // Puts the calling process, which must have one thread, behind a gate for good. It must hand the result to
  // another process and close it. That is not valid if the system has no gates to give.
  static Descriptor enter();

  CloneGate(Descriptor calls, pid_t worker, size_t evaluators);

  // Readable when a call waits.
  [[nodiscard]] const Descriptor& descriptor() const { return calls_; }
  // Answers one call. Returns whether the worker is about to have another child.
  bool answer();

 private:
  bool has_room(bool is_fork);

  Descriptor calls_;
  ProcessGroup group_;
  size_t most_threads_;
  size_t most_children_;
  // These two are the last count, and all that have been allowed since.
  size_t threads_ = 1;
  size_t children_ = 0;
};

}  // namespace lazuli::node
