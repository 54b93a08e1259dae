#include "simulation/sim_node.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <numeric>

#include "simulation/hint_trial.h"

namespace lazuli::simulation {
namespace {

// Of sending or of receiving one over TLS and loopback.
constexpr Duration kMessageCost = 12us;

}  // namespace

SimNode::SimNode(net::Transport& network, node::Settings settings, std::optional<Duration> slice,
                 uint64_t seed)
    : network_(network),
      slice_(slice),
      safe_points_per_slice_(settings.safe_points_per_run),
      seed_(seed),
      random_(seed),
      evaluators_(settings.evaluators),
      order_(settings.evaluators),
      node_(*this, std::move(settings), *this, *this) {
  std::iota(order_.begin(), order_.end(), 0);
}

Time SimNode::step(Time now) {
  HintTrial::turn_to(seed_);
  const auto send_due = [&] {
    for (; !outbox_.empty() && outbox_.front().due <= now; outbox_.pop_front()) {
      Outgoing& message = outbox_.front();
      network_.send(message.to, message.channel, std::move(message.bytes), message.priority);
    }
  };
  send_due();
  // The loop takes its turn whenever the network has had a reason to call.
  if (evaluators_.size() == 1 || std::ranges::none_of(order_, [&](size_t one) { return due(one) <= now; }))
    evaluators_[0].next_work = now;
  std::ranges::shuffle(order_, random_);
  for (const size_t evaluator : order_) {
    if (due(evaluator) <= now) take_turn(evaluator, now);
  }
  send_due();
  Time next = outbox_.empty() ? kNever : outbox_.front().due;
  for (const size_t evaluator : order_) next = std::min(next, due(evaluator));
  return next;
}

Time SimNode::due(size_t evaluator) const {
  const Evaluator& one = evaluators_[evaluator];
  return evaluator == 0 && !inbox_.empty() ? one.busy_until : std::max(one.busy_until, one.next_work);
}

void SimNode::take_turn(size_t evaluator, Time now) {
  heap::set_this_evaluator(evaluator);
  const absl::Cleanup leave = [] { heap::set_this_evaluator(0); };
  Evaluator& self = evaluators_[evaluator];
  self = {now, kNever};
  const Stops before = stops();
  if (!slice_) turn_ = {sched::RealClock().processor_time(), before.collected};
  Time next = now;
  if (evaluator == 0) {
    next = run_loop(now);
  } else if (!run_slice(now)) {
    next = kNever;
    for (SimWorker* worker : workers_) next = std::min(next, worker->cores().next_work(now));
  }
  self = {std::max(read(now), now + 1us), std::min(self.next_work, next)};
  if (slice_) return;
  const Duration stopped = turn_.collecting + std::max(stops().paused - before.paused, Duration{});
  for (Evaluator& other : evaluators_) {
    if (&other != &self && stopped > 0ns) other.busy_until = std::max(other.busy_until, now) + stopped;
  }
}

SimNode::Stops SimNode::stops() const {
  Stops sum;
  for (SimWorker* worker : workers_) {
    if (worker::Evaluation* evaluation = worker->evaluation()) {
      sum.collected += evaluation->scheduler().collected();
      sum.paused += evaluation->paused();
    }
  }
  return sum;
}

Time SimNode::run_loop(Time now) {
  for (; !inbox_.empty(); inbox_.pop_front()) {
    if (auto* message = std::get_if<net::Message>(&inbox_.front())) {
      evaluators_[0].busy_until += kMessageCost;
      node_.on_message(std::move(*message), read(now));
    } else {
      node_.on_peer_lost(std::get<net::Peer>(inbox_.front()), read(now));
    }
  }
  if (longest_absence_ > 0ns) machine::Machine::interrupt();
  node_.step(read(now));
  run_slice(read(now));
  Time next = kNever;
  for (SimWorker* worker : workers_) next = std::min(next, worker->cores().tick(read(now)));
  next = std::min(next, node_.step(read(now)));
  for (SimWorker* worker : workers_) next = std::min(next, worker->cores().rest_loop(read(now)));
  if (longest_absence_ > 0ns) evaluators_[0].busy_until += Duration(random_() % longest_absence_.count());
  return next;
}

bool SimNode::run_slice(Time now) {
  if (rotates_workers_ && !workers_.empty()) std::ranges::rotate(workers_, workers_.begin() + 1);
  return std::ranges::any_of(workers_, [&](SimWorker* worker) {
    if (worker->cores().run(now)) return true;
    worker->cores().rest();
    return false;
  });
}

std::unique_ptr<node::WorkerLink> SimNode::hire(node::Relay& relay, std::string /*name*/,
                                                size_t /*most_bytes*/, size_t disk_bytes) {
  return std::make_unique<SimWorker>(relay, static_cast<sched::Clock&>(*this),
                                     static_cast<worker::Cores::Host&>(*this), evaluators_.size(), disk_bytes,
                                     workers_);
}

void SimNode::wake() {
  evaluators_[0].next_work = {};
  network_.wake();
}

bool SimNode::summon_one() {
  const Time now = evaluators_[heap::this_evaluator()].busy_until;
  const auto is_idle = [&](size_t one) {
    return one != 0 && one != heap::this_evaluator() && evaluators_[one].next_work > now;
  };
  const auto found = std::ranges::find_if(order_, is_idle);
  if (found == order_.end()) return false;
  evaluators_[*found].next_work = now;
  network_.wake();
  return true;
}

void SimNode::summon_all() {
  while (summon_one()) continue;
}

void SimNode::send(const net::Peer& to, net::Channel channel, std::string bytes, net::Priority priority) {
  if (spoils_blocks_ && channel == net::Channel::kCode && priority == net::Priority::kBulk) {
    bytes[bytes.size() - sizeof(node::RunId) - 1] ^= 1;
  }
  LAZULI_CHECK(heap::this_evaluator() == 0);
  evaluators_[0].busy_until += kMessageCost;
  outbox_.push_back({read({}), to, channel, std::move(bytes), priority});
}

Time SimNode::after_work(Time start, uint64_t safe_points) {
  if (slice_) {
    const Duration took =
        1us + *slice_ * static_cast<int64_t>(safe_points) / static_cast<int64_t>(safe_points_per_slice_);
    evaluators_[heap::this_evaluator()].busy_until += took * slowdown_;
    if (heap::this_evaluator() == 0) stolen_ += took * (slowdown_ - processor_slowdown_);
  }
  return read(start);
}

Time SimNode::read(Time /*known*/) const {
  const Time time = evaluators_[heap::this_evaluator()].busy_until;
  if (slice_) return time;
  const Duration processor_time = sched::RealClock().processor_time();
  const Duration took = processor_time - std::exchange(turn_.processor_time, processor_time);
  const Duration collected = stops().collected;
  const Duration alone = std::clamp(collected - std::exchange(turn_.collected, collected), Duration{}, took);
  const Duration together =
      alone * 3 / (1 + 2 * std::ssize(evaluators_));  // Each helper is worth two thirds.
  turn_.collecting += together;
  return time + (turn_.length += took - alone + together);
}

}  // namespace lazuli::simulation
