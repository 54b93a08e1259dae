// Being woken takes longer than a reply on a fast link does. So a thread that has nothing to do polls for a
// moment after a send, before it sleeps. on_activity() is for any thread, and spin() for one.
#pragma once

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/time.h"

namespace lazuli::net {

class ReplySpin {
 public:
  explicit ReplySpin(Duration time) : time_(time) {}

  void on_activity(Time now) { last_activity_ = now; }

  // Returns whether `has_news` came true.
  template <typename Condition>
  bool spin(Time deadline, const Condition& has_news) {
    const Time end = std::min(deadline, last_activity_.load() + time_);
    for (Time time = now(); time < end && time >= no_spin_before_;) {
      if (has_news()) return true;
      sched_yield();
      const Time before = std::exchange(time, now());
      if (time - before > time_) no_spin_before_ = time + kNoSpinPerDelay * (time - before);
    }
    return false;
  }

 private:
  // A thread that polls on a shared core gives up its turn, where one that sleeps is woken ahead of the
  // others. So one that came back late from polling does not poll for this many times as long.
  static constexpr int kNoSpinPerDelay = 20;

  Duration time_;
  std::atomic<Time> last_activity_{};
  Time no_spin_before_{};
};

}  // namespace lazuli::net
