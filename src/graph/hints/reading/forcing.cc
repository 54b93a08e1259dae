#include "graph/hints/reading/forcing.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "graph/codec/packet.h"
#include "graph/hints/reading/forcer.h"
#include "graph/hints/reading/forcing_probe.h"
#include "policy/forcing.h"

namespace lazuli::graph {
namespace {

constexpr size_t kPartsPerTask = 16;
constexpr size_t kLeastObjectBytes = 16;
constexpr uint32_t kMostDoublings = 10;

bool is_waiting(Value value) { return !value.is_evaluated() && value.header().is_thunk(); }

// The values that a closure reaches through closures alone, since a strategy wraps one in another.
void add_variables(Value closure, int depth, std::vector<Value>& found) {
  constexpr int kMostDepth = 4;
  constexpr size_t kMostVariables = 64;
  for (const Value variable : closure.pointers()) {
    const Value value = follow_selectors(variable);
    if (is_leaf(value) || found.size() == kMostVariables || std::ranges::count(found, value) > 0) continue;
    found.push_back(value);
    if (depth < kMostDepth && (is_waiting(value) || value.kind() == Kind::Function))
      add_variables(value, depth + 1, found);
  }
}

}  // namespace

Forcing::Forcing(Tables& tables, Copying& copying, const Guesses& guesses)
    : tables_(tables), copying_(copying), guesses_(guesses) {
  tables_.heap.add_roots(this);
}

Forcing::~Forcing() { tables_.heap.remove_roots(this); }

bool Forcing::holds_sparks(Value spark, Value sibling, uint64_t list) {
  if (!is_waiting(spark)) return false;
  const uint32_t code = spark.header().low();
  List& last = lists_[code];
  if (!is_over(last.ticket)) return true;
  if (!is_waiting(sibling) || std::exchange(last.number, list + 1) == list + 1 || !may_begin()) return false;
  roots_.clear();
  std::vector<Value> others;
  add_variables(spark, 0, roots_);
  add_variables(sibling, 0, others);
  std::erase_if(roots_, [&](Value value) {
    return !value.is_evaluated() || value.kind() == Kind::Function || std::ranges::count(others, value) == 0;
  });
  // One large strict variable must not hide the others from the probe.
  for (size_t index = 0; index < roots_.size(); ++index)
    last.ticket = std::max(last.ticket, force({&roots_[index], 1}, Use::kInput, uint64_t{code} << 8 | index));
  return !is_over(last.ticket);
}

Forcing::Ticket Forcing::force_fetched(Value value, std::span<const Address> extras) {
  if (!may_begin()) return 0;
  roots_.assign(1, value);
  for (const Address address : extras) {
    const Entry entry = tables_.directory.find(address);
    const Value extra = entry == kNoEntry ? Value{} : follow(tables_.directory.value(entry));
    if (extra.is_evaluated() && !is_leaf(extra)) roots_.push_back(extra);
  }
  return force(roots_, Use::kFetched, value.kind() == Kind::Array ? 0 : value.header().unmarked().bits);
}

Forcing::Ticket Forcing::force_result(Value value, uint32_t code) {
  return policy::kForcingResults && may_begin() ? force({&value, 1}, Use::kResult, code) : 0;
}

bool Forcing::may_begin() {
  const size_t limit_bytes = tables_.heap.limit_bytes();
  bytes_.set_allowance(limit_bytes / policy::kLimitPerForced / guesses_.sharers());
  return policy::kForcing && tables_.options.has_regions && tables_.heap.old_bytes() < limit_bytes / 2 &&
         bytes_.room_bytes() > 0;
}

Forcing::Ticket Forcing::force(std::span<const Value> roots, Use use, uint64_t kind) {
  uint32_t& strict = strict_[{use, kind}];
  const bool is_probed = strict < policy::kStrictPerProbe || strict % policy::kStrictPerProbe == 0;
  const ForcingProbe probe =
      policy::kForcing.applies(is_probed) ? ForcingProbe(roots, copying_.trees) : ForcingProbe();
  const Verdict verdict = judge(probe);
  strict = verdict == Verdict::kWorthIt || verdict == Verdict::kUnderWay ? 0 : strict + 1;
  if (verdict != Verdict::kWorthIt)
    return verdict == Verdict::kUnderWay && use != Use::kResult ? last_ticket_ : 0;

  if (open_.empty()) stepped_at_ = tables_.host.now();
  Open& open = open_.emplace_back(++last_ticket_, std::make_shared<Chore>());
  open.width = use == Use::kResult ? 1 : tables_.heap.evaluators();
  Chore& chore = *open.chore;
  chore.holdable_objects =
      static_cast<int64_t>(tables_.heap.old_bytes() / kLeastObjectBytes) + policy::kMostHeldObjects;
  chore.shared_variables = probe.shared_variables();
  for (const Value root : roots) {
    if (const std::optional<Walk::Frame> frame = Chore::enter(root, 0)) chore.frames.push_back(*frame);
  }
  if (open.width > 1) chore.split(open.width * kPartsPerTask);
  spdlog::trace("forcing {} of use {} begins at {:.6f} on {}", open.ticket, static_cast<int>(use),
                seconds(tables_.host.now().time_since_epoch()), tables_.options.self.address.str());
  if (advance(open, {})) open_.pop_back();
  return last_ticket_;
}

Forcing::Verdict Forcing::judge(const ForcingProbe& probe) {
  if (probe.has_table) return Verdict::kLeftLazy;
  const size_t thunks = probe.thunks.size();
  const int64_t held_objects = thunks >= policy::kLeastProbedThunks / 2 ? probe.held_objects() : 0;
  const bool is_lazy = probe.is_loose || held_objects >= policy::kLeastHeldObjects ||
                       thunks >= (probe.is_large ? policy::kLeastProbedThunks : policy::kManyProbedThunks);
  if (!is_lazy && !(policy::kForcing.is_forced() && thunks > 0))
    return probe.has_met_walk && !open_.empty() ? Verdict::kUnderWay : Verdict::kStrict;
  const size_t promising =
      std::ranges::count_if(probe.thunks, [&](Value thunk) { return is_promising(thunk, held_objects); });
  return policy::kForcing.applies(4 * promising >= 3 * thunks) ? Verdict::kWorthIt : Verdict::kLeftLazy;
}

bool Forcing::is_promising(Value thunk, int64_t held_objects) {
  constexpr uint64_t kChancesPerMiss = 1024;
  const Header header = thunk.header();
  if (!may_be_forced(thunk, header, tables_)) return false;
  const uint32_t code = tables_.code.of(header).number;
  const Samples& samples = copying_.costs.samples(code);
  const bool is_dear = 2 * samples.over.front() > samples.runs &&
                       samples.cost / samples.runs > 2 * policy::credit_time(held_objects);
  if (held_objects < policy::kLeastHeldObjects && (is_dear || copying_.costs.verdict(code).grows_tree))
    return false;
  const auto found = records_.find(code);
  return found == records_.end() || ++found->second.chances > kChancesPerMiss << 2 * found->second.failures;
}

void Forcing::step(Time now) {
  // In a longer gap, the whole node may have stood still.
  const Duration gap = std::min(now - std::exchange(stepped_at_, now), 4 * policy::kForcingInterval);
  std::erase_if(open_, [&](Open& open) { return advance(open, gap); });
}

Time Forcing::next_step(Time now) const { return open_.empty() ? kNever : now + policy::kForcingInterval; }

bool Forcing::advance(Open& open, Duration gap) {
  Chore& chore = *open.chore;
  // A task that has been ended from outside has let go of its goals.
  std::erase_if(open.forcers,
                [](const auto& forcer) { return forcer->is_over() || forcer.use_count() == 1; });
  open.stood_still = std::exchange(open.seen_runs, chore.runs) == chore.runs ? open.stood_still + gap : 0ns;
  if (chore.missed_codes.size() > policy::kFreeMisses + chore.thunks / policy::kThunksPerMiss ||
      open.stood_still > policy::kForcingPatience || !may_begin())
    give_up(open);
  for (size_t frames = chore.frames.size(); frames > 0 && open.forcers.size() < open.width; --frames) {
    open.forcers.push_back(std::make_shared<Forcer>(tables_, bytes_, open.chore));
    tables_.host.prepare({}, open.forcers.back());
  }
  if (!open.forcers.empty() && open.forcers.back().use_count() == 1) give_up(open);  // The host runs none.
  if (!open.forcers.empty()) return false;
  tables_.counters.thunks_forced += chore.thunks;
  spdlog::trace("forcing {} ends at {:.6f} on {}: {} thunks, {} misses{}", open.ticket,
                seconds(tables_.host.now().time_since_epoch()), tables_.options.self.address.str(),
                chore.thunks.load(), chore.missed_codes.size(), open.is_given_up ? ", given up" : "");
  return true;
}

void Forcing::give_up(Open& open) {
  Chore& chore = *open.chore;
  if (std::exchange(open.is_given_up, true)) return;
  ++tables_.counters.forcings_given_up;
  for (const std::shared_ptr<Forcer>& forcer : std::exchange(open.forcers, {})) forcer->stop();
  chore.frames.clear();
  // Like sparks, these are not evaluated ahead of the packets that follow.
  for (const Header code : chore.sparking_codes) tables_.code.of(code).is_sparked = true;
  for (const uint32_t code : chore.missed_codes) {
    Record& record = records_[code];
    if (std::exchange(record.chances, 0) > 0 || record.failures == 0)
      record.failures = std::min(record.failures + 1, kMostDoublings);
  }
}

void Forcing::shed() {
  for (Open& open : open_) give_up(open);
}

void Forcing::trace(heap::Collector& collector) {
  for (const Open& open : open_) {
    for (Walk::Frame& frame : open.chore->frames) collector.trace(frame.object);
    for (Value& variable : open.chore->shared_variables) collector.trace(variable);
    for (const std::shared_ptr<Forcer>& forcer : open.forcers) forcer->trace(collector);
  }
}

}  // namespace lazuli::graph
