#include "worker/cores.h"

#include <utility>

#include "machine/machine.h"

namespace lazuli::worker {

void Cores::close() {
  work_ = nullptr;
  interrupt_those_running();
}

bool Cores::run(Time& now) {
  const bool is_loop = heap::this_evaluator() == 0;
  if (is_loop && is_loop_idle_) is_loop_idle_ = false;
  Seat& seat = seats_[heap::this_evaluator()];
  Work* const work = work_;
  if (work == nullptr || work->next_work(now) > now) {
    if (seat.state != State::kWaiting) return false;
    if (work != nullptr) work->on_passed_over(seat.waiting_since, now);
    seat.state = State::kIdle;
    --waiting_;
    want(-1);
    return false;
  }
  if (!claim_core(seat, *work, now)) return false;
  seat.is_running = true;
  if (!is_loop && !is_ticking_ && !is_ticking_.exchange(true)) host_.wake_loop();
  work->run(now);
  seat.is_running.store(false, std::memory_order_release);
  return true;
}

bool Cores::claim_core(Seat& seat, Work& work, Time now) {
  const State before = seat.state;
  if (before == State::kIdle) want(1);
  if (before == State::kHolding ? !give_up_surplus_core() : take_free_core()) {
    seat.state = State::kHolding;
    if (before != State::kWaiting) return true;
    --waiting_;
    work.on_passed_over(seat.waiting_since, now);
    return true;
  }
  if (before == State::kWaiting) return false;
  seat.state = State::kWaiting;
  seat.waiting_since = now;
  ++waiting_;
  work.release();
  return false;
}

bool Cores::take_free_core() {
  for (uint32_t count = holding_; count < grant_.cores;) {
    if (holding_.compare_exchange_weak(count, count + 1)) return true;
  }
  return false;
}

bool Cores::give_up_surplus_core() {
  for (uint32_t count = holding_; count > grant_.cores;) {
    if (holding_.compare_exchange_weak(count, count - 1)) return true;
  }
  return false;
}

void Cores::want(int more) {
  if (grant_.is_news(grant_.wanted += more)) host_.wake_node();
}

Time Cores::next_work(Time now) {
  Work* const work = work_;
  const Time next = work == nullptr ? kNever : work->next_work(now);
  if (!is_waiting()) return next;
  return next > now || holding_ < grant_.cores ? now : kNever;
}

void Cores::rest() {
  if (!has_core()) return;
  seats_[heap::this_evaluator()].state = State::kIdle;
  --holding_;
  want(-1);
  if (waiting_ == 0 || holding_ >= grant_.cores) return;
  host_.summon_waiting();
  if (is_loop_idle_.exchange(false)) host_.wake_loop();
}

bool Cores::interrupt_those_running() {
  bool is_any = false;
  for (size_t evaluator = 1; evaluator < seats_.size(); ++evaluator) {
    if (!seats_[evaluator].is_running) continue;
    machine::Machine::interrupt(evaluator);
    is_any = true;
  }
  return is_any;
}

Time Cores::tick(Time now) {
  // A wait that is told only at its end would look like a standstill meanwhile.
  constexpr Duration kLongestUntoldWait = 1s;
  if (Work* const work = work_;
      work != nullptr && is_waiting() && now >= seats_[0].waiting_since + kLongestUntoldWait)
    work->on_passed_over(std::exchange(seats_[0].waiting_since, now), now);
  if (holding_ > grant_.cores) interrupt_those_running();
  if (waiting_ > 0 && holding_ < grant_.cores) host_.summon_waiting();
  if (!is_ticking_) return kNever;
  if (now < next_tick_) return next_tick_;
  next_tick_ = now + kTick;
  if (interrupt_those_running()) return next_tick_;
  is_ticking_ = false;
  if (!interrupt_those_running()) return kNever;
  is_ticking_ = true;
  return next_tick_;
}

Time Cores::rest_loop(Time now) {
  if (next_work(now) <= now) return now;
  rest();
  is_loop_idle_ = true;
  return next_work(now);
}

void Cores::on_work() {
  if (seats_.size() == 1 || is_short()) return;
  if (!host_.summon_one() && is_loop_idle_ && is_loop_idle_.exchange(false)) host_.wake_loop();
}

void Cores::summon_all() {
  if (seats_.size() == 1) return;
  host_.summon_all();
  if (is_loop_idle_.exchange(false)) host_.wake_loop();
}

}  // namespace lazuli::worker
