// Computes some bytes away from the evaluators. It is for work that has no safe points, such as one operation
// on huge Integers: collections and the node's other jobs go on meanwhile. The work must not use the heap. An
// object is for one thread at a time.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/time.h"

namespace lazuli::machine {

class SideWork {
 public:
  using Compute = std::function<std::string()>;

  // On a thread, which is cheap to start but runs to its end even if nobody wants the bytes. If the system
  // refuses a thread, the caller does the work, and holds up whatever needs it meanwhile.
  static std::unique_ptr<SideWork> in_thread(Compute compute);
  // In a forked copy of this process, without its other threads, its files and its heaps, which ends with the
  // object. If the system refuses a process, it is in_thread().
  static std::unique_ptr<SideWork> in_process(const Compute& compute);
  // The same work, which first waits until no other such is under way, in any thread or copy of this process.
  static Compute in_turn(Compute compute);
  virtual ~SideWork() = default;

  // The bytes, if they are all there within the limit. Throws heap::OutOfMemory if the work has failed.
  std::optional<std::string> wait(Duration limit);
  // The time that this thread has spent in wait(), while others worked in its place.
  static Duration waited() { return waited_; }

 private:
  virtual std::optional<std::string> take(Duration limit) = 0;

  static inline thread_local Duration waited_{};
};

}  // namespace lazuli::machine
