// Where threads wait for a condition. Waking 31 sleepers takes ten times as long as a small collection, so
// they spin first. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

#include "base/spin_lock.h"
#include "base/time.h"

namespace lazuli::heap {

inline constexpr size_t kCacheLineBytes = 128;  // Processors fetch lines in pairs.

class alignas(kCacheLineBytes) Signal {
 public:
  enum class Waiter : uint8_t {
    // Others wait for it in turn. It soon sleeps, since it would get its core back late if it yielded it.
    Leader,
    // Nobody waits for it. It spins for long, but yields its core to any thread that wants it. Where cores
    // are short, threads so lose theirs here, and seldom while they hold up a stop.
    Helper,
  };

  explicit Signal(Waiter waiter) : waiter_(waiter) {}

  // The condition reads only sequentially consistent atomics.
  template <typename Condition>
  void await(Condition holds) {
    if (holds()) return;
    const Time start = now();
    const Time end = start + (waiter_ == Waiter::Leader ? kLeaderSpin : kHelperSpin);
    for (Time time = start, yielded = start; time < end; time = now()) {
      for (int spin = 0; spin < kSpinsPerReading; ++spin) {
        cpu_relax();
        if (holds()) return;
      }
      if (waiter_ == Waiter::Helper && time - yielded > kYieldInterval) {
        std::this_thread::yield();
        yielded = time;
      }
    }
    ++sleepers_;
    for (uint32_t seen = count_; !holds(); seen = count_) sleep(seen);
    --sleepers_;
  }

  // After a change that may make a condition hold.
  void notify(int most = INT32_MAX) {
    if (sleepers_ > 0) wake(most);
  }

 private:
  static constexpr Duration kLeaderSpin = 200us;
  static constexpr Duration kHelperSpin = 5ms;
  static constexpr Duration kYieldInterval = 10us;
  static constexpr int kSpinsPerReading = 16;

  void sleep(uint32_t seen);
  void wake(int most);

  Waiter waiter_;
  std::atomic<uint32_t> count_ = 0;
  std::atomic<uint32_t> sleepers_ = 0;
};

}  // namespace lazuli::heap
