// Tells a process that stood still as a whole from one whose loop was only busy or blocked. Its thread does
// nothing but read the clock, so even a crowded machine runs it soon. Any thread.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace lazuli::replica {

// NTP corrects a machine's time by changing the speed of every other clock, by up to a tenth.
Time unadjusted_now();

class Pulse {
 public:
  explicit Pulse(Duration least_stop);

  // Whether a stop of at least that length has ended after `since`, which is a time of unadjusted_now().
  [[nodiscard]] bool has_stopped_since(Time since);

 private:
  void beat_until_stopped(const std::stop_token& stop);
  void beat();

  const Duration least_stop_;
  std::mutex mutex_;
  std::condition_variable_any rest_;
  Time last_beat_ = unadjusted_now();
  Time last_stop_ended_ = Time::min();
  std::jthread thread_;
};

}  // namespace lazuli::replica
