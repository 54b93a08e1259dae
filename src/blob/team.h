// Threads that do one piece of work beside their caller, on the cores that the stopped evaluators leave idle.
#pragma once

#include <atomic>
#include <csignal>
#include <functional>
#include <future>
#include <vector>

namespace lazuli::blob {

class Team {
 public:
  // `threads` counts the caller.
  Team(size_t threads, std::function<void()> work) : vacancies_(threads - 1), work_(std::move(work)) {}

  // Starts one more, if it may and can.
  void grow() {
    if (vacancies_ == 0) return;
    // Signals are for the loop.
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    try {
      helpers_.push_back(std::async(std::launch::async, work_));
      --vacancies_;
    } catch (const std::system_error&) {
      vacancies_ = 0;
    }
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  // Throws what one of them has thrown. The destructor waits too.
  void wait() {
    for (std::future<void>& helper : helpers_) helper.get();
  }

 private:
  size_t vacancies_;
  std::function<void()> work_;
  std::vector<std::future<void>> helpers_;
};

// Calls `work(index, tool)` for each index, where one call takes about as long as starting a thread. Each
// thread has a Tool of its own.
template <typename Tool, typename Work>
void for_each_in_parallel(size_t count, size_t threads, const Work& work) {
  constexpr size_t kCallsPerHelper = 16;
  std::atomic<size_t> begun = 0;
  const auto take_turns = [&] {
    Tool tool;
    for (size_t index = begun++; index < count; index = begun++) work(index, tool);
  };
  Team team(threads, take_turns);
  for (size_t helpers = count / kCallsPerHelper; helpers > 0; --helpers) team.grow();
  take_turns();
  team.wait();
}

}  // namespace lazuli::blob
