#include "sched/shards/shard_spares.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "graph/names/tables.h"
#include "graph/snapshots/crossings.h"

namespace lazuli::sched {
namespace {

ShardSpares::Name read_name(ByteReader& in) {
  const ShardSpares::Name name{{in.word()}, in.word()};
  if (name.zone.number == 0 || name.zone.number > UINT32_MAX)
    throw Error("malformed message: a spare has no shard");
  return name;
}

ByteWriter begin_about(ShardMessage kind, uint64_t exchange, ShardSpares::Name name) {
  ByteWriter out = begin_message(kind);
  for (const uint64_t word : {exchange, name.zone.number, name.slot}) out.word(word);
  return out;
}

}  // namespace

ShardSpares::ShardSpares(machine::Machine& machine, graph::GlobalHeap& heap, ShardLinks& links,
                         Letters& letters, const net::Peer& self)
    : machine_(machine), heap_(heap), links_(links), letters_(letters), self_(self) {
  machine_.heap().add_roots(this);
}

ShardSpares::~ShardSpares() { machine_.heap().remove_roots(this); }

std::optional<ShardSpares::Posted> ShardSpares::keep(const ShardPlan& plan, uint64_t exchange, Name name,
                                                     std::span<const table::Run> runs) {
  const std::optional<net::Peer> partner = plan.partner_of(name.zone);
  if (!partner) return std::nullopt;
  constexpr std::array<table::Word, table::block_words(0, 0, 0)> kNoEntries{};
  const table::Run none(kNoEntries);
  if (runs.empty()) runs = {&none, 1};
  const Posted spare{*partner, exchange, name};
  if (*partner != self_) {
    const std::scoped_lock lock(mutex_);
    on_their_way_.insert(spare);
    new_partners_.emplace_back(exchange, *partner);
  }
  // A part for each block, since large buffers are mapped afresh in every process on the way.
  for (size_t part = 0; part < runs.size(); ++part) {
    std::string message =
        Letters::begin(ShardMessage::kSpare, {{exchange, name.zone.number, name.slot, part, runs.size()}},
                       sizeof(table::Word) + runs[part].size_bytes());
    table::add_run(message, runs[part]);
    *partner == self_ ? on_blocks(self_, ShardMessage::kSpare, std::move(message))
                      : letters_.add_whole(*partner, std::move(message));
  }
  return *partner == self_ ? std::nullopt : std::optional(spare);
}

bool ShardSpares::wants_past(const ShardPlan& plan, uint64_t exchange, uint64_t exchange_before,
                             table::Zone zone, bool may_post) {
  const std::optional<net::Peer> partner = plan.partner_of(zone);
  // A node that has taken over a lost shard may be its partner too, for that exchange.
  if (!partner || *partner == self_) return false;
  const std::scoped_lock lock(mutex_);
  auto before = chains_.end();
  for (uint64_t number = zone.number; number > 0 && before == chains_.end(); number /= 2)
    before = chains_.find({exchange_before, number});
  const bool is_broken = before == chains_.end();
  if (is_broken && !may_post) return false;
  std::vector<net::Peer> partners = is_broken ? std::vector<net::Peer>() : before->second;
  if (std::ranges::count(partners, *partner) == 0) partners.push_back(*partner);
  chains_[{exchange, zone.number}] = std::move(partners);
  pasts_posted_ += is_broken ? 1 : 0;
  return is_broken;
}

bool ShardSpares::is_on_its_way(const Posted& spare) {
  const std::scoped_lock lock(mutex_);
  return on_their_way_.contains(spare);
}

void ShardSpares::stop_awaiting(const Posted& spare) {
  const std::scoped_lock lock(mutex_);
  on_their_way_.erase(spare);
}

void ShardSpares::watch_partners() {
  const std::scoped_lock lock(mutex_);
  for (const auto& entry : std::exchange(new_partners_, {}))
    if (partners_.insert(entry).second) links_.watch(entry.second);
}

void ShardSpares::unwatch_partners(absl::FunctionRef<bool(uint64_t, const net::Peer&)> is_done) {
  std::erase_if(partners_, [&](const auto& entry) {
    if (!is_done(entry.first, entry.second)) return false;
    links_.unwatch(entry.second);
    return true;
  });
}

void ShardSpares::on_peer_lost(const net::Peer& peer) {
  unwatch_partners([&](uint64_t, const net::Peer& partner) { return partner == peer; });
  for (const auto& [reply, recall] : std::map(unanswered_)) {
    if (recall.partner == peer) on_recalled(reply, {});
  }
  const std::scoped_lock lock(mutex_);
  // A search that is repaired has a tip for each of its levels, and follows them one at a time.
  std::ranges::replace(std::views::values(tips_), peer, self_);
  std::erase_if(on_their_way_, [&](const Posted& spare) { return std::get<net::Peer>(spare) == peer; });
  std::erase_if(chains_, [&](const auto& chain) { return std::ranges::count(chain.second, peer) > 0; });
}

void ShardSpares::add_lease(Value lease, uint64_t exchange, std::shared_ptr<const ShardPlan> plan) {
  const std::scoped_lock lock(mutex_);
  if (leases_.try_emplace(exchange, Lease{lease, std::move(plan)}).second) young_.push_back(exchange);
}

bool ShardSpares::recall(uint64_t exchange, Name name, uint64_t reply) {
  const std::scoped_lock lock(mutex_);
  const auto lease = leases_.find(exchange);
  const auto tip = tips_.find({exchange, name.zone.number});
  const bool is_by_tip = tip != tips_.end();
  const std::optional<net::Peer> partner = is_by_tip ? tip->second
                                           : lease == leases_.end()
                                               ? std::nullopt
                                               : lease->second.plan->partner_of(name.zone);
  if (!partner) return false;
  if (is_by_tip && name.slot == 0) tips_.erase(tip);
  recalls_.push_back({*partner, exchange, name, reply, is_by_tip});
  has_news_ = true;
  return true;
}

bool ShardSpares::has_lease(uint64_t exchange) {
  const std::scoped_lock lock(mutex_);
  return leases_.contains(exchange);
}

bool ShardSpares::has_tip(uint64_t exchange, table::Zone zone) {
  const std::scoped_lock lock(mutex_);
  return tips_.contains({exchange, zone.number});
}

std::optional<std::string> ShardSpares::tip_for(uint64_t exchange, table::Zone zone,
                                                const ShardOwners& owners) {
  const auto lease = leases_.find(exchange);
  if (lease == leases_.end()) return std::nullopt;
  const std::optional<net::Peer> partner = lease->second.plan->partner_of(zone);
  if (!partner) return std::nullopt;
  ByteWriter out = begin_about(ShardMessage::kTip, exchange, {zone});
  // Any node can say that it has none.
  out.raw((owners.is_able(*partner) ? *partner : self_).bytes());
  return out.take();
}

void ShardSpares::renew_lease(uint64_t exchange, std::shared_ptr<const ShardPlan> plan) {
  if (const auto lease = leases_.find(exchange); lease != leases_.end()) lease->second.plan = std::move(plan);
}

void ShardSpares::sweep(heap::Collector& collector) {
  if (collector.is_major()) {
    young_.clear();
    for (const auto& [exchange, lease] : leases_) young_.push_back(exchange);
  }
  std::erase_if(young_, [&](uint64_t exchange) {
    Lease& lease = leases_.at(exchange);
    if (collector.survives(lease.object)) return !collector.is_young(lease.object);
    expired_.emplace_back(exchange, std::move(lease.plan));
    leases_.erase(exchange);
    has_news_ = true;
    return true;
  });
}

std::string ShardSpares::lend(uint64_t exchange, std::span<const Value> thunks, const net::Peer& owner) {
  graph::Routes& routes = heap_.innards().tables.routes;
  routes.use_lease(leases_.contains(exchange) ? exchange : 0);
  std::string loan = heap_.lend(thunks, owner);
  routes.use_lease(0);
  return loan;
}

void ShardSpares::step(const ShardOwners& owners) {
  has_news_ = false;
  for (const Recall& recall : std::exchange(recalls_, {})) {
    if (recall.partner == self_ || !(recall.is_by_tip || owners.is_able(recall.partner))) {
      deliver(recall.reply, recall.name, machine_.tables().spares().find(recall.exchange, recall.name));
      continue;
    }
    ByteWriter out = begin_about(ShardMessage::kRecall, recall.exchange, recall.name);
    out.word(recall.reply);
    if (unanswered_.emplace(recall.reply, recall).second) links_.watch(recall.partner);
    links_.send_about_shards(recall.partner, out.take(), net::Priority::kUrgent);
  }
  std::map<net::Peer, ByteWriter> messages;
  for (const auto& [exchange, plan] : std::exchange(expired_, {})) {
    forget(exchange);
    heap_.innards().tables.routes.end_lease(exchange);
    for (const net::Peer& node : plan->nodes())
      if (node != self_ && owners.is_able(node))
        messages.try_emplace(node, begin_message(ShardMessage::kForget)).first->second.word(exchange);
  }
  for (auto& [node, out] : messages) links_.send_about_shards(node, out.take(), net::Priority::kUrgent);
}

void ShardSpares::forget(uint64_t exchange) {
  machine_.tables().spares().forget(exchange);
  unwatch_partners([&](uint64_t number, const net::Peer&) { return number == exchange; });
  const std::scoped_lock lock(mutex_);
  tips_.erase(tips_.lower_bound({exchange, 0}), tips_.upper_bound({exchange, UINT64_MAX}));
  chains_.erase(chains_.lower_bound({exchange, 0}), chains_.upper_bound({exchange, UINT64_MAX}));
}

// Most targets have posted no past.
void ShardSpares::deliver(uint64_t reply, Name name, std::string_view letter) {
  spdlog::debug("spare {} of zone {} has {} bytes", name.slot, name.zone.number, letter.size());
  if (name.slot == 0) ++(letter.empty() ? lost_ : recalled_);
  if (letter.empty()) return machine_.tables().mailbox().close(reply);
  machine_.tables().mailbox().add_spare(reply, name.zone, letter);
}

void ShardSpares::on_recalled(uint64_t reply, std::string_view letter) {
  const auto recall = unanswered_.extract(reply);
  if (!recall) return;
  links_.unwatch(recall.mapped().partner);
  deliver(reply, recall.mapped().name, letter);
}

void ShardSpares::on_blocks(const net::Peer& from, ShardMessage kind, std::string message) {
  ByteReader in(Letters::body_of(message));
  const uint64_t exchange = in.word();
  const Name name = read_name(in);
  if (kind == ShardMessage::kRecalled) return on_recalled(exchange, in.rest());
  const table::Spares::Part part{in.word(), in.word(), message.size() - in.rest().size()};
  if (machine_.tables().spares().keep(exchange, name, std::move(message), part) && from != self_)
    links_.send_about_shards(from, begin_about(ShardMessage::kKept, exchange, name).take(),
                             net::Priority::kUrgent);
}

void ShardSpares::on_message(const net::Peer& from, ShardMessage kind, ByteReader& in) {
  if (kind == ShardMessage::kForget) {
    while (!in.done()) forget(in.word());
    return;
  }
  const uint64_t exchange = in.word();
  const Name name = read_name(in);
  if (kind == ShardMessage::kTip) {
    const net::Peer partner = net::Peer::from_bytes(in.rest());
    const std::scoped_lock lock(mutex_);
    tips_[{exchange, name.zone.number}] = partner;
    return;
  }
  if (kind == ShardMessage::kKept) return stop_awaiting({from, exchange, name});
  if (kind != ShardMessage::kRecall) throw Error("malformed message about shards");
  const table::Letter letter = machine_.tables().spares().find(exchange, name);
  letters_.add_whole(from, Letters::begin(ShardMessage::kRecalled, {{in.word(), name.zone.number, name.slot}},
                                          letter.size()) +
                               letter);
}

}  // namespace lazuli::sched
