#include "sched/shards/shard_courier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "policy/owners.h"
#include "sched/local/rank_bytes.h"

namespace lazuli::sched {
namespace {

// Some are never closed, because their maker fails or dies.
constexpr size_t kMaxExchanges = 1024;
constexpr Duration kLeastPatience = 1s;
// Among many senders one is always late, and every node would then inquire of every other.
constexpr Duration kPatiencePerSender = 5ms;
// A spare comes in one letter, and without it all the rounds before may have to be repeated.
constexpr Duration kPatienceForSpare = 10s;

// It allows for a slow link.
constexpr Duration kTimePerQueuedByte = 100ns;

constexpr Duration kWorkMemory = 100ms;

// A spark whose kind has not been timed may be long.
Duration waiting_work(Scheduler& scheduler) {
  constexpr Duration kUntimed = 10ms;
  Duration work{};
  scheduler.sparks().shallowest([&](const Scheduler::Group& group) {
    if (SparkQueue::is_waiting(group.thunk()))
      work += scheduler.expected_time(group).value_or(kUntimed) * static_cast<int64_t>(group.size());
    return false;
  });
  return work;
}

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
  return {machine_.heap(), machine_.make_remote(0, 1, machine::RemoteKind::TableWait)};
}

void ShardCourier::tell_loop() {
  has_news_ = true;
  links_.wake_loop();
}

// A shard is needed no sooner than its maker.
Rank ShardCourier::rank_of_caller() {
  const TaskRecord* task = scheduler_.tasks().held();
  return task == nullptr || Tasks::urgency(*task) == Urgency::kDemanded ? Rank::awaited() : task->turn_rank();
}

// A task that waits here looks stalled, and its node starts another spark. So one that need not ask does not.
Value ShardCourier::place(Value thunks, uint64_t exchange, table::Role role) {
  if (!may_spread()) return {};
  if (role == table::Role::kGuess && lull_.is_awaited()) return table::kNotYet;
  const bool are_targets = role == table::Role::kTargets;
  const bool has_plan = role == table::Role::kAgain || (are_targets && find_plan(exchange));
  const TaskRecord* task = scheduler_.tasks().held();
  const bool is_demanded = task != nullptr && Tasks::urgency(*task) == Urgency::kDemanded;
  const Rank rank = rank_of_caller();
  const Time now = clock_.read({});
  Duration age{};  // Targets whose sources have stayed stay too, if they may.
  if (task != nullptr && (!are_targets || exchange == 0))
    age = task->is_root ? Duration::max() : task->began_at == Time{} ? age : now - task->began_at;
  const std::scoped_lock lock(mutex_);
  const Duration work = now < waiting_work_seen_at_ + kWorkMemory ? waiting_work_ : Duration{};
  if (!has_plan && !policy::spreads({thunks.header().pointer_count(), age, work, is_demanded}))
    return table::kNotYet;
  rounds_.push_back({{machine_.heap(), thunks}, exchange, make_wait(), role, age, is_demanded, rank});
  has_requests_ = true;
  tell_loop();
  return rounds_.back().wait.get();
}

bool ShardCourier::has_placed(uint64_t exchange) {
  const std::shared_ptr<const OpenExchange> open = find(exchange);
  return open && open->shards > 0;
}

Value ShardCourier::wait_for(Wait wait) {
  wait.remote = make_wait();
  const std::scoped_lock lock(mutex_);
  waits_.push_back(std::move(wait));
  tell_loop();
  return waits_.back().remote.get();
}

Value ShardCourier::post(const table::Piece& whole, bool is_last) {
  const std::shared_ptr<OpenExchange> exchange = find(whole.origin.exchange);
  table::Mailbox& mailbox = machine_.tables().mailbox();
  machine_.tables().spares().give_way();
  if (exchange) {
    distribute(*exchange, whole);
    posted_at_ = clock_.read({});
  } else {
    may_spread() ? mailbox.hold(whole) : mailbox.add(whole);
  }
  if (is_last && exchange && --exchange->unfinished <= 0) {
    letters_.flush();
    const std::scoped_lock lock(mutex_);
    drained_.push_back(exchange);
    tell_loop();
  }
  after_posting();
  return letters_.is_backed_up() ? wait_for_room({}) : Value{};
}

void ShardCourier::distribute(OpenExchange& exchange, const table::Piece& whole) {
  const ShardPlan& plan = *exchange.plan;
  table::Entries rest = whole.entries;
  const bool is_for_all = plan.share_of({whole.origin.source}).is_new;
  for (const ShardPlan::Share& share : plan.shares()) {
    const table::Piece piece{whole.origin, share.stretch, rest.take_up_to(share.stretch.last),
                             whole.is_of_set};
    if (!is_for_all && !share.is_new) continue;
    if (share.owner != self_) {
      letters_.add(share.owner, piece);
      continue;
    }
    machine_.tables().mailbox().add(piece);
    note_delivery(&exchange, self_, piece.entries.size());
  }
}

void ShardCourier::file_letter() {
  incoming_.file([&](const net::Peer& from, std::string_view letter) {
    machine_.tables().spares().give_way();
    machine_.tables().mailbox().add(letter, [&](uint64_t exchange, size_t entries) {
      note_delivery(find(exchange).get(), from, entries);
    });
  });
  if (heap::this_evaluator() != 0) links_.wake_loop();
}

void ShardCourier::note_delivery(OpenExchange* exchange, const net::Peer& from, size_t entries) {
  if (exchange == nullptr || exchange->shards == 0) return;
  const size_t index = exchange->plan->index_of(from);
  const Time now = clock_.read({});
  const std::scoped_lock lock(mutex_);
  if (index >= exchange->deliveries.size()) return;
  exchange->deliveries[index].entries += entries;
  exchange->deliveries[index].took = now - exchange->opened_at;
}

void ShardCourier::after_posting() {
  if (!letters_.has_news()) return;
  links_.wake_loop();
  if (heap::this_evaluator() == 0) machine_.request_yield();
}

Value ShardCourier::wait_for_room(Value outcome) {
  waits_for_room_ = true;
  return wait_for({.outcome = outcome});
}

Value ShardCourier::await(const table::Claim& claim) {
  table::Mailbox& mailbox = machine_.tables().mailbox();
  mailbox.release(claim.exchange, [&](const table::Piece& whole) { mailbox.add(whole); });
  const std::optional<size_t> arrived = mailbox.count(claim);
  if (!arrived || *arrived >= claim.blocks) return {};
  const std::shared_ptr<const OpenExchange> exchange = find(claim.exchange);
  if (!exchange || exchange->plan->share_of(claim.zone).owner != self_) return {};
  return wait_for({.claim = claim,
                   .patience = kLeastPatience + kPatiencePerSender * std::ssize(exchange->plan->nodes())});
}

bool ShardCourier::wants_spare(uint64_t exchange, table::Zone zone) {
  const std::shared_ptr<const ShardPlan> plan = find_plan(exchange);
  return policy::kSpares && plan && plan->partner_of(zone);
}

// The target's answer lets the round before go. If it overtook the spare, one death could lose both.
Value ShardCourier::keep(uint64_t exchange, table::Spares::Name name, std::span<const table::Run> runs) {
  // All pasts at once would be a second copy of the heap.
  if (name.slot > 0 && letters_.is_backed_up()) return wait_for_room(table::kNotYet);
  const std::shared_ptr<const ShardPlan> plan = find_plan(exchange);
  const auto spare = plan ? spares_.keep(*plan, exchange, name, runs) : std::nullopt;
  if (!spare) return {};
  posted_at_ = clock_.read({});
  after_posting();
  return wait_for(
      {.spare = spare,
       .patience = kLeastPatience + kTimePerQueuedByte * static_cast<int64_t>(letters_.queued_bytes())});
}

void ShardCourier::add_lease(Value lease, uint64_t exchange) {
  if (std::shared_ptr<const ShardPlan> plan = find_plan(exchange))
    spares_.add_lease(lease, exchange, std::move(plan));
}

Value ShardCourier::recall(uint64_t exchange, uint64_t slot, const table::Claim& claim) {
  if (!spares_.recall(exchange, {claim.zone, slot}, claim.exchange)) return {};
  return wait_for({.claim = claim, .patience = kPatienceForSpare});
}

void ShardCourier::close(uint64_t exchange) {
  const std::scoped_lock lock(mutex_);
  if (!exchanges_.contains(exchange)) return;
  closed_.push_back(exchange);
  tell_loop();
}

std::shared_ptr<OpenExchange> ShardCourier::find(uint64_t exchange) {
  const std::scoped_lock lock(mutex_);
  const auto found = exchanges_.find(exchange);
  return found == exchanges_.end() || std::ranges::count(closed_, exchange) > 0 ? nullptr : found->second;
}

std::shared_ptr<const ShardPlan> ShardCourier::find_plan(uint64_t exchange) {
  const std::shared_ptr<const OpenExchange> found = find(exchange);
  return found ? found->plan : nullptr;
}

// The loop's part.

// Targets wait for the letters that are still here.
void ShardCourier::start(std::span<const Value> thunks, table::Role role, const Rank& rank, uint64_t exchange,
                         const std::shared_ptr<const ShardPlan>& plan, Time now) {
  const bool are_sources = plan && role != table::Role::kTargets;
  if (const std::shared_ptr<const ShardPlan> known = find_plan(exchange);
      plan && (!known || known->edition() < plan->edition())) {
    exchanges_[exchange] = std::make_shared<OpenExchange>(exchange, plan, role, rank, now);
    spares_.renew_lease(exchange, plan);
    // Sources may have run here before the round was worth spreading, or since a snapshot was loaded.
    machine_.tables().mailbox().release(
        exchange, [&](const table::Piece& whole) { distribute(*exchanges_.at(exchange), whole); });
  }
  if (are_sources) {
    tasks_.start_sources(thunks, *exchanges_.at(exchange));
  } else {
    tasks_.start(thunks, role, rank);
    letters_.flush();
  }
  if (exchanges_.size() > kMaxExchanges)
    forget(std::ranges::min_element(exchanges_, {}, [](const auto& each) {
             return each.second->opened_at;
           })->first);
}

void ShardCourier::set_roster(const Roster& roster) {
  owners_.set_roster(roster);
  has_peers_ = roster.size() > 1;
  if (std::exchange(wants_roster_, false)) has_news_ = true;
}

void ShardCourier::on_peer_lost(const net::Peer& peer, Time now) {
  owners_.on_peer_lost(peer, now);
  letters_.on_peer_lost(peer);
  incoming_.on_peer_lost(peer);
  spares_.on_peer_lost(peer);
  known_plans_.on_peer_lost(peer);
  for (const auto& [number, exchange] : exchanges_)
    if (exchange->plan->index_of(peer) < exchange->plan->nodes().size()) exchange->lost.insert(peer);
  if (next_step_ != kNever || !waits_.empty()) has_news_ = true;
}

bool ShardCourier::needs_pause(std::string_view bytes) {
  const std::string_view kind = bytes.substr(kShardMessageMark.size());
  return kind.starts_with(static_cast<char>(ShardMessage::kAssign)) ||
         kind.starts_with(static_cast<char>(ShardMessage::kShare));
}

void ShardCourier::on_message(const net::Peer& from, std::string bytes, Time now) {
  ByteReader in(std::string_view(bytes).substr(kShardMessageMark.size()));
  switch (const auto kind = static_cast<ShardMessage>(in.byte())) {
    case ShardMessage::kRollCall:
      return owners_.on_roll_call(from);
    case ShardMessage::kPresent:
      owners_.on_present(from, in);
      if (next_step_ != kNever) has_news_ = true;
      return;
    case ShardMessage::kAssign:
      return on_assign(from, in, now);
    case ShardMessage::kShare:
      return on_share(from, in);
    case ShardMessage::kOffer:
      if (const auto exchange = find(in.word()); exchange && tasks_.on_offer(exchange, in))
        has_news_ = has_requests_ = true;
      return;
    case ShardMessage::kLetter:
      incoming_.add(from, std::move(bytes));
      if (machine_.evaluators() == 1) file_letter();
      return;
    case ShardMessage::kInquire:
      return letters_.answer(from, in.word());
    case ShardMessage::kNoMore:
      incoming_.on_no_more(from, ByteReader(Letters::body_of(bytes)).word());
      return incoming_.note(from, bytes.size());
    case ShardMessage::kTaken:
      return letters_.on_taken(from, in.varint());
    case ShardMessage::kClose: {
      const heap::Heap::Access access(machine_.heap());
      const uint64_t exchange = in.word();
      machine_.tables().close(exchange);
      const std::scoped_lock lock(mutex_);
      return forget(exchange);
    }
    case ShardMessage::kSpare:
    case ShardMessage::kRecalled:
      incoming_.note(from, bytes.size());
      return spares_.on_blocks(from, kind, std::move(bytes));
    default:
      spares_.on_message(from, kind, in);
      look_at_waits(now);
  }
}

void ShardCourier::look_at_waits(Time now) {
  const std::scoped_lock lock(mutex_);
  if (has_news_ || std::ranges::any_of(waits_, [&](Wait& wait) { return is_over(wait, now); }))
    has_news_ = true;
}

void ShardCourier::forget(uint64_t exchange) {
  exchanges_.erase(exchange);
  incoming_.on_closed(exchange);
}

Time ShardCourier::send_letters(Time now) {
  if (incoming_.has_news()) {
    incoming_.acknowledge();
    look_at_waits(now);
  }
  if (!letters_.has_news() && now < next_letters_) return next_letters_;
  spares_.watch_partners();
  next_letters_ = letters_.send(now, posted_at_);
  if (letters_.has_room() && waits_for_room_.exchange(false)) has_news_ = true;
  return next_letters_;
}

Duration ShardCourier::calm(Time now) const {
  if (has_requests_) return {};
  return policy::gap_between_pauses(now - posted_at_.load(), scheduler_.tasks().waiting(),
                                    machine_.evaluators());
}

void ShardCourier::step(Time now) {
  has_news_ = has_requests_ = false;
  next_step_ = kNever;
  for (const uint64_t exchange : std::exchange(closed_, {})) end(exchange, now);
  if (!rounds_.empty() && !lull_.is_reached()) {
    wants_roster_ = !owners_.has_roster();
    if (const Time until = owners_.call(now); until > now) {
      next_step_ = until;
    } else {
      waiting_work_ = waiting_work(scheduler_);
      waiting_work_seen_at_ = now;
      for (const Round& round : std::exchange(rounds_, {})) begin(round, now);
    }
  }
  for (const Stray& stray : std::exchange(strays_, {})) send_on(stray);
  for (const auto& exchange : std::exchange(drained_, {})) tasks_.on_sources_ended(exchange, now);
  tasks_.answer_offers(now);
  spares_.step(owners_);
  end_waits(now);
}

// Targets need one only if their sources have all run here. A block can be cut only between the shards of its
// source's depth.
std::shared_ptr<const ShardPlan> ShardCourier::new_plan(const Round& round, const OpenExchange* earlier) {
  const size_t shards = round.thunks.get().header().pointer_count();
  if (round.exchange == 0) return nullptr;
  if (round.role == table::Role::kTargets) {
    const std::optional<int> depth = machine_.tables().mailbox().held_depth(round.exchange);
    if (earlier != nullptr || !depth) return nullptr;
    return std::make_shared<const ShardPlan>(self_, owners_.assign(size_t{1} << *depth));
  }
  // A request to post again can come just after the exchange has closed. A fresh plan would have other
  // partners than those who have its spares.
  if (earlier == nullptr && spares_.has_lease(round.exchange)) return nullptr;
  if (earlier == nullptr) return std::make_shared<const ShardPlan>(self_, owners_.assign(shards));
  const auto is_lost = [&](const net::Peer& node) { return earlier->lost.contains(node); };
  return std::make_shared<const ShardPlan>(*earlier->plan, owners_.assign(shards), is_lost);
}

// Targets go where their pieces have gone. If that node is lost, they start here, and find their own way.
std::vector<net::Peer> ShardCourier::owners_of(const Round& round, const ShardPlan* plan) {
  const size_t shards = round.thunks.get().header().pointer_count();
  if (plan == nullptr) return owners_.assign(shards);
  std::vector<net::Peer> owners;
  for (size_t shard = 0; shard < shards; ++shard) {
    const net::Peer& owner = plan->share_of(table::Zone::of_shard(std::countr_zero(shards), shard)).owner;
    owners.push_back(owners_.is_able(owner) ? owner : self_);
  }
  return owners;
}

ByteWriter ShardCourier::begin_assign(const net::Peer& to, table::Role role, const Rank& rank,
                                      uint64_t exchange, const std::shared_ptr<const ShardPlan>& plan) {
  ByteWriter head = begin_message(ShardMessage::kAssign);
  head.byte(static_cast<uint8_t>(role));
  write_rank(head, rank);
  head.word(plan != nullptr ? exchange : 0);
  if (plan != nullptr) known_plans_.write(plan, to, head);
  return head;
}

void ShardCourier::begin(const Round& round, Time now) {
  const std::span<const Value> all = round.thunks.get().pointers();
  if (round.role == table::Role::kAgain && round.exchange == 0) {
    tasks_.start(all, round.role, round.rank);
    return machine_.resolve(round.wait.get(), table::kPlaced);
  }
  const std::shared_ptr<const OpenExchange> earlier = find(round.exchange);
  if (!earlier && round.role != table::Role::kAgain &&
      !policy::spreads({all.size(), round.spark_age, waiting_work_, round.is_demanded}))
    return machine_.resolve(round.wait.get(), table::kNotYet);
  const std::shared_ptr<const ShardPlan> plan = new_plan(round, earlier.get());
  const std::vector<net::Peer> owners = owners_of(round, (plan || !earlier ? plan : earlier->plan).get());
  // A guess that went to another node than its target would take that along, away from its mail.
  if (round.role == table::Role::kGuess && owners != last_targets_)
    return machine_.resolve(round.wait.get(), table::kNotYet);
  if (round.role == table::Role::kTargets) last_targets_ = owners;
  if (round.role == table::Role::kAgain) {
    spdlog::debug("exchange {:x}: its sources post again, after {} losses", round.exchange,
                  earlier ? earlier->lost.size() : 0);
    ++counters_.rounds_repeated;
  }

  std::map<net::Peer, std::vector<Value>> shares;
  for (size_t shard = 0; shard < all.size(); ++shard) shares[owners[shard]].push_back(follow(all[shard]));
  // Lending one thunk may take another along.
  const auto drop_taken = [](std::vector<Value>& thunks) {
    std::erase_if(thunks, std::not_fn(SparkQueue::is_waiting));
  };
  for (auto& [owner, thunks] : shares) {
    drop_taken(thunks);
    if (owner == self_ || (thunks.empty() && !plan)) continue;
    ByteWriter out = begin_assign(owner, round.role, round.rank, round.exchange, plan);
    if (!thunks.empty()) out.raw(spares_.lend(round.exchange, thunks, owner));
    counters_.shards_lent += thunks.size();
    links_.send_about_shards(owner, out.take(), net::Priority::kUrgent);
  }
  std::vector<Value>& own = shares[self_];
  drop_taken(own);
  start(own, round.role, round.rank, round.exchange, plan, now);
  if (plan && (round.role == table::Role::kSources || round.role == table::Role::kGuess) && !earlier) {
    exchanges_.at(round.exchange)->shards = all.size();
    exchanges_.at(round.exchange)->deliveries.resize(plan->nodes().size());
  }
  if (plan && (round.spark_age == Duration::max() || round.role == table::Role::kAgain))
    lull_.on_opened(round.exchange);
  spdlog::trace("round at {:.6f}: exchange {:x}, {} shards, {} here",
                seconds(clock_.read({}).time_since_epoch()), round.exchange, all.size(), own.size());
  ++counters_.rounds;
  machine_.resolve(round.wait.get(), table::kPlaced);
}

void ShardCourier::on_assign(const net::Peer& from, ByteReader& in, Time now) {
  const auto role = static_cast<table::Role>(in.byte());
  const Rank rank = read_rank(in);
  const uint64_t exchange = in.word();
  const auto plan = exchange == 0 ? nullptr : known_plans_.read(from, in);
  const std::vector<Value> thunks = in.done() ? std::vector<Value>() : heap_.borrow(from, in.rest());
  start(thunks, role, rank, exchange, plan, now);
}

void ShardCourier::on_share(const net::Peer& from, ByteReader& in) {
  const std::shared_ptr<OpenExchange> exchange = find(in.word());
  const std::vector<Value> thunks = heap_.borrow(from, in.rest());
  if (exchange) return tasks_.start_sources(thunks, *exchange);
  tasks_.start(thunks, table::Role::kGuess, Rank::last());
}

void ShardCourier::end(uint64_t exchange, Time now) {
  lull_.on_closed(exchange);
  const std::shared_ptr<const OpenExchange> open = find(exchange);
  if (!open) return;
  forget(exchange);
  const ShardPlan& plan = *open->plan;
  if (open->shards > 0 && open->lost.empty()) {
    size_t mail_bytes = 0;
    for (const policy::Delivery& delivery : open->deliveries)
      mail_bytes += delivery.entries * sizeof(table::Word);
    owners_.learn(plan, open->shards, open->deliveries,
                  machine_.heap().statistics().live_bytes + machine_.tables().spares().bytes() + mail_bytes,
                  now);
  }
  ByteWriter out = begin_message(ShardMessage::kClose);
  out.word(exchange);
  for (const net::Peer& node : plan.nodes())
    if (node != self_) links_.send_about_shards(node, std::string(out.view()), net::Priority::kUrgent);
}

bool ShardCourier::is_over(Wait& wait, Time now) {
  if (wait.spare) {
    wait.deadline = std::min(wait.deadline, now + wait.patience);
    if (now < wait.deadline && spares_.is_on_its_way(*wait.spare)) return false;
    spares_.stop_awaiting(*wait.spare);
    return true;
  }
  // A queue that does not move is dropped.
  if (!wait.claim) {
    if (letters_.has_room()) return true;
    waits_for_room_ = true;
    return false;
  }
  if (wait.deadline == kNever) wait.deadline = now + wait.patience;
  const std::optional<size_t> arrived = machine_.tables().mailbox().count(*wait.claim);
  if (!arrived || *arrived >= wait.claim->blocks) return true;
  if (std::exchange(wait.arrived, *arrived) != *arrived) {
    wait.deadline = now + wait.patience;
    wait.inquiry = 0;
  }
  return is_in_vain(wait, *wait.claim, now);
}

// To give up has all the sources run again. See Note [Inquiries].
bool ShardCourier::is_in_vain(Wait& wait, const table::Claim& claim, Time now) {
  if (wait.inquiry != 0) return now >= wait.deadline || incoming_.is_answered(wait.inquiry);
  if (now < wait.deadline) return false;
  const auto exchange = exchanges_.find(claim.exchange);
  if (exchange == exchanges_.end()) return true;
  const ShardPlan& plan = *exchange->second->plan;
  std::vector<net::Peer> senders(plan.nodes().begin(), plan.nodes().end());
  senders.push_back(plan.maker());
  std::erase_if(
      senders, [&](const net::Peer& node) { return node == self_ || exchange->second->lost.contains(node); });
  wait.inquiry = incoming_.inquire(claim.exchange, senders, wait.deadline - wait.patience, now);
  wait.deadline = now + Letters::kLongestStall;
  return incoming_.is_answered(wait.inquiry);
}

void ShardCourier::end_waits(Time now) {
  for (Wait& wait : std::exchange(waits_, {})) {
    if (is_over(wait, now)) {
      machine_.resolve(wait.remote.get(), wait.outcome);
    } else {
      next_step_ = std::min(next_step_, wait.deadline);
      waits_.push_back(std::move(wait));
    }
  }
}

}  // namespace lazuli::sched
