// Marks a thread that sleeps until others of its process have done something, such as a collection. Their
// progress then counts as its own: see net/watchdog.h.
#pragma once

#include <atomic>

namespace lazuli {

class AwaitingThreads {
 public:
  AwaitingThreads() { flag_ = true; }
  AwaitingThreads(const AwaitingThreads&) = delete;
  AwaitingThreads& operator=(const AwaitingThreads&) = delete;
  ~AwaitingThreads() { flag_ = false; }

  // The calling thread's, which any other may read.
  static const std::atomic<bool>& flag() { return flag_; }

 private:
  static inline constinit thread_local std::atomic<bool> flag_ = false;
};

}  // namespace lazuli
