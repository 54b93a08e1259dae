#include "node/blobs/disk_queue.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

#include "base/error.h"

namespace lazuli::node {
namespace {

constexpr Duration kFirstPatience = 5s;
constexpr Duration kMostPatience = 2min;
// After a gap of over two of these, it was this process that stood still.
constexpr Duration kPollInterval = 500ms;

}  // namespace

struct DiskQueue::Step {
  std::function<Next()> work;
  Next refuse;
  bool may_be_refused = true;
  Next next;
  std::atomic<bool> is_refused = false;
  std::atomic<bool> has_ended = false;
};

// The thread is never joined, since it may be stuck on the disk.
struct DiskQueue::Shared {
  void do_steps(std::unique_lock<std::mutex>& lock) {
    while (wake && !steps.empty()) {
      const std::shared_ptr<Step> step = std::move(steps.front());
      steps.pop_front();
      lock.unlock();
      if (!step->is_refused) step->next = step->work();
      step->has_ended = true;
      lock.lock();
      if (wake) wake();
    }
  }

  void serve() {
    for (std::unique_lock lock(mutex); wake; do_steps(lock))
      changed.wait(lock, [&] { return !steps.empty() || !wake; });
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::function<void()> wake;  // Empty once the queue has gone.
  std::deque<std::shared_ptr<Step>> steps;
};

// The thread starts now, since jobs may later have taken all that the system allows.
DiskQueue::DiskQueue(bool has_thread, std::function<void()> wake)
    : has_thread_(has_thread), shared_(std::make_shared<Shared>()), patience_(kFirstPatience) {
  shared_->wake = std::move(wake);
  try {
    if (has_thread) std::thread([shared = shared_] { shared->serve(); }).detach();
  } catch (const std::system_error& error) {
    throw Error("cannot start a thread for snapshots: {}", error.what());
  }
}

DiskQueue::~DiskQueue() {
  const std::scoped_lock lock(shared_->mutex);
  shared_->wake = nullptr;
  shared_->changed.notify_one();
}

void DiskQueue::add(std::shared_ptr<Step> step) {
  open_.push_back(step);
  std::unique_lock lock(shared_->mutex);
  shared_->steps.push_back(std::move(step));
  shared_->changed.notify_one();
  if (!has_thread_ && !is_hung_) shared_->do_steps(lock);
}

void DiskQueue::run(std::function<Next()> work, Next refuse) {
  if (is_stalled_) return defer(std::move(refuse));
  add(std::make_shared<Step>(std::move(work), std::move(refuse)));
}

void DiskQueue::insist(std::function<void()> work) {
  const auto step = [work = std::move(work)] {
    work();
    return nullptr;
  };
  add(std::make_shared<Step>(step, nullptr, false));
}

void DiskQueue::defer(Next next) {
  deferred_.push_back(std::move(next));
  shared_->wake();
}

void DiskQueue::set_hung(bool is_hung) {
  is_hung_ = is_hung;
  std::unique_lock lock(shared_->mutex);
  if (!is_hung) shared_->do_steps(lock);
}

void DiskQueue::poll(Time now) {
  if (polled_at_ < now) waited_ += std::min(now - polled_at_, 2 * kPollInterval);
  std::vector<Next> due;
  for (; !open_.empty() && open_.front()->has_ended; open_.pop_front()) {
    Step& step = *open_.front();
    Next next = std::exchange(step.next, nullptr);
    if (!step.is_refused) due.push_back(std::move(next));
    // What they hold is the loop's, and the thread may be the last to let go of the step.
    step.work = nullptr;
    step.refuse = nullptr;
    patience_ = std::clamp(2 * std::exchange(waited_, {}), patience_, kMostPatience);
    is_stalled_ = false;
  }
  polled_at_ = open_.empty() ? kNever : now;
  if (waited_ >= patience_ && !std::exchange(is_stalled_, true)) {
    for (const std::shared_ptr<Step>& step : open_) {
      if (step->may_be_refused && !step->is_refused.exchange(true)) due.push_back(std::move(step->refuse));
    }
  }
  std::ranges::move(std::exchange(deferred_, {}), std::back_inserter(due));
  for (const Next& next : due) {
    if (next) next();
  }
}

Time DiskQueue::next_poll(Time now) const { return open_.empty() ? kNever : now + kPollInterval; }

}  // namespace lazuli::node
