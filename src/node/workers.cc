#include "node/workers.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <csignal>
#include <system_error>

#include "base/error.h"
#include "machine/machine.h"
#include "node/crash_record.h"

namespace lazuli::node {
namespace {

// Waking every thread takes a quarter of a millisecond, which rounds of a few milliseconds would pay each
// time.
constexpr Duration kSearchTime = 1ms;
// Whoever has the work may be waiting for this core.
constexpr Duration kYieldInterval = 10us;
constexpr int kPausesPerLook = 8;

}  // namespace

Workers::Workers(Rota& rota) : rota_(rota), workers_(rota.evaluators() - 1) {
  if (workers_.empty()) return;
  rota_.set_crew(this);
  // The threads inherit the mask. A handler would run on a task's small stack.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const absl::Cleanup restore = [&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); };
  try {
    for (size_t i = 0; i < workers_.size(); ++i)
      workers_[i].thread = std::thread(&Workers::work, this, std::ref(workers_[i]), i + 1);
  } catch (const std::system_error& error) {
    stop();
    throw Error("cannot start {} threads: {}", rota.evaluators(), error.what());
  }
}

void Workers::stop() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  summon_all();
  for (size_t i = 0; i < workers_.size(); ++i) machine::Machine::interrupt(i + 1);
  for (Worker& worker : workers_) {
    if (worker.thread.joinable()) worker.thread.join();
  }
  rota_.set_crew(nullptr);
}

void Workers::work(Worker& self, size_t evaluator) {
  pthread_setname_np(pthread_self(), "lazuli-worker");
  heap::set_this_evaluator(evaluator);
  CrashRecord::watch_this_thread();
  while (!is_stopping_) {
    if (Time time = now(); rota_.run(time)) continue;
    ++searching_;
    bool has_slept = false;
    for (; !search() && !is_stopping_; has_slept = true) sleep(self);
    --searching_;
    // One more is woken if work is left over. With this one, their number doubles at each step.
    if (has_slept) wake_one();
  }
}

bool Workers::search() {
  Time time = now();
  Time next_yield = time + kYieldInterval;
  for (const Time end = time + kSearchTime; time < end; time = now()) {
    if (rota_.next_work(time) <= time) return true;
    for (int pause = 0; pause < kPausesPerLook; ++pause) cpu_relax();
    if (time < next_yield) continue;
    std::this_thread::yield();
    next_yield = time + kYieldInterval;
  }
  return false;
}

void Workers::sleep(Worker& self) {
  std::unique_lock lock(mutex_);
  sleepers_.push_back(&self);
  ++asleep_;
  --searching_;
  lock.unlock();
  const Time next = rota_.next_work(now());
  lock.lock();
  const auto is_wanted = [&] { return self.is_summoned || is_stopping_; };
  if (next == kNever) {
    self.bell.wait(lock, is_wanted);
  } else {
    self.bell.wait_for(lock, next - now(), is_wanted);
  }
  if (std::exchange(self.is_summoned, false)) return;
  std::erase(sleepers_, &self);
  --asleep_;
  ++searching_;
}

bool Workers::summon_one() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return searching_ > 0 || wake_one();
}

void Workers::summon_all() {
  for (size_t i = 0; i < workers_.size() && wake_one(); ++i) continue;
}

bool Workers::wake_one() {
  if (asleep_ == 0) return false;
  std::unique_lock lock(mutex_);
  if (sleepers_.empty()) return false;
  Worker& worker = *sleepers_.back();
  sleepers_.pop_back();
  worker.is_summoned = true;
  ++searching_;
  --asleep_;
  lock.unlock();
  worker.bell.notify_one();
  return true;
}

}  // namespace lazuli::node
