// What the courier does for a shard that lacks its mail, or is evaluated where its recipe was kept.
//
// Note [Posting again]
// A target without its mail could fetch its pieces from the sources' outboxes, but each source would then
// hold all that it had sent. So it first has the sources run again, as another round of the same exchange.
// Those rounds are a lazy list at the maker, so all the targets that need one share it. Mail that has come
// before is dropped as it arrives. If an owner has been lost, the sources post only what that node had
// received or sent.
//
// A lost shard's recipe is evaluated by its lender. It only lends the same work to the shard's new owner, and
// says which node has the spare. So no node takes on all the shards of a lost one.
#include <spdlog/spdlog.h>

#include "sched/shards/shard_courier.h"

namespace lazuli::sched {

using table::Fate;

Fate ShardCourier::fate(const table::Claim& claim, table::Role role) {
  if (!may_spread()) return Fate::kHere;
  const std::shared_ptr<OpenExchange> exchange = find(claim.exchange);
  if (role == table::Role::kAgain)
    return exchange && !exchange->lost.empty() ? Fate::kPostAgain : Fate::kHere;
  const net::Peer owner = exchange ? exchange->plan->share_of(claim.zone).owner : self_;
  const bool is_lost = exchange && exchange->lost.contains(owner);
  if (role != table::Role::kTargets)
    return is_lost && exchange->plan->maker() == self_ ? Fate::kElsewhere : Fate::kHere;

  const std::optional<size_t> arrived = machine_.tables().mailbox().count(claim);
  if (arrived >= claim.blocks) return Fate::kHere;
  if (owner != self_) return is_lost ? Fate::kPostAgain : Fate::kElsewhere;
  if (!exchange && spares_.has_tip(claim.exchange, claim.zone)) return Fate::kHere;
  if (!exchange && spares_.has_lease(claim.exchange)) return Fate::kElsewhere;
  spdlog::debug("exchange {:x}: zone {} has given up at {} of its {} pieces", claim.exchange,
                claim.zone.number, arrived.value_or(0), claim.blocks);
  // Mail that had no room would have none again.
  return arrived ? Fate::kPostAgain : Fate::kHere;
}

Value ShardCourier::reroute(Value thunk, const table::Claim& claim, table::Role role) {
  const Rank rank = rank_of_caller();
  const std::scoped_lock lock(mutex_);
  strays_.push_back({{machine_.heap(), thunk}, make_wait(), claim, role, rank});
  tell_loop();
  return strays_.back().wait.get();
}

void ShardCourier::send_on(const Stray& stray) {
  const auto& [number, zone, blocks] = stray.claim;
  const std::shared_ptr<OpenExchange> exchange = find(number);
  const size_t shards = size_t{1} << zone.depth();
  const bool goes_by_plan = exchange && !exchange->lost.contains(exchange->plan->share_of(zone).owner);
  const net::Peer owner =
      goes_by_plan ? exchange->plan->share_of(zone).owner : owners_.assign(shards)[zone.number - shards];
  const Value thunk = follow(stray.thunk.get());
  spdlog::debug("exchange {:x}: zone {} goes on to {}", number, zone.number, owner.address.str());
  if (owner == self_ || !SparkQueue::is_waiting(thunk))
    return machine_.resolve(stray.wait.get(), table::kNotYet);

  if (const std::optional<std::string> tip = spares_.tip_for(number, zone, owners_))
    links_.send_about_shards(owner, *tip, net::Priority::kUrgent);
  ByteWriter out = begin_assign(stray.role, stray.rank, number, exchange ? exchange->plan.get() : nullptr);
  out.raw(spares_.lend(number, {&thunk, 1}, owner));
  links_.send_about_shards(owner, out.take(), net::Priority::kUrgent);
  ++counters_.shards_sent_on;
  machine_.resolve(stray.wait.get(), table::kPlaced);
}

}  // namespace lazuli::sched
