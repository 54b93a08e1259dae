#include "node/rota.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <mutex>
#include <thread>
#include <utility>

#include "machine/machine.h"
#include "node/crash_record.h"

namespace lazuli::node {
namespace {

// An evaluator that has no choice to make takes the lock only this often.
constexpr Duration kBillingInterval = 4ms;

}  // namespace

Rota::Rota(size_t evaluators, std::function<void()> wake_loop)
    : seats_(evaluators), wake_loop_(std::move(wake_loop)), shares_(evaluators) {}

Rota::Post* Rota::find(const Posts& posts, Key job) {
  const auto found = std::ranges::find(posts, job, &Post::key);
  return found == posts.end() ? nullptr : found->get();
}

void Rota::add(Key job, const std::string& user, const std::optional<Hash>& root_of) {
  const std::scoped_lock lock(lock_);
  shares_.add(job, user);
  posts_.push_back(std::make_shared<Post>(job, user, root_of));
  ++version_;
}

void Rota::open(Key job, Work& work) { find(posts_, job)->work = &work; }

void Rota::close(Key job) {
  Post* post = find(posts_, job);
  post->work = nullptr;
  for (size_t evaluator = 1; evaluator < seats_.size(); ++evaluator) {
    if (seats_[evaluator].visiting == post) machine::Machine::interrupt(evaluator);
  }
}

bool Rota::is_vacated(Key job) const {
  const Post* post = find(posts_, job);
  return std::ranges::none_of(seats_, [&](const Seat& seat) { return seat.visiting == post; });
}

void Rota::remove(Key job) {
  for (close(job); !is_vacated(job); close(job)) std::this_thread::yield();
  const std::scoped_lock lock(lock_);
  shares_.remove(job);
  std::erase_if(posts_, [&](const auto& post) { return post->key == job; });
  ++version_;
}

void Rota::set_breadth(Key job, double breadth) {
  const std::scoped_lock lock(lock_);
  shares_.set_breadth(job, breadth);
}

void Rota::charge(Key job, Duration time) {
  if (time == Duration{}) return;
  if (time >= kTick) note_turn(seats_[0], job, time);
  const std::scoped_lock lock(lock_);
  shares_.charge(job, time / seats_.size());
}

void Rota::note_turn(const Seat& seat, Key job, Duration time) {
  const Post* const running = find(seat.posts, job);
  if (running == nullptr) return;
  // Both lists are in the same order.
  auto ready = seat.ready.begin();
  for (const auto& post : seat.posts) {
    if (ready == seat.ready.end()) return;
    if (post->key != *ready) continue;
    ++ready;
    if (post->key == job) continue;
    (post->user == running->user ? post->own_turns_ns : post->other_turns_ns) += time.count();
  }
}

Rota::Turns Rota::take_turns(Key job) {
  Post& post = *find(posts_, job);
  const auto evaluators = static_cast<int64_t>(seats_.size());
  return {Duration(post.own_turns_ns.exchange(0) / evaluators),
          Duration(post.other_turns_ns.exchange(0) / evaluators)};
}

Time Rota::tick(Time now) {
  if (!is_ticking_) return kNever;
  if (now < next_tick_) return next_tick_;
  next_tick_ = now + kTick;
  const auto interrupt_those_running = [&] {
    bool is_any = false;
    for (size_t evaluator = 1; evaluator < seats_.size(); ++evaluator) {
      if (!seats_[evaluator].is_running) continue;
      machine::Machine::interrupt(evaluator);
      is_any = true;
    }
    return is_any;
  };
  if (interrupt_those_running()) return next_tick_;
  is_ticking_ = false;
  if (!interrupt_those_running()) return kNever;
  is_ticking_ = true;
  return next_tick_;
}

Time Rota::rest_loop(Time now) {
  if (next_work(now) <= now) return now;
  is_loop_idle_ = true;
  return next_work(now);
}

Rota::Seat& Rota::own_seat() {
  Seat& seat = seats_[heap::this_evaluator()];
  if (seat.version != version_) {
    const std::scoped_lock lock(lock_);
    seat.posts = posts_;
    seat.version = version_;
  }
  return seat;
}

template <typename Action>
void Rota::visit(Seat& seat, const Post* post, const Action& action) {
  if (post == nullptr) return;
  seat.visiting = post;
  // Even after an exception, or remove() would wait for ever.
  const absl::Cleanup leave = [&] { seat.visiting.store(nullptr, std::memory_order_release); };
  const CrashRecord::Blame blame(post->root_of);
  if (Work* work = post->work) action(*work);
}

Time Rota::next_work(Time now) {
  Seat& seat = own_seat();
  Time next = kNever;
  for (const auto& post : seat.posts)
    visit(seat, post.get(), [&](Work& work) { next = std::min(next, work.next_work(now)); });
  return next;
}

Rota::Key Rota::choose(Seat& seat) {
  const bool is_plain = seat.ready.size() == 1 && seat.ready.front() == seat.current;
  if (is_plain && seat.unbilled < kBillingInterval) return *seat.current;
  const std::scoped_lock lock(lock_);
  if (seat.current) shares_.charge(*seat.current, std::exchange(seat.unbilled, {}) / seats_.size());
  return shares_.choose(seat.ready, seat.current).value_or(seat.ready.front());
}

bool Rota::run(Time& now) {
  const bool is_loop = heap::this_evaluator() == 0;
  if (is_loop && is_loop_idle_) is_loop_idle_ = false;
  Seat& seat = own_seat();
  seat.ready.clear();
  for (const auto& post : seat.posts) {
    visit(seat, post.get(), [&](Work& work) {
      if (work.next_work(now) <= now) seat.ready.push_back(post->key);
    });
  }
  if (seat.ready.empty()) return false;

  const Key job = choose(seat);
  if (const std::optional<Key> last = std::exchange(seat.current, job); last && last != job)
    visit(seat, find(seat.posts, *last), [](Work& work) { work.release(); });
  if (seat.ready.size() > 1) on_work();
  seat.is_running = true;
  if (!is_loop && !is_ticking_ && !is_ticking_.exchange(true)) wake_loop_();
  const Time start = now;
  visit(seat, find(seat.posts, job), [&](Work& work) { work.run(now); });
  seat.is_running.store(false, std::memory_order_release);
  seat.unbilled += now - start;
  if (seat.ready.size() > 1) note_turn(seat, job, now - start);
  for (const Key other : seat.ready) {
    if (other != job)
      visit(seat, find(seat.posts, other), [&](Work& work) { work.on_passed_over(start, now); });
  }
  return true;
}

void Rota::on_work() {
  if (crew_ != nullptr && !crew_->summon_one() && is_loop_idle_ && is_loop_idle_.exchange(false))
    wake_loop_();
}

void Rota::summon_all() {
  if (crew_ == nullptr) return;
  crew_->summon_all();
  if (is_loop_idle_.exchange(false)) wake_loop_();
}

}  // namespace lazuli::node
