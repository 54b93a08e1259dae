#include "graph/protocol/demands.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "graph/repair/paths.h"
#include "machine/spill/bales.h"

namespace lazuli::graph {
namespace {

constexpr size_t kWholeResultBytes = 2048;
constexpr int kLazyPackets = 16;
constexpr Duration kStepTime = 1ms;
constexpr Duration kPostponement = 2ms;
constexpr int kMostPostponements = 4;
// Looking at every borrowed spark after each of them would be quadratic.
constexpr size_t kAlwaysPolled = 16;
constexpr Duration kPollTimePerSpark = 1us;

}  // namespace

Id Demands::add(PeerId peer, Fetch fetch, Value value) {
  const auto [found, is_new] = ids_.try_emplace({peer, fetch.request});
  if (!is_new) {
    remove(found->second);
    return add(peer, std::move(fetch), value);
  }
  tables_.links.watch(peer);
  return found->second = demands_.add(
             {.peer = peer,
              .fetch = std::move(fetch),
              .value = {tables_.heap, value},
              .plan = {.reader = peer, .budget_bytes = kFirstPacketBytes, .whole_bytes = kWholeResultBytes}});
}

void Demands::remove(Id id) {
  const Demand& demand = demands_[id];
  tables_.links.unwatch(demand.peer);
  ids_.erase({demand.peer, demand.fetch.request});
  demands_.erase(id);
}

Demands::Demand* Demands::find(PeerId peer, Id request, Id& id) {
  const auto found = ids_.find({peer, request});
  return found == ids_.end() ? nullptr : &demands_[id = found->second];
}

void Demands::add_spark(PeerId lender, Id request, Value thunk) {
  const Id id = add(lender, {.request = request}, thunk);
  demands_[id].is_spark = demands_[id].plan.is_result = true;
  demands_[id].stage = Stage::Polled;
  if (const Value spark = follow(thunk); !spark.is_evaluated() && spark.header().is_thunk())
    demands_[id].plan.code = tables_.code.of(spark.header()).number;
  polled_sparks_.push_back(id);
}

void Demands::on_fetch(PeerId from, Fetch fetch, std::optional<Value> subject) {
  const Entry entry = fetch.is_constant ? kNoEntry : tables_.directory.find(fetch.address);
  if (!fetch.is_constant && (fetch.is_repair || !tables_.directory.is_hidden_from(entry, from)))
    tables_.holds.confirm(fetch.address);
  for (const Address extra : fetch.extras) tables_.holds.confirm_mention(extra);
  if (redirects_.redirect(from, fetch)) return;
  if (subject && is_dead_end(from, fetch, entry)) subject.reset();
  copying_.trees.name();
  Plan plan = planner_.plan(from, fetch, entry);
  plan.takes_recipe = !fetch.is_repair && !fetch.is_overrun;
  const Id id = add(from, std::move(fetch), subject ? *subject : make_lost(tables_.heap));
  demands_[id].plan = plan;
  demands_[id].last_packet = tables_.holds.last_packet(from);
  ready_.push_back(id);
}

// See Note [Shortcuts].
bool Demands::is_dead_end(PeerId from, const Fetch& fetch, Entry entry) {
  if (!fetch.is_repair && tables_.directory.is_hidden_from(entry, from)) return true;
  Placeholder* record = tables_.placeholder_at(entry);
  if (record == nullptr || record->address != fetch.address || fetch.is_repair) return false;
  if (tables_.directory.is_held_by(entry, from)) {
    if (record->source == from && record->takes_shortcut()) fetcher_.fail_over(*record);
    return false;
  }
  if (record->hold.peer == kNoPeer && !record->is_asked()) return true;
  if (record->is_lent() || record->is_in_repair()) return false;
  // Of the ways to a relay, only the source's own redirects are sure to form no cycle.
  return fetch.serving != Fetch::Serving::Relay || record->relay() == Placeholder::Relay::Followed ||
         record->source == from;
}

void Demands::on_demand(PeerId from, Id request) {
  Id id = 0;
  Demand* demand = find(from, request, id);
  if (demand == nullptr) return;
  demand->fetch.is_demanded = true;
  make_ready(id);
}

std::optional<Value> Demands::on_cancel(PeerId from, Id request) {
  Id id = 0;
  const Demand* demand = find(from, request, id);
  if (demand == nullptr) return std::nullopt;
  const std::optional<Value> spark = demand->is_spark ? std::optional(demand->value.get()) : std::nullopt;
  remove(id);
  return spark;
}

void Demands::on_peer_lost(PeerId peer) {
  std::erase_if(unacknowledged_, [&](const auto& entry) { return entry.first.first == peer; });
  for (const Id id : demands_.ids()) {
    if (demands_[id].peer == peer) remove(id);
  }
}

// Each borrowed spark, also if its write-back may still be on its way.
void Demands::save(Exports& exports) {
  const auto add_spark = [&](PeerId lender, Id request, const heap::Handle& value) {
    exports.add_reader(lender);
    exports.add_export(ExportName::of_spark(lender, request), value.get());
  };
  for (const Id id : demands_.ids()) {
    if (const Demand& one = demands_[id]; one.is_spark) add_spark(one.peer, one.fetch.request, one.value);
  }
  for (const auto& [packet, one] : unacknowledged_) add_spark(one.lender, one.request, one.value);
}

void Demands::on_woken(Id id) {
  if (demands_.find(id) != nullptr) make_ready(id);
}

void Demands::make_ready(Id id) {
  if (std::exchange(demands_[id].stage, Stage::Ready) != Stage::Ready) ready_.push_back(id);
}

std::optional<Value> Demands::awaited(PeerId from, Id request) {
  Id id = 0;
  const Demand* demand = find(from, request, id);
  return demand == nullptr ? std::nullopt : std::optional(demand->value.get());
}

Time Demands::poll(Time now) {
  const auto has_moved_on = [&](Id id) {
    const Demand* demand = demands_.find(id);
    if (demand == nullptr || demand->stage != Stage::Polled) return true;
    const Value value = demand->value.get();
    if (!value.is_evaluated() && value.header().is_thunk()) return false;
    make_ready(id);
    return true;
  };
  std::erase_if(polled_, has_moved_on);
  if (polled_sparks_.size() > kAlwaysPolled && now < poll_at_) return poll_at_;
  std::erase_if(polled_sparks_, has_moved_on);
  poll_at_ = now + polled_sparks_.size() * kPollTimePerSpark;
  return kNever;
}

Time Demands::step(Time now) {
  if (now >= postponed_until_) {
    for (const Id id : std::exchange(postponed_, {})) on_woken(id);
  }
  std::erase_if(forced_, [&](Id id) {
    const Demand* demand = demands_.find(id);
    if (demand == nullptr || demand->stage != Stage::Forcing) return true;
    if (!forcing_.is_over(demand->ticket.value_or(0))) return false;
    make_ready(id);
    return true;
  });
  const Time next_poll = poll(now);
  bool has_run_tasks = false;
  for (size_t count = ready_.size(); count > 0; --count) {
    const Id id = ready_.front();
    ready_.pop_front();
    const Demand* demand = demands_.find(id);
    if (demand == nullptr) continue;
    const bool may_run_tasks = !demand->is_spark || tables_.code.has_wanted();
    has_run_tasks = has_run_tasks || may_run_tasks;
    if (!advance(id)) {
      ready_.push_front(id);
      break;
    }
    if (may_run_tasks && count > 1 && tables_.host.now() > now + kStepTime) break;
  }
  // Those tasks may have entered a thunk that is polled.
  const Time next = has_run_tasks ? std::min(next_poll, poll(now)) : next_poll;
  return ready_.empty() ? std::min(next, postponed_.empty() ? kNever : postponed_until_) : now;
}

bool Demands::advance(Id id) {
  Demand& demand = demands_[id];
  for (;;) {
    const bool is_interrupted = demand.ahead && !demand.ahead->run();
    if (demand.fetch.is_constant && demand.ahead && !demand.value.get().is_evaluated())
      lends_constants_ = true;
    if (is_interrupted) return false;
    const Value value = walk_path(demand);
    if (machine::is_failure(value)) {
      reply(id, value, Plan::Roots::Values);
      return true;
    }
    if (demand.fetch.is_ahead && is_far(value)) {
      wait(id, value);
      return true;
    }
    if (value.is_evaluated()) {
      if (demand.ahead && demand.ahead->plan().budget_bytes == 0) demand.ahead.reset();
      return answer(id, value);
    }
    demand.ahead.reset();
    // A keeper answers with a copy, and its heap does not grow.
    if (machine::is_receipt(value)) {
      if (tables_.heap.old_bytes() > tables_.heap.statistics().live_bytes + tables_.heap.limit_bytes())
        tables_.heap.collect(true);
      demand.value.set(tables_.machine.bales().read(demand.value.get()));
      demand.plan.is_deposit = true;
      continue;
    }
    if (machine::is_spilled(value) && !tables_.machine.bales().open(value)) continue;
    if (Reference::is(value)) {
      const bool is_passed_on = demand.fetch.path.empty() && !demand.fetch.is_repair &&
                                demand.peer != kSelf && Regions::can_mention(Reference::of(value));
      if (!is_passed_on && regions_.open(value)) continue;
      is_passed_on ? reply(id, value, Plan::Roots::Values) : wait(id, value);
      return true;
    }
    if (demand.fetch.is_constant && lends_constants_ && should_lend(demand, value)) {
      reply(id, value, Plan::Roots::Loans);
      return true;
    }
    if (demand.fetch.only_looks) {
      wait(id, value);
      return true;
    }
    if (value.header().is_thunk() && !demand.is_spark &&
        !(demand.fetch.is_overrun && demand.fetch.path.empty()) && !std::exchange(demand.was_tried, true)) {
      demand.ahead = std::make_unique<Ahead>(
          tables_, copying_, guesses_,
          Plan{.reader = demand.peer, .copies_root = demand.fetch.takes_thunk() && !demand.fetch.is_overrun},
          value);
      continue;
    }
    if (should_copy(demand, value)) {
      demand.plan.copies_root = true;
      reply(id, value, Plan::Roots::Values);
      return true;
    }
    const Placeholder* record = tables_.placeholders.of(value);
    if (demand.fetch.is_constant && (record == nullptr || record->role != Placeholder::Role::Constant)) {
      // The asker gets the constant's address, and fetches that like any other.
      reply(id, value, Plan::Roots::Values);
    } else if (should_lend(demand, value)) {
      reply(id, value, Plan::Roots::Loans);
    } else {
      wait(id, value);
    }
    return true;
  }
}

bool Demands::answer(Id id, Value value) {
  if (awaits_forcing(id, value)) return true;
  Demand& demand = demands_[id];
  if (!demand.ahead && demand.is_spark && !is_leaf(value) && tables_.code.has_wanted()) {
    demand.ahead = std::make_unique<Ahead>(tables_, copying_, guesses_,
                                           Plan{.reader = demand.peer,
                                                .budget_bytes = kWholeResultBytes / 2,
                                                .order = Order::DepthFirst,
                                                .is_result = true},
                                           value);
    if (!demand.ahead->run()) return false;
  }
  if (!demand.ahead && !demand.is_spark && !demand.fetch.only_looks && demand.plan.budget_bytes > 0 &&
      (lazy_packets_ > 0 || demand.was_tried || copying_.arrays.is_lazy(value, demand.peer))) {
    demand.ahead = std::make_unique<Ahead>(tables_, copying_, guesses_, demand.plan, value,
                                           std::move(demand.fetch.extras));
    if (!demand.ahead->run()) return false;
  }
  if (!awaits_verdict(id)) reply(id, demand.value.get(), Plan::Roots::Values);
  return true;
}

// What is one spark's alone is its work, and goes as it is.
bool Demands::awaits_forcing(Id id, Value value) {
  Demand& demand = demands_[id];
  if (demand.ahead || is_leaf(value) || demand.peer == kSelf || demand.plan.lends || demand.plan.is_deposit ||
      demand.plan.budget_bytes == 0 || demand.fetch.only_looks)
    return false;
  if (!demand.ticket)
    demand.ticket = demand.is_spark ? forcing_.force_result(value, demand.plan.code)
                                    : forcing_.force_fetched(value, demand.fetch.extras);
  if (forcing_.is_over(*demand.ticket)) return false;
  demand.stage = Stage::Forcing;
  forced_.push_back(id);
  return true;
}

bool Demands::is_unjudged(Value value) {
  copying_.trees.name();
  return copying_.trees.has_recipe(value)
             ? copying_.trees.is_unjudged(tables_.directory.address(tables_.directory.find(value)))
             : copying_.arrays.is_unjudged(value);
}

// This node's tasks will soon give samples of a tree, or of an array's elements that have been waiting for
// them.
bool Demands::awaits_verdict(Id id) {
  Demand& demand = demands_[id];
  if (demand.is_spark || demand.peer == kSelf || demand.postponements == kMostPostponements ||
      !is_unjudged(demand.value.get()))
    return false;
  if (demand.postponements++ == 0) copying_.sampler.renew_credit();
  demand.stage = Stage::Postponed;
  if (postponed_.empty()) postponed_until_ = tables_.host.now() + kPostponement;
  postponed_.push_back(id);
  return true;
}

Value Demands::walk_path(Demand& demand) {
  Path& path = demand.fetch.path;
  Value value = look(tables_.machine, demand.value.get());
  if (value.is_evaluated() && !value.is_immediate()) value = milestones_.skip(value, path);
  for (size_t runs = 0; value.is_evaluated() && !path.empty();) {
    if (std::exchange(runs, path.size()) != path.size() && !value.is_immediate())
      value = milestones_.skip(value, path.back());
    const std::optional<Value> field = take_step(value, path.back().field, tables_.code);
    if (!field) {
      value = make_lost(tables_.heap);
      break;
    }
    value = look(tables_.machine, *field);
    demand.was_tried = false;
    if (--path.back().count == 0) path.pop_back();
  }
  demand.value.set(value);
  return value;
}

bool Demands::should_copy(const Demand& demand, Value value) const {
  const Entry entry = tables_.directory.find(value);
  return !demand.is_spark && demand.fetch.takes_thunk() && !demand.fetch.is_overrun &&
         (entry == kNoEntry || !tables_.directory.has(entry, Flag::Settled)) &&
         copying_.thunks.suits(value, value.header(), demand.peer);
}

// The root could not repair a thunk's free variables if this node died, and has no lender to fall back on.
bool Demands::should_lend(const Demand& demand, Value thunk) const {
  const Header header = thunk.header();
  if (!header.is_thunk()) return false;
  if (tables_.links.peer(demand.peer) == tables_.options.root) return false;
  if (!demand.fetch.path.empty()) return false;
  // If it may be a copy here too, it is to overrun here, and so lead to its home.
  if (demand.fetch.is_overrun && copying_.costs.has_repeated()) return false;
  // The asker's collector may have run its own, so that what overran is the field that this one reads.
  if (demand.fetch.is_overrun && header.kind() == Kind::Selector) return false;
  const Entry entry = tables_.directory.find(thunk);
  return !demand.is_spark && demand.fetch.takes_thunk() && !demand.fetch.is_ahead &&
         (entry == kNoEntry || !tables_.directory.has(entry, Flag::Settled));
}

void Demands::wait(Id id, Value value) {
  Demand& demand = demands_[id];
  const bool demanded = demand.fetch.is_demanded;
  if (demand.fetch.is_ahead) {
    tables_.links.add(demand.peer, Item::Decline).varint(demand.fetch.request);
    return remove(id);
  }
  if (value.header().is_thunk()) {
    demand.stage = Stage::Polled;
    (demand.is_spark && !demanded ? polled_sparks_ : polled_).push_back(id);
  } else {
    demand.stage = Stage::Watched;
    tables_.machine.watch(value, kTokenBit | id);
  }
  if (value.kind() == Kind::Remote) {
    fetcher_.want(value, demanded);
  } else if (demanded || !demand.is_spark) {
    tables_.host.evaluate(value, demanded);
  }
}

void Demands::reply(Id id, Value value, Plan::Roots roots) {
  const Demand& demand = demands_[id];
  const PeerId to = demand.peer;
  if (demand.is_spark) copying_.findings.exchange().hurry();
  Plan plan = roots == Plan::Roots::Loans
                  ? Plan{.reader = to, .budget_bytes = kFirstPacketBytes, .roots = roots, .lends = true}
                  : demand.plan;
  plan.is_in_step = plan.is_in_step && demand.last_packet == tables_.holds.last_packet(to);
  const std::span<const Address> extras = demand.ahead ? demand.ahead->extras() : demand.fetch.extras;
  ByteWriter head;
  head.varint(demand.fetch.request);
  const Packer::Result result = packer_.pack(plan, {&value, 1}, extras);
  if (demand.is_spark)
    unacknowledged_[{to, result.number}] = {to, demand.fetch.request, std::move(demands_[id].value)};
  const bool was_lazy = result.has_thunks || (demand.ahead && demand.ahead->has_evaluated());
  lazy_packets_ = was_lazy ? kLazyPackets : std::max(lazy_packets_ - 1, 0);
  spdlog::trace(
      "packet at {:.6f} from {} to {}: {} of {} bytes, {} references, order {}, {} extras{}{}{}{}{}",
      seconds(tables_.host.now().time_since_epoch()), tables_.options.self.address.str(),
      tables_.links.peer(to).address.str(), result.bytes.size(), plan.budget_bytes, result.references,
      static_cast<int>(plan.order), extras.size(), demand.is_spark ? ", write-back" : "",
      result.has_loans ? ", loans" : "", plan.resends ? ", again" : "",
      demand.fetch.is_ahead ? ", ahead" : "", plan.goes_on ? ", scan" : "");
  remove(id);
  head.varint(result.number);
  if (result.is_bulk) return tables_.links.send_bulk(to, Item::Reply, head.view(), result.bytes);
  ByteWriter& out = tables_.links.add(to, Item::Reply);
  out.raw(head.view());
  out.raw(result.bytes);
}

}  // namespace lazuli::graph
