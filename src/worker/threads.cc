#include "worker/threads.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <system_error>

#include "heap/world.h"
#include "policy/threads.h"

namespace lazuli::worker {
namespace {

// Whoever has the work may be waiting for this core.
constexpr Duration kYieldInterval = 10us;
constexpr int kPausesPerLook = 8;

}  // namespace

Threads::Threads(Cores& cores, size_t evaluators)
    : cores_(cores), threads_(evaluators - 1), asleep_(threads_.size()) {
  for (Thread& thread : threads_) {
    thread.evaluator = threads_.size() - sleepers_.size();
    sleepers_.push_back(&thread);
  }
}

Threads::~Threads() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  cores_.close();
  for (Thread& thread : threads_) {
    thread.bell.notify_one();
    if (thread.thread.joinable()) thread.thread.join();
  }
}

bool Threads::start(Thread& thread) {
  // The thread inherits the mask. A handler would run on a task's small stack.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const absl::Cleanup restore = [&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); };
  try {
    thread.thread = std::thread(&Threads::work, this, std::ref(thread));
  } catch (const std::system_error& error) {
    spdlog::warn("going on without evaluator {}: {}", thread.evaluator, error.what());
    return false;
  }
  return true;
}

void Threads::work(Thread& self) {
  pthread_setname_np(pthread_self(), "lazuli-eval");
  heap::set_this_evaluator(self.evaluator);
  for (bool has_slept = true; !is_stopping_; has_slept = false) {
    for (; !search() && !is_stopping_; has_slept = true) sleep(self);
    --searching_;
    // One more is woken if work is left over. With this one, their number doubles at each step.
    if (has_slept && !cores_.is_short()) wake_one();
    for (Time time = now(); cores_.run(time); time = now()) continue;
    ++searching_;
  }
}

bool Threads::search() {
  Time time = now();
  if (!policy::kSpinning || (cores_.is_short() && !cores_.has_core())) return cores_.next_work(time) <= time;
  Time next_yield = time + kYieldInterval;
  for (const Time start = time;
       time < start + (cores_.is_contended() ? policy::kContendedSpinTime : policy::kSpinTime);
       time = now()) {
    if (cores_.next_work(time) <= time) return true;
    for (int pause = 0; pause < kPausesPerLook; ++pause) cpu_relax();
    if (time < next_yield) continue;
    std::this_thread::yield();
    next_yield = time + kYieldInterval;
  }
  return false;
}

void Threads::sleep(Thread& self) {
  cores_.rest();
  std::unique_lock lock(mutex_);
  self.is_summoned = false;
  self.waits_for_core = cores_.is_waiting();
  sleepers_.push_back(&self);
  ++asleep_;
  --searching_;
  lock.unlock();
  const Time next = cores_.next_work(now());
  lock.lock();
  const auto is_wanted = [&] { return self.is_summoned || is_stopping_; };
  if (next == kNever) {
    self.bell.wait(lock, is_wanted);
  } else {
    self.bell.wait_for(lock, next - now(), is_wanted);
  }
  if (self.is_summoned) return;
  std::erase(sleepers_, &self);
  --asleep_;
  ++searching_;
}

bool Threads::summon_one() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return searching_ > 0 || wake_one();
}

void Threads::summon_all() {
  for (size_t i = 0; i < threads_.size() && wake_one(); ++i) continue;
}

void Threads::summon_waiting() {
  std::unique_lock lock(mutex_);
  std::vector<Thread*> waiting;
  std::ranges::copy_if(sleepers_, std::back_inserter(waiting), &Thread::waits_for_core);
  std::erase_if(sleepers_, std::mem_fn(&Thread::waits_for_core));
  for (Thread* thread : waiting) thread->is_summoned = true;
  searching_ += waiting.size();
  asleep_ -= waiting.size();
  lock.unlock();
  for (Thread* thread : waiting) thread->bell.notify_one();
}

bool Threads::wake_one() {
  if (asleep_ == 0) return false;
  std::unique_lock lock(mutex_);
  if (sleepers_.empty() || is_stopping_) return false;
  Thread& thread = *sleepers_.back();
  sleepers_.pop_back();
  thread.is_summoned = true;
  ++searching_;
  --asleep_;
  if (!thread.thread.joinable()) {
    if (start(thread)) return true;
    --searching_;
    return false;
  }
  lock.unlock();
  thread.bell.notify_one();
  return true;
}

}  // namespace lazuli::worker
