// What the courier does for a shard that lacks its mail, or is evaluated where its recipe was kept.
//
// Note [Posting again]
// A target without its mail could fetch its pieces from the sources' outboxes, but each source would then
// hold all that it had sent. So it first has the sources run again, as another round of the same exchange. It
// lends that request to the exchange's maker, or after a restore to the root, which runs one such round for
// all that ask. Mail that has come before is dropped as it arrives. If an owner has been lost, the sources
// post only what that node had received or sent.
//
// The round is a thunk, and all that ask wait for it as for any other. So it is as urgent as they are, does
// not become garbage with the first of them, and a cycle of waits through it is found. Only the courier
// shares it, since one that targets held might be evaluated ahead.
//
// A lost shard's recipe is evaluated by its lender. It only lends the same work to the shard's new owner, and
// says which node has the spare. So no node takes on all the shards of a lost one.
#include <spdlog/spdlog.h>

#include "policy/owners.h"
#include "sched/shards/shard_courier.h"

namespace lazuli::sched {

namespace {

using table::Asker;
using table::Fate;

// A request that comes so soon after a round was made before that had ended.
constexpr Duration kRest = 900ms;
constexpr size_t kMostMendings = 64;

}  // namespace

Fate ShardCourier::fate(const table::Claim& claim, Asker asker) {
  if (!may_spread()) return Fate::kHere;
  const std::shared_ptr<const OpenExchange> exchange = find(claim.exchange);
  switch (asker) {
    case Asker::kSource:
      return exchange && exchange->plan->maker() == self_ &&
                     exchange->lost.contains(exchange->plan->share_of(claim.zone).owner)
                 ? Fate::kElsewhere
                 : Fate::kHere;
    case Asker::kTarget:
      return fate_of_target(claim, exchange.get());
    case Asker::kMaker:
      return exchange && !exchange->lost.empty() ? Fate::kPostAgain : Fate::kHere;
    case Asker::kMender:
    case Asker::kJoiner:
      return Fate::kHere;
    case Asker::kHeir:
      return !exchange && (spares_.has_tip(claim.exchange, claim.zone) || spares_.has_lease(claim.exchange))
                 ? Fate::kElsewhere
                 : Fate::kHere;
    case Asker::kKeeper:
    case Asker::kIdler:
      return policy::kSpares && exchange &&
                     spares_.wants_past(*exchange->plan, claim.exchange, claim.blocks, claim.zone,
                                        asker == Asker::kKeeper)
                 ? Fate::kPostAgain
                 : Fate::kHere;
    case Asker::kMended:
      break;
  }
  const std::scoped_lock lock(mutex_);
  mendings_[claim.exchange] = {.rests_until = clock_.read({}) + kRest};
  return Fate::kHere;
}

Fate ShardCourier::fate_of_target(const table::Claim& claim, const OpenExchange* exchange) {
  const std::optional<size_t> arrived = machine_.tables().mailbox().count(claim);
  if (arrived >= claim.blocks) return Fate::kHere;
  if (exchange != nullptr) {
    const net::Peer& owner = exchange->plan->share_of(claim.zone).owner;
    if (owner != self_) return exchange->lost.contains(owner) ? Fate::kPostAgain : Fate::kElsewhere;
  } else if (spares_.has_tip(claim.exchange, claim.zone)) {
    return Fate::kHere;
  } else if (spares_.has_lease(claim.exchange)) {
    return Fate::kElsewhere;
  }
  spdlog::debug("exchange {:x}: zone {} has given up at {} of its {} pieces", claim.exchange,
                claim.zone.number, arrived.value_or(0), claim.blocks);
  // Mail that had no room would have none again.
  return arrived ? Fate::kPostAgain : Fate::kHere;
}

Value ShardCourier::join(Value round, uint64_t exchange) {
  if (!may_spread()) return {};
  const std::shared_ptr<const OpenExchange> open = find(exchange);
  if (!open && spares_.has_lease(exchange)) return {};  // It has closed, so its targets have spares.
  const Time now = clock_.read({});
  const auto is_under_way = [&](const Mending& mending) {
    const Value value = mending.round ? machine_.inspect(mending.round.get()) : Value{};
    return !value.is_evaluated() && !machine::is_failure(value);
  };
  const std::scoped_lock lock(mutex_);
  if (mendings_.size() > kMostMendings) {
    std::erase_if(mendings_, [&](const auto& each) {
      return each.second.rests_until < now && !is_under_way(each.second);
    });
  }
  Mending& last = mendings_[exchange];
  if (is_under_way(last)) return last.round.get();
  if (now < last.rests_until && (!open || open->lost.empty())) return {};
  last = {.round = {machine_.heap(), round}};
  return round;
}

Value ShardCourier::reroute(Value thunk, const table::Claim& claim, Asker asker) {
  const Rank rank = rank_of_caller();
  const std::scoped_lock lock(mutex_);
  strays_.push_back({{machine_.heap(), thunk}, make_wait(), claim, asker, rank});
  has_requests_ = true;
  tell_loop();
  return strays_.back().wait.get();
}

net::Peer ShardCourier::destination_of(const Stray& stray, const OpenExchange* exchange) {
  if (stray.asker == Asker::kMender) return exchange != nullptr ? exchange->plan->maker() : owners_.root();
  const table::Zone zone = stray.claim.zone;
  if (exchange != nullptr && !exchange->lost.contains(exchange->plan->share_of(zone).owner))
    return exchange->plan->share_of(zone).owner;
  const size_t shards = size_t{1} << zone.depth();
  return owners_.assign(shards)[zone.number - shards];
}

void ShardCourier::send_on(const Stray& stray) {
  const auto& [number, zone, blocks] = stray.claim;
  const std::shared_ptr<const OpenExchange> exchange = find(number);
  const net::Peer to = destination_of(stray, exchange.get());
  const Value thunk = follow(stray.thunk.get());
  if (to == self_ || !SparkQueue::is_waiting(thunk))
    return machine_.resolve(stray.wait.get(), table::kNotYet);

  const bool is_shard = stray.asker != Asker::kMender;
  if (const std::optional<std::string> tip = is_shard ? spares_.tip_for(number, zone, owners_) : std::nullopt)
    links_.send_about_shards(to, *tip, net::Priority::kUrgent);
  ByteWriter out =
      begin_assign(to, stray.asker == Asker::kSource ? table::Role::kSources : table::Role::kTargets,
                   stray.rank, number, exchange && is_shard ? exchange->plan : nullptr);
  out.raw(spares_.lend(number, {&thunk, 1}, to));
  links_.send_about_shards(to, out.take(), net::Priority::kUrgent);
  counters_.shards_sent_on += is_shard ? 1 : 0;
  machine_.resolve(stray.wait.get(), table::kPlaced);
}

}  // namespace lazuli::sched
