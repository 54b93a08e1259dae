// Tells a loop that is stuck from one that is busy. It is made on the loop's thread, and then used by one
// other. Or it watches another process, whose threads then all count as the loop.
//
// A loop that does not come round still makes progress while it has a core or waits for one. A loop that is
// blocked on a file or a lock makes none.
//
// Nor does one that spins. Honest work, such as a collection, is bounded by the memory that it goes through.
// So each round has an allowance of computing, which grows with what the process holds. If a round passes
// that and yet ends, the allowance was too small, and becomes twice what the round took. So work that ends is
// never taken for a spin for ever, wherever it is begun again.
#pragma once

#include <sys/types.h>

#include <ctime>
#include <optional>

#include "base/time.h"

namespace lazuli::net {

class Watchdog {
 public:
  static constexpr Duration kLookInterval = 200ms;

  static Duration usual_allowance(Duration patience);

  explicit Watchdog(Duration patience);
  Watchdog(Duration patience, pid_t process, Duration least_allowance);

  void on_round();
  // Call it about every kLookInterval while the loop does not come round.
  void look(Time now);
  [[nodiscard]] bool is_stuck() const { return without_progress_ >= patience_ || is_spinning_; }
  [[nodiscard]] bool is_spinning() const { return is_spinning_; }

 private:
  struct Reading {
    Time when;
    Duration processor_time;
  };

  void charge(Duration computed);

  const Duration patience_;
  const pid_t process_;
  const pid_t thread_ = 0;  // Unset for another process.
  clockid_t clock_{};
  std::optional<Reading> last_;
  Duration without_progress_{};
  Duration least_allowance_;
  // These three are of the current round.
  Duration computed_{};
  size_t peak_bytes_ = 0;
  bool is_spinning_ = false;
};

}  // namespace lazuli::net
