#include "sched/shard_courier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

namespace lazuli::sched {
namespace {

// Of exchanges that were never closed, because their maker failed or died.
constexpr size_t kMaxPlans = 1024;
// A wait ends once nothing has come of it for so long.
constexpr Duration kPatience = 1s;

}  // namespace

ShardCourier::ShardCourier(machine::Machine& machine, Scheduler& scheduler, graph::GlobalHeap& heap,
                           ShardLinks& links, Clock& clock, const net::Peer& self, bool has_peers)
    : machine_(machine),
      scheduler_(scheduler),
      heap_(heap),
      links_(links),
      clock_(clock),
      self_(self),
      has_peers_(has_peers) {
  machine_.tables().set_courier(this);
}

ShardCourier::~ShardCourier() { machine_.tables().set_courier(nullptr); }

// What evaluators ask.

heap::Handle ShardCourier::make_wait() {
  return {machine_.heap(), machine_.make_remote(0, 1, table::kWaitSubkind)};
}

void ShardCourier::tell_loop() {
  has_news_ = true;
  links_.wake_loop();
}

Value ShardCourier::place(Value thunks, uint64_t exchange) {
  if (!has_peers_ || scheduler_.drops_sparks()) return {};
  const std::scoped_lock lock(mutex_);
  rounds_.push_back({{machine_.heap(), thunks}, exchange, make_wait()});
  tell_loop();
  return rounds_.back().wait.get();
}

Value ShardCourier::wait_for(const std::optional<table::Claim>& claim) {
  const std::scoped_lock lock(mutex_);
  waits_.push_back({make_wait(), claim});
  tell_loop();
  return waits_.back().remote.get();
}

Value ShardCourier::post(table::Origin origin, const table::Entries& entries, bool is_last) {
  const std::shared_ptr<Plan> plan = find_plan(origin.exchange);
  table::Letter own;
  if (!plan) {
    table::add_piece(own, origin, {}, entries);
    machine_.tables().mailbox().receive(std::move(own));
    return {};
  }
  for (const auto& [stretch, owner] : plan->stretches) {
    const table::Entries piece = entries.within(stretch);
    owner == self_ ? table::add_piece(own, origin, stretch, piece)
                   : letters_.add(owner, origin, stretch, piece);
  }
  machine_.tables().mailbox().receive(std::move(own));
  if (is_last && --plan->sources_left <= 0) letters_.flush();
  if (letters_.has_news()) {
    links_.wake_loop();
    if (heap::this_evaluator() == 0) machine_.request_yield();
  }
  return letters_.is_backed_up() ? wait_for(std::nullopt) : Value{};
}

Value ShardCourier::await(const table::Claim& claim) {
  const std::optional<size_t> arrived = machine_.tables().mailbox().count(claim);
  const std::shared_ptr<Plan> plan = arrived && *arrived < claim.blocks ? find_plan(claim.exchange) : nullptr;
  const bool is_coming = plan && std::ranges::any_of(plan->stretches, [&](const auto& owned) {
                           return owned.second == self_ && owned.first.covers(claim.stretch);
                         });
  return is_coming ? wait_for(claim) : Value{};
}

void ShardCourier::close(uint64_t exchange) {
  const std::scoped_lock lock(mutex_);
  if (!plans_.contains(exchange)) return;
  closed_.push_back(exchange);
  tell_loop();
}

std::shared_ptr<ShardCourier::Plan> ShardCourier::find_plan(uint64_t exchange) {
  const std::scoped_lock lock(mutex_);
  const auto found = plans_.find(exchange);
  return found == plans_.end() ? nullptr : found->second;
}

// The loop's part.

void ShardCourier::add_plan(uint64_t exchange, std::shared_ptr<Plan> plan) {
  const std::scoped_lock lock(mutex_);
  plan->serial = ++plans_made_;
  plans_[exchange] = std::move(plan);
  if (plans_.size() > kMaxPlans)
    plans_.erase(std::ranges::min_element(plans_, {}, [](const auto& each) { return each.second->serial; }));
}

void ShardCourier::set_roster(const Roster& roster) {
  owners_.set_roster(roster);
  has_peers_ = roster.size() > 1;
  if (std::exchange(wants_roster_, false)) has_news_ = true;
}

void ShardCourier::on_peer_lost(const net::Peer& peer, Time now) {
  owners_.on_peer_lost(peer, now);
  letters_.on_peer_lost(peer);
  if (next_step_ != kNever) has_news_ = true;
}

bool ShardCourier::needs_pause(std::string_view bytes) {
  return bytes.substr(kShardMessageMark.size()).starts_with(static_cast<char>(ShardMessage::kAssign));
}

void ShardCourier::on_message(const net::Peer& from, std::string_view bytes, Time now) {
  ByteReader in(bytes.substr(kShardMessageMark.size()));
  switch (static_cast<ShardMessage>(in.byte())) {
    case ShardMessage::kRollCall:
      return links_.send_about_shards(from, begin_message(ShardMessage::kPresent).take(),
                                      net::Priority::kUrgent);
    case ShardMessage::kPresent:
      owners_.on_present(from);
      if (next_step_ != kNever) has_news_ = true;
      return;
    case ShardMessage::kAssign:
      return on_assign(from, in);
    case ShardMessage::kLetter: {
      table::Letter letter(in.rest().size() / sizeof(table::Word));
      std::ranges::copy(in.raw(letter.size() * sizeof(table::Word)), reinterpret_cast<char*>(letter.data()));
      letters_.on_letter(from, letter.size() * sizeof(table::Word));
      machine_.tables().mailbox().receive(std::move(letter));
      break;
    }
    case ShardMessage::kTaken:
      return letters_.on_taken(from, in.varint());
    case ShardMessage::kClose: {
      const heap::Heap::Access access(machine_.heap());
      const uint64_t exchange = in.word();
      machine_.tables().close(exchange);
      return end(exchange);
    }
    default:
      throw Error("malformed message about shards");
  }
  const std::scoped_lock lock(mutex_);
  if (std::ranges::any_of(waits_, [&](Wait& wait) { return is_over(wait, now); })) has_news_ = true;
}

Time ShardCourier::send_letters(Time now) {
  if (!letters_.has_news() && now < next_letters_) return next_letters_;
  const bool was_backed_up = letters_.is_backed_up();
  next_letters_ = letters_.send(now);
  if (was_backed_up && !letters_.is_backed_up()) has_news_ = true;
  return next_letters_;
}

void ShardCourier::step(Time now) {
  has_news_ = false;
  next_step_ = kNever;
  for (const uint64_t exchange : std::exchange(closed_, {})) end(exchange);
  if (!rounds_.empty()) {
    wants_roster_ = !owners_.has_roster();
    if (const Time until = owners_.call(now); until > now) {
      next_step_ = until;
    } else {
      for (const Round& round : std::exchange(rounds_, {})) begin(round);
    }
  }
  end_waits(now);
}

// An exchange's targets go where their pieces have gone.
std::vector<net::Peer> ShardCourier::owners_of(size_t shards, const Plan* plan) const {
  std::vector<net::Peer> owners = owners_.assign(shards);
  for (size_t shard = 0, at = 0; plan != nullptr && shard < shards; ++shard) {
    while (plan->stretches[at].first.last <
           table::Zone::of_shard(std::countr_zero(shards), shard).stretch().first)
      ++at;
    if (owners_.is_able(plan->stretches[at].second)) owners[shard] = plan->stretches[at].second;
  }
  return owners;
}

void ShardCourier::begin(const Round& round) {
  const size_t shards = round.thunks.get().header().pointer_count();
  const std::shared_ptr<Plan> earlier = find_plan(round.exchange);
  const std::vector<net::Peer> owners = owners_of(shards, earlier.get());
  const uint64_t exchange = earlier ? 0 : round.exchange;
  const auto plan = std::make_shared<Plan>();
  std::map<net::Peer, std::vector<size_t>> shares;
  for (size_t shard = 0; shard < shards; ++shard) {
    const table::Stretch stretch = table::Zone::of_shard(std::countr_zero(shards), shard).stretch();
    if (shard == 0 || owners[shard] != owners[shard - 1])
      plan->stretches.emplace_back(stretch, owners[shard]);
    plan->stretches.back().first.last = stretch.last;
    shares[owners[shard]].push_back(shard);
  }
  ByteWriter head = begin_message(ShardMessage::kAssign);
  head.word(exchange);
  if (exchange != 0) {
    head.varint(plan->stretches.size());
    for (const auto& [stretch, owner] : plan->stretches) {
      head.word(stretch.last);
      head.sized(owner.bytes());
    }
  }
  // Lending one thunk may take another along, so each share is looked at last of all.
  const auto waiting = [&](const std::vector<size_t>& share) {
    std::vector<Value> thunks;
    for (const size_t shard : share) {
      const Value thunk = follow(round.thunks.get().pointer(shard));
      if (SparkQueue::is_waiting(thunk)) thunks.push_back(thunk);
    }
    return thunks;
  };
  for (const auto& [owner, share] : shares) {
    const std::vector<Value> thunks = owner == self_ ? std::vector<Value>() : waiting(share);
    if (owner == self_ || (thunks.empty() && exchange == 0)) continue;
    ByteWriter out = head;
    if (!thunks.empty()) out.raw(heap_.lend(thunks, owner));
    counters_.shards_lent += thunks.size();
    links_.send_about_shards(owner, out.take(), net::Priority::kUrgent);
  }
  const std::vector<Value> own = waiting(shares[self_]);
  plan->is_own = true;
  plan->sources_left = std::ssize(own);
  exchange != 0 ? add_plan(exchange, plan) : letters_.flush();
  start(own);
  spdlog::trace("round at {:.6f}: exchange {:x}, {} shards on {} nodes, {} here",
                seconds(clock_.read({}).time_since_epoch()), exchange, shards, shares.size(), own.size());
  ++counters_.rounds;
  machine_.resolve(round.wait.get(), table::kPlaced);
}

// A task that has been started is never moved.
void ShardCourier::start(std::span<const Value> thunks) {
  for (const Value thunk : thunks)
    scheduler_.tasks().start(thunk, Rank::awaited().child(0, shards_started_++), Urgency::kSpeculative);
}

void ShardCourier::on_assign(const net::Peer& from, ByteReader& in) {
  const uint64_t exchange = in.word();
  const auto plan = std::make_shared<Plan>();
  for (size_t left = exchange == 0 ? 0 : in.count(); left > 0; --left) {
    const table::Stretch stretch{plan->stretches.empty() ? 0 : plan->stretches.back().first.last + 1,
                                 in.word()};
    plan->stretches.emplace_back(stretch, net::Peer::from_bytes(in.sized()));
  }
  const std::vector<Value> thunks = in.done() ? std::vector<Value>() : heap_.borrow(from, in.rest());
  plan->sources_left = std::ssize(thunks);
  // Targets come after all the sources, so they may be waiting for what is still here.
  exchange != 0 ? add_plan(exchange, plan) : letters_.flush();
  start(thunks);
}

void ShardCourier::end(uint64_t exchange) {
  const std::shared_ptr<Plan> plan = find_plan(exchange);
  if (!plan) return;
  {
    const std::scoped_lock lock(mutex_);
    plans_.erase(exchange);
  }
  if (!plan->is_own) return;
  ByteWriter out = begin_message(ShardMessage::kClose);
  out.word(exchange);
  std::set<net::Peer> told{self_};
  for (const auto& [stretch, owner] : plan->stretches)
    if (told.insert(owner).second)
      links_.send_about_shards(owner, std::string(out.view()), net::Priority::kUrgent);
}

bool ShardCourier::is_over(Wait& wait, Time now) {
  if (wait.deadline == kNever) wait.deadline = now + kPatience;
  if (!wait.claim) return !letters_.is_backed_up() || now >= wait.deadline;
  const std::optional<size_t> arrived = machine_.tables().mailbox().count(*wait.claim);
  if (!arrived || *arrived >= wait.claim->blocks) return true;
  if (std::exchange(wait.arrived, *arrived) != *arrived) wait.deadline = now + kPatience;
  return now >= wait.deadline;
}

void ShardCourier::end_waits(Time now) {
  for (Wait& wait : std::exchange(waits_, {})) {
    if (is_over(wait, now)) {
      machine_.resolve(wait.remote.get(), Value{});
    } else {
      next_step_ = std::min(next_step_, wait.deadline);
      waits_.push_back(std::move(wait));
    }
  }
}

}  // namespace lazuli::sched
