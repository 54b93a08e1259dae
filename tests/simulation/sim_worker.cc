#include "simulation/sim_worker.h"

#include <utility>

namespace lazuli::simulation {

SimWorker::SimWorker(node::Relay& relay, sched::Clock& clock, worker::Cores::Host& host, size_t evaluators,
                     std::vector<SimWorker*>& staff)
    : relay_(relay), clock_(clock), host_(host), staff_(staff), cores_(evaluators, grant_, host) {
  staff.push_back(this);
}

void SimWorker::crash() {
  death_ = {node::Death::Kind::kCrashed, "crashed in a simulation"};
  cores_.close();
  host_.wake_node();
}

void SimWorker::order(const wire::Order& order, Time now) {
  if (death_) return;
  if (worker_) return worker_->on_order(order, now);
  self_ = net::Peer::from_bytes(order.start().self());
  worker_.emplace(static_cast<Seam&>(*this), clock_, cores_, order.start(), now);
}

void SimWorker::deliver(net::Message message, Time now) {
  if (!death_) worker_.value().on_message(std::move(message), now);
}

Time SimWorker::serve(Time& now) {
  std::ignore = relay_.is_congested();  // It forgets the receivers. No ring can fill up here.
  return death_ ? kNever : worker_.value().serve(now);
}

std::optional<wire::Notice> SimWorker::take_notice() {
  if (notices_.empty()) return std::nullopt;
  wire::Notice notice = std::move(notices_.front());
  notices_.pop_front();
  return notice;
}

}  // namespace lazuli::simulation
