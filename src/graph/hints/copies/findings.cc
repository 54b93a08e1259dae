#include "graph/hints/copies/findings.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "graph/codec/packet.h"
#include "graph/names/tables.h"
#include "memo/audit.h"
#include "policy/copying.h"
#include "policy/pushing.h"

namespace lazuli::graph {
namespace {

// As far as both are evaluated, and for a few thousand objects.
bool are_alike(Value first, Value second) {
  constexpr size_t kMostPairs = 4096;
  std::vector<std::pair<Value, Value>> pairs{{first, second}};
  for (size_t next = 0; next < std::min(pairs.size(), kMostPairs); ++next) {
    const Value one = follow(pairs[next].first);
    const Value other = follow(pairs[next].second);
    if (one == other || !one.is_evaluated() || !other.is_evaluated()) continue;
    if (one.is_immediate() || other.is_immediate()) return false;
    const Header header = one.header().unmarked();
    const size_t raws = 1 + header.pointer_count();
    if (header != other.header().unmarked() ||
        !std::equal(one.object() + raws, one.object() + header.words(), other.object() + raws))
      return false;
    for (size_t i = 0; i < header.pointer_count(); ++i) pairs.emplace_back(one.pointer(i), other.pointer(i));
  }
  return true;
}

}  // namespace

Findings::Findings(Tables& tables, Costs& costs, TreeRecipes& trees)
    : tables_(tables),
      costs_(costs),
      trees_(trees),
      budget_{memo::Budget::bytes_beside(0, tables.heap.limit_bytes())},
      table_(budget_, WriteOnceTable::Marks::kClaims, tables.options.self.incarnation.low),
      values_(tables.heap, table_),
      exchange_(tables.options, tables.host, tables.counters, table_, {static_cast<char>(Letter::kFindings)}),
      names_(tables.heap),
      finders_(tables.machine.evaluators(), {.keys = {tables.code, names_, &tables.machine.stored_data()}}) {
  tables_.heap.add_roots(this);
}

Findings::~Findings() {
  tables_.machine.set_interceptor(nullptr, {});
  tables_.heap.remove_roots(this);
}

void Findings::note_shared(CodeNumber code) {
  if (shared_.insert(code).second) choose_at_ = {};
}

void Findings::name(Value copy, Address address) {
  ByteWriter out;
  tables_.links.peer(address.origin).write(out);
  out.word(address.slot);
  name(copy, Digest::of(Digest::Of::kName, out.view()));
}

std::vector<Digest> Findings::names_of(std::span<const Value> objects) {
  take_new_names();
  std::vector<Digest> names;
  for (const Value object : objects) {
    if (const Digest* name = names_.find(object)) {
      names.push_back(*name);
      continue;
    }
    ByteWriter out;
    tables_.options.self.write(out);
    out.word(++names_made_);
    out.byte(0);  // No address is as long.
    names.push_back(Digest::of(Digest::Of::kName, out.view()));
    names_.add(object, names.back());
  }
  for (const Digest name : names) note_variable(name);
  return names;
}

void Findings::name_variable(Value object, Digest given) {
  name(object, given);
  note_variable(given);
}

void Findings::note_variable(Digest name) {
  constexpr size_t kMostVariables = 1 << 14;
  if (variable_names_.size() < kMostVariables) variable_names_.insert(name);
}

std::vector<std::pair<Digest, Value>> Findings::named_variables() const {
  std::vector<std::pair<Digest, Value>> all;
  if (variable_names_.empty()) return all;
  const auto visit = [&](Value object, Digest name) {
    if (variable_names_.contains(name)) all.emplace_back(name, object);
  };
  names_.for_each(visit);
  for (const auto& [object, name] : new_names_) visit(object, name);
  std::ranges::sort(all, {}, &std::pair<Digest, Value>::first);
  return all;
}

std::optional<Value> Findings::intercept(Value thunk, Header header) {
  Finder& own = finders_[heap::this_evaluator()];
  const std::optional<Digest> key = own.keys.key_of(thunk, header, key_words_);
  ++own.entered;
  if (!key) {
    if (own.keyless.empty()) own.keyless.assign(&thunk.pointer(0), &thunk.pointer(header.pointers()));
    return std::nullopt;
  }
  const WriteOnceTable::Found found = table_.find(*key);
  const bool is_audited = memo::kAudit && (key->low + own.entered) % 4 == 0;
  if (const std::optional<Value> value =
          found.value.empty() || is_audited ? std::nullopt : values_.read(found.value)) {
    ++own.hits;
    return value;
  }
  if (found.is_marked && is_claimed(*key, exchange_.now())) {
    const Value remote = tables_.machine.make_remote(1, 0, RemoteKind::FindingWait);
    remote.pointer(0) = thunk;
    const std::scoped_lock lock(lock_);
    waits_.push_back({remote, *key});
    ++tables_.counters.claims_awaited;
    return remote;
  }
  ++own.misses;
  own.open.push_back({thunk, *key});
  if (std::ranges::count(dear_codes_, header.low()) > 0) tables_.machine.request_yield();
  return std::nullopt;
}

bool Findings::is_claimed(Digest key, Time now) {
  return Time{Duration(WriteOnceTable::Place(table_, key).mark().value_or(0))} > now;
}

bool Findings::close(const Open& open, bool has_claim, EntryBatch& batch) {
  const Value value = tables_.machine.peek(open.thunk);
  if (!value.is_evaluated() && value.header().is_blackhole()) return false;
  if (const std::string_view known = memo::kAudit ? table_.find(open.key).value : ""; !known.empty()) {
    if (!are_alike(value, values_.read(known).value_or(value))) memo::fail_audit();
  }
  if (!values_.write(open.key, open.thunk, most_words_, batch) && has_claim) batch.withdraw(open.key);
  return true;
}

void Findings::after_run(machine::TaskId task) {
  Finder& own = finders_[heap::this_evaluator()];
  std::erase_if(own.open, [&](const Open& open) { return close(open, false, own.batch); });
  std::vector<Open> claimed;
  {
    const std::scoped_lock lock(lock_);
    if (auto found = claimed_.extract(task)) claimed = std::move(found.mapped());
    claims_ -= claimed.size();
    if (claims_ + claimed.size() >= policy::kMostClaimedFindings) own.open.clear();
  }
  while (!claimed.empty() && close(claimed.back(), true, own.batch)) claimed.pop_back();
  for (const Open& open : own.open) {
    own.batch.claim(open.key);
    claimed.push_back(open);
  }
  own.open.clear();
  if (!claimed.empty()) {
    const std::scoped_lock lock(lock_);
    claims_ += claimed.size();
    claimed_[task] = std::move(claimed);
  }
  table_.file(own.batch.view(), {});
  exchange_.publish(own.batch.view());
  own.batch.clear();
  end_waits(exchange_.now());
}

void Findings::end_waits(Time now) {
  if (now < waits_checked_at_.load() + policy::kWaitsInterval) return;
  waits_checked_at_ = now;
  const std::scoped_lock lock(lock_);
  std::erase_if(waits_, [&](const Wait& wait) {
    if (is_claimed(wait.key, now)) return false;
    tables_.machine.resolve(wait.remote, wait.remote.pointer(0));
    return true;
  });
}

void Findings::trace(heap::Collector& collector) {
  for (Wait& wait : waits_) collector.trace(wait.remote);
}

void Findings::sweep(heap::Collector& collector) {
  table_.tidy();
  budget_.limit_bytes = memo::Budget::bytes_beside(
      tables_.heap.statistics().live_bytes + tables_.machine.memo().bytes(), tables_.heap.limit_bytes());
  for (size_t turn = 0; turn < table_.shard_count() && budget_.is_spent(); ++turn) table_.thin();
  if (budget_.is_spent()) table_.clear();
  for (Finder& finder : finders_) {
    finder.keys.forget();
    std::erase_if(finder.keyless, [&](Value& object) { return !collector.survives(object); });
  }
  absl::erase_if(claimed_, [&](auto& each) {
    claims_ -= std::erase_if(each.second, [&](Open& open) { return !collector.survives(open.thunk); });
    return each.second.empty();
  });
  std::erase_if(new_names_, [&](auto& each) { return !collector.survives(each.first); });
  names_.sweep(collector, [](Digest /*name*/) {});
}

void Findings::shed() {
  table_.clear();
  values_.forget_parts();
  names_.clear();
}

void Findings::take_new_names() {
  if (new_names_.empty()) return;
  for (Finder& finder : finders_) finder.keys.forget();
  for (const auto& [object, name] : std::exchange(new_names_, {})) {
    if (!object.is_immediate()) names_.add(object, name);
  }
}

// Names the nearest objects that have addresses. Other nodes have the same trouble, and the same addresses.
// But they may have made their own functions, and have small data without one.
void Findings::name_keyless(std::vector<Value> objects) {
  constexpr size_t kMostObjects = 256;
  constexpr int64_t kSpeltWords = 64;
  for (size_t next = 0; next < objects.size(); ++next) {
    const Value object = follow(objects[next]);
    if (is_leaf(object) || names_.find(object) != nullptr || is_small_value(object, kSpeltWords)) continue;
    const Entry entry = object.kind() == Kind::Function ? kNoEntry : tables_.directory.find(object);
    if (entry != kNoEntry) {
      name(object, tables_.directory.address(entry));
    } else if (object.is_evaluated() && objects.size() + object.header().pointer_count() <= kMostObjects) {
      std::ranges::copy(object.pointers(), std::back_inserter(objects));
    }
  }
  take_new_names();
}

Time Findings::step(Time now) {
  take_new_names();
  if (now >= choose_at_ && !(shared_.empty() && trees_.is_empty() && codes_ == Codes{})) {
    choose_at_ = now + policy::kChoosingInterval;
    for (Finder& finder : finders_) name_keyless(std::exchange(finder.keyless, {}));
    choose_codes();
  }
  for (Finder& finder : finders_) {
    tables_.counters.findings_read += finder.hits;
    tables_.counters.findings_made += std::exchange(finder.misses, 0);
    exchange_.note_use(std::exchange(finder.entered, 0), cost_ * std::exchange(finder.hits, 0));
  }
  if (!waits_.empty()) end_waits(now);
  return waits_.empty() ? kNever : waits_checked_at_.load() + 2 * policy::kWaitsInterval;
}

// The dearest of the codes that other nodes have too, or grow.
void Findings::choose_codes() {
  Costs& costs = costs_;
  absl::btree_set<CodeNumber> all = shared_;
  const auto add_family = [&](CodeNumber code) {
    std::ranges::copy(costs.family(code), std::inserter(all, all.end()));
  };
  std::ranges::for_each(shared_, add_family);
  for (const TreeRecipes::Sent& tree : trees_.sent()) {
    add_family(tables_.code.of(tree.recipe.header()).number);
    if (const Value top = follow(tree.value); !is_leaf(top) && names_.find(top) == nullptr)
      name(top, tree.address);
  }

  std::vector<std::pair<Duration, CodeNumber>> candidates;
  for (const CodeNumber code : all) {
    const Costs::Verdict& verdict = costs.verdict(code);
    const bool is_chosen = std::ranges::count(codes_, tables_.code.at(code).header.low()) > 0;
    // Until this node has samples, it takes the sender's word.
    const Duration cost =
        verdict.cost == Duration{} && shared_.contains(code) ? verdict.elapsed : verdict.cost;
    if ((verdict.is_told || is_chosen) &&
        policy::kFindings.applies(policy::is_worth_an_entry(cost, is_chosen)))
      candidates.emplace_back(cost, code);
  }
  std::ranges::sort(candidates, std::greater());
  if (!candidates.empty()) exchange_.set_use(true);
  candidates.resize(exchange_.is_active() ? std::min(codes_.size(), candidates.size()) : 0);

  Codes codes{};
  most_words_ = 0;
  const Codes were_dear = std::exchange(dear_codes_, {});
  for (size_t i = 0; i < candidates.size(); ++i) {
    codes[i] = tables_.code.at(candidates[i].second).header.low();
    if (policy::is_claimed_at_once(costs.verdict(candidates[i].second).cost,
                                   std::ranges::count(were_dear, codes[i]) > 0))
      dear_codes_[i] = codes[i];
    most_words_ = std::max(most_words_, policy::words_worth(costs.verdict(candidates[i].second).elapsed));
  }
  if (!candidates.empty()) cost_ = candidates.front().first;
  key_words_ = policy::key_words(cost_);
  for (const CodeNumber code : all)
    costs.set_pooled(code, std::ranges::count(codes, tables_.code.at(code).header.low()) > 0);
  if (std::exchange(codes_, codes) == codes) return;
  spdlog::debug("{}: {} codes are entries, the dearest of {} ns", tables_.options.self.address.str(),
                candidates.size(), cost_.count());
  tables_.machine.set_interceptor(candidates.empty() ? nullptr : this, codes);
}

}  // namespace lazuli::graph
