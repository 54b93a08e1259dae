// Tells a loop that is stuck from one that is busy. It is made on the loop's thread, and then used by one
// other.
//
// A loop that does not come round still makes progress while it has a core or waits for one, and while it
// awaits other threads that do. So a collection may take any time. A loop that is blocked on a file or a lock
// makes none.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <ctime>
#include <optional>

#include "base/time.h"

namespace lazuli::net {

class Watchdog {
 public:
  static constexpr Duration kLookInterval = 200ms;

  explicit Watchdog(Duration patience);

  void on_round();
  // Call it about every kLookInterval while the loop does not come round.
  void look(Time now);
  [[nodiscard]] bool is_stuck() const { return without_progress_ >= patience_; }

 private:
  struct Reading {
    Time when;
    Duration loop_time;
    Duration others_time;  // Of all threads but the caller's.
  };

  [[nodiscard]] bool has_progressed(const Reading& before, const Reading& after) const;

  const Duration patience_;
  const pid_t thread_;
  const std::atomic<bool>& awaits_threads_;
  clockid_t clock_{};
  std::optional<Reading> last_;
  Duration without_progress_{};
};

}  // namespace lazuli::net
