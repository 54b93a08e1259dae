#include "sched/shards/known_plans.h"

#include <utility>

namespace lazuli::sched {

void KnownPlans::write(const std::shared_ptr<const ShardPlan>& plan, const net::Peer& to, ByteWriter& out) {
  if (std::exchange(last_given_, plan) != plan && (!last_distinct_ || *last_distinct_ != *plan)) {
    last_distinct_ = plan;
    last_bytes_ = {};
    plan->write(last_bytes_);
  }
  const bool is_known = std::exchange(sent_[to], last_distinct_) == last_distinct_;
  out.byte(is_known ? 1 : 0);
  if (!is_known) out.raw(last_bytes_.view());
}

std::shared_ptr<const ShardPlan> KnownPlans::read(const net::Peer& from, ByteReader& in) {
  if (in.byte() == 0) received_[from] = std::make_shared<const ShardPlan>(in);
  return received_[from];
}

}  // namespace lazuli::sched
