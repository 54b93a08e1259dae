// The threads of a worker's evaluators, all but the loop's. Each is started when it is first summoned.
// Thread-safe.
//
//              out of work             nothing for a while, or no core
//   running <-----------------> searching <---------------------> asleep
//               finds work                     is summoned
//
// Waking a thread takes longer than many sparks do, so nobody is woken while one searches. A thread announces
// its sleep and then looks for work once more; whoever makes work then looks for sleepers.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "worker/cores.h"

namespace lazuli::worker {

class Threads {
 public:
  Threads(Cores& cores, size_t evaluators);
  Threads(const Threads&) = delete;
  Threads& operator=(const Threads&) = delete;
  ~Threads();

  // As in Cores::Host.
  bool summon_one();
  void summon_all();
  void summon_waiting();

 private:
  struct Thread {
    size_t evaluator = 0;
    std::condition_variable bell;
    bool is_summoned = false;
    bool waits_for_core = false;
    std::thread thread;
  };

  bool start(Thread& thread);
  void work(Thread& self);
  // Returns whether there is work.
  bool search();
  void sleep(Thread& self);
  // Returns whether anyone was asleep.
  bool wake_one();

  Cores& cores_;
  std::deque<Thread> threads_;
  std::atomic<bool> is_stopping_ = false;
  alignas(heap::kCacheLineBytes) std::atomic<size_t> searching_ = 0;  // With those that are waking up.
  std::atomic<size_t> asleep_;                                        // With those that have not started.
  alignas(heap::kCacheLineBytes) std::mutex mutex_;
  std::vector<Thread*> sleepers_;  // The last has the warmest cache.
};

}  // namespace lazuli::worker
