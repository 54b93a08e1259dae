// Work on a disk that may hang. A thread of its own does the steps, in order, and the loop never waits for
// it.
//
//                  one step outlasts the patience: all that wait are refused
//     flowing -----------------------------------------------------------------> stalled: so is each new one
//        ^------------------------ that step ends, and the patience grows ---------'
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "base/time.h"

namespace lazuli::node {

class DiskQueue {
 public:
  using Next = std::function<void()>;  // For the loop, in a later poll(). It may be empty.

  // Without a thread, each step is done at once. `wake` makes the loop call poll(), and is called from any
  // thread. Throws Error if it gets no thread.
  DiskQueue(bool has_thread, std::function<void()> wake);
  DiskQueue(const DiskQueue&) = delete;
  DiskQueue& operator=(const DiskQueue&) = delete;
  ~DiskQueue();

  // The loop calls either what `work` gives or `refuse`. Work that was refused may have begun.
  void run(std::function<Next()> work, Next refuse = {});
  // It is done however long that takes.
  void insist(std::function<void()> work);
  void defer(Next next);

  void poll(Time now);
  [[nodiscard]] Time next_poll(Time now) const;
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }

  // For one without a thread.
  void set_hung(bool is_hung);

 private:
  struct Step;
  struct Shared;

  void add(std::shared_ptr<Step> step);

  bool has_thread_;
  bool is_hung_ = false;
  std::shared_ptr<Shared> shared_;
  std::deque<std::shared_ptr<Step>> open_;  // Those whose end it has yet to see.
  std::vector<Next> deferred_;
  bool is_stalled_ = false;
  Time polled_at_ = kNever;  // Unless the first of those has begun since.
  Duration waited_{};        // For that one.
  Duration patience_;
};

}  // namespace lazuli::node
