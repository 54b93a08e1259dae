// The threads of a node's evaluators, all but the loop's. Thread-safe. Make it and destroy it on the loop's
// thread.
//
//              out of work                  nothing for a while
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

#include "node/rota.h"

namespace lazuli::node {

class Workers : private Rota::Crew {
 public:
  // Throws Error if the system has no more threads to give.
  explicit Workers(Rota& rota);
  Workers(const Workers&) = delete;
  Workers& operator=(const Workers&) = delete;
  ~Workers() override { stop(); }

 private:
  struct Worker {
    std::condition_variable bell;
    bool is_summoned = false;
    std::thread thread;
  };

  bool summon_one() override;
  void summon_all() override;

  void work(Worker& self, size_t evaluator);
  // Returns whether there is work.
  bool search();
  void sleep(Worker& self);
  // Returns whether anyone was asleep.
  bool wake_one();
  void stop();

  Rota& rota_;
  std::deque<Worker> workers_;
  std::atomic<bool> is_stopping_ = false;
  alignas(heap::kCacheLineBytes) std::atomic<size_t> searching_ = 0;  // With those that are waking up.
  std::atomic<size_t> asleep_ = 0;
  alignas(heap::kCacheLineBytes) std::mutex mutex_;
  std::vector<Worker*> sleepers_;  // The last has the warmest cache.
};

}  // namespace lazuli::node
