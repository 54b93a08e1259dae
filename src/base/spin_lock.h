// Waiting that is too short to be worth a system call. Everything here is thread-safe.
#pragma once

#include <immintrin.h>

#include <atomic>
#include <thread>

namespace lazuli {

inline void cpu_relax() { _mm_pause(); }

// For a few dozen instructions' work. A waiter soon yields its core, in case the holder has lost its own.
class SpinLock {
 public:
  void lock() {
    constexpr int kSpinsBeforeYielding = 128;
    for (int spins = 0; !try_lock();) {
      while (is_held_.load(std::memory_order_relaxed))
        spins++ < kSpinsBeforeYielding ? cpu_relax() : std::this_thread::yield();
    }
  }
  bool try_lock() { return !is_held_.exchange(true, std::memory_order_acquire); }
  void unlock() { is_held_.store(false, std::memory_order_release); }

 private:
  std::atomic<bool> is_held_ = false;
};

}  // namespace lazuli
