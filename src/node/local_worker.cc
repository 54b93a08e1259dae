#include "node/local_worker.h"

#include <utility>

namespace lazuli::node {

template <typename Action>
void LocalWorker::charge_for(const Action& action) {
  const Duration before = worker_->own_time();
  action();
  context_.rota.charge(run_, worker_->own_time() - before);
}

void LocalWorker::order(const wire::Order& order, Descriptor descriptor, Time now) {
  if (worker_) return charge_for([&] { worker_->on_order(order, std::move(descriptor), now); });
  worker_.emplace(static_cast<Seam&>(*this), context_.clock, static_cast<Crew&>(*this), order.start(), now);
}

void LocalWorker::deliver(net::Message message, Time now) {
  charge_for([&] { worker_->on_message(std::move(message), now); });
}

Time LocalWorker::serve(Time& now) {
  Time next = kNever;
  if (worker_) charge_for([&] { next = worker_->serve(now); });
  return next;
}

std::optional<wire::Notice> LocalWorker::take_notice() {
  if (notices_.empty()) return std::nullopt;
  wire::Notice notice = std::move(notices_.front());
  notices_.pop_front();
  return notice;
}

}  // namespace lazuli::node
