// Computes some bytes away from the evaluators. It is for work that has no safe points, such as one operation
// on huge Integers: collections and the node's other jobs go on meanwhile. The work must not use the heap. An
// object is for one thread at a time.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/time.h"
#include "machine/side_turn.h"

namespace lazuli::machine {

class SideWork {
 public:
  using Compute = std::function<std::string()>;

  // On a thread, which is cheap to start but runs to its end even if nobody wants the bytes. If the system
  // refuses a thread, the caller does the work, and holds up whatever needs it meanwhile.
  static std::unique_ptr<SideWork> in_thread(Compute compute, std::unique_ptr<SideTurn> turn = nullptr);
  // In a forked copy of this process, without its other threads, its files and its heaps, which ends with the
  // object, or when its turn is taken away. If the system refuses a process, it is in_thread().
  static std::unique_ptr<SideWork> in_process(Compute compute, std::unique_ptr<SideTurn> turn = nullptr);
  virtual ~SideWork() = default;

  // The bytes, if they are all there within the limit. `is_needed` is as for SideTurn.
  std::optional<std::string> wait(Duration limit, bool is_needed = true);
  // After either of these two, the bytes will never come.
  [[nodiscard]] virtual bool has_died() const { return false; }
  [[nodiscard]] virtual bool has_lost_turn() const { return false; }

  // The time that this thread has spent in wait(), while others worked in its place.
  static Duration waited() { return waited_; }
  // Of all the copies that this process has forked, as far as wait() has seen it.
  static Duration forked_processor_time();

 private:
  virtual std::optional<std::string> take(Duration limit, bool is_needed) = 0;

  static inline thread_local Duration waited_{};
};

}  // namespace lazuli::machine
