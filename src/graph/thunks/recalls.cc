#include "graph/thunks/recalls.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <tuple>

#include "code/snapshot.h"

namespace lazuli::graph {
namespace {

using Role = Placeholder::Role;

// Any task may have to wait so long for its input.
constexpr int kPatientRoundTrips = 8;
constexpr int kParts = 16;             // Calls take at most one part in so many of the time.
constexpr size_t kMostGathered = 512;  // At one call.
// That may be read below each recipe, and beyond those at one call.
constexpr size_t kPointersPerRecipe = 1024;
constexpr size_t kSparePointers = size_t{1} << 18;

}  // namespace

void Recalls::recall_all(bool may_repeat_inputs) {
  const Time start = tables_.host.now();
  if (start < next_call_) return;
  std::vector<Placeholder*> loans;
  is_all_sound_ = true;
  spare_pointers_ = kSparePointers;
  for (const Id id : tables_.placeholders.ids()) {
    Placeholder* record = tables_.placeholders.find(id);
    is_all_sound_ = is_all_sound_ && !record->is_let_go;
    if (record->is_lent() && !record->is_let_go && !broken_.contains(id)) loans.push_back(record);
  }
  absl::erase_if(broken_, [&](Id id) { return tables_.placeholders.find(id) == nullptr; });
  // A spark comes before its private thunks, and sparks come home in the order in which they left.
  std::ranges::sort(loans, {}, [](const Placeholder* record) {
    return std::tuple(record->role != Role::Spark, Routes::birth(record->route()), Placeholders::id(*record));
  });
  for (Placeholder* record : loans) recall(*record, may_repeat_inputs, std::nullopt);
  sound_ = {};
  is_all_sound_ = false;
  spare_pointers_ = 0;
  gather();
  next_call_ = start + (tables_.host.now() - start) * kParts;
}

// The oldest first, since results are mostly read in the order in which their sparks left. What these fetches
// leave in their turn is not gathered: lazy data may have no end, and would keep its node from needed work.
void Recalls::gather() {
  std::vector<std::pair<uint64_t, Id>> leftovers;
  for (const Id id : tables_.placeholders.ids()) {
    const Placeholder& record = *tables_.placeholders.find(id);
    if (record.role == Role::Value && record.is_lazy && !record.is_let_go && record.requests == 0 &&
        record.source != kNoPeer && record.frontier && record.frontier->is_result)
      leftovers.emplace_back(Routes::birth(record.route()), id);
  }
  std::ranges::sort(leftovers);
  for (const auto& [birth, id] : leftovers | std::views::take(kMostGathered))
    fetcher_.fetch_ahead(tables_.placeholders.find(id), /*grows=*/false);
}

bool Recalls::recall(Placeholder& record, bool may_repeat_inputs, std::optional<Question> on_behalf_of) {
  const Value recipe = recipe_of(record);
  std::vector<Placeholder*> inputs;
  if (recipe.is_evaluated()) return false;
  const Search search = is_all_sound_ ? Search::kUsable : find_let_go(recipe, may_repeat_inputs, inputs);
  if (search == Search::kNeedsRepair && may_repeat_inputs) broken_.insert(Placeholders::id(record));
  if (search != Search::kUsable) return false;
  ask(record, may_repeat_inputs, on_behalf_of);
  for (Placeholder* input : inputs) ask(*input, may_repeat_inputs, std::nullopt);
  return true;
}

Value Recalls::recipe_of(const Placeholder& record) {
  if (!record.is_lent() || record.failures > 0 || tables_.links.is_suspected(record.source) ||
      open_.contains({record.source, Placeholders::id(record)}))
    return {};
  const Value recipe = tables_.routes.anchor(record.route(), 0).value_or(Anchor{}).value.value_or(Value{});
  // Not a selector: the borrower's collector may have made it a name for the field that it selects, which
  // would then wait for the recipe that reads it.
  return !recipe.is_evaluated() && recipe.kind() == Kind::Thunk ? recipe : Value{};
}

// Breadth-first. A recipe that is too large to be searched to its end is not used.
Recalls::Search Recalls::find_let_go(Value recipe, bool may_repeat_inputs, std::vector<Placeholder*>& found) {
  struct Seen {
    Value value;
    absl::InlinedVector<uint32_t, 1> parents;
    bool leads_to_let_go = false;
  };
  std::vector<Seen> seen{{recipe}};
  absl::flat_hash_map<uint64_t, uint32_t> places;
  std::vector<uint32_t> unsound;
  size_t own_pointers = kPointersPerRecipe;
  for (uint32_t next = 0; next < seen.size(); ++next) {
    const Value object = seen[next].value;
    std::optional<Snapshot> snapshot;
    std::span<const Value> pointers;
    Value inner_recipe;
    if (Placeholder* record = tables_.placeholders.of(object)) {
      if (!record->is_let_go) continue;
      inner_recipe = recipe_of(*record);
      if (!may_repeat_inputs || record->role != Role::Loan || record->carrier == 0 ||
          inner_recipe.is_evaluated())
        return Search::kNeedsRepair;
      found.push_back(record);
      unsound.push_back(next);
      pointers = {&inner_recipe, 1};
    } else if (object.is_evaluated()) {
      pointers = object.pointers();
    } else if ((snapshot = Snapshot::of(object, object.header()))) {
      pointers = snapshot->pointers();
    }
    if (pointers.size() > own_pointers + spare_pointers_) return Search::kTooLarge;
    const size_t paid = std::min(pointers.size(), own_pointers);
    own_pointers -= paid;
    spare_pointers_ -= pointers.size() - paid;
    for (const Value pointer : pointers) {
      const Value value = look(tables_.machine, pointer);
      if (is_leaf(value) || sound_.contains(value.bits)) continue;
      const auto [place, is_new] = places.try_emplace(value.bits, seen.size());
      if (is_new) seen.push_back({value});
      seen[place->second].parents.push_back(next);
    }
  }
  for (size_t next = 0; next < unsound.size(); ++next) {
    Seen& each = seen[unsound[next]];
    if (!std::exchange(each.leads_to_let_go, true))
      unsound.insert(unsound.end(), each.parents.begin(), each.parents.end());
  }
  for (const Seen& each : seen) {
    if (!each.leads_to_let_go) sound_.insert(each.value.bits);
  }
  return Search::kUsable;
}

void Recalls::ask(Placeholder& record, bool may_repeat_inputs, std::optional<Question> on_behalf_of) {
  const Id loan = Placeholders::id(record);
  Open open{record.address,
            {tables_.heap, record.remote},
            {tables_.heap, recipe_of(record)},
            on_behalf_of,
            record.is_let_go};
  open_[{record.source, loan}] = std::move(open);
  if (record.is_let_go) tables_.placeholders.take_hold(record, record.source, /*must_ask=*/true);
  tables_.links.watch(record.source);
  ByteWriter& out = tables_.links.add(record.source, Item::Recall);
  out.byte(static_cast<uint8_t>(Word::Asked));
  out.varint(loan);
  tables_.links.write_address(out, record.address, record.source);
  out.varint(record.is_wanted() ? 0 : record.carrier);
  out.byte(may_repeat_inputs ? 1 : 0);
}

void Recalls::on_item(ByteReader& in, PeerId from) {
  const auto word = static_cast<Word>(in.byte());
  if (word > Word::Kept) throw Error("malformed graph message: an unknown step of a recall");
  const Id loan = in.varint();
  if (word != Word::Asked) return on_answer(from, loan, word);
  const Address address = tables_.links.read_address(in, from);
  on_question({from, loan, address, in.varint(), in.byte() != 0});
}

void Recalls::on_answer(PeerId from, Id loan, Word word) {
  const auto found = open_.extract({from, loan});
  if (found.empty()) return;
  const Open& open = found.mapped();
  tables_.links.unwatch(from);
  Placeholder* record = tables_.placeholders.find(loan);
  if (word == Word::Returned) {
    // It may have come home and gone round to the same borrower, which has now given up the only one.
    if (Placeholder* later = tables_.placeholders.of(open.remote.get());
        later != nullptr && (later->is_lent() || later->role == Role::Overrun))
      record = later;
    if (record != nullptr) take_home(*record, open.address, follow(open.recipe.get()));
    if (const Entry entry = tables_.directory.find(open.address); entry != kNoEntry) {
      tables_.holds.add(from, entry);
      tables_.holds.confirm(open.address);
    }
  } else if (word == Word::Gone && open.was_let_go && record != nullptr) {
    take_home(*record, open.address, follow(open.recipe.get()));
    ++tables_.counters.abandoned_loans;
  } else if (word == Word::Finished && record != nullptr) {
    fetcher_.fetch_ahead(record, /*grows=*/false);
  }
  if (!open.on_behalf_of) return;
  if (word != Word::Returned || record == nullptr) return answer(*open.on_behalf_of, Word::Kept);
  on_question(*open.on_behalf_of);
}

void Recalls::take_home(Placeholder& record, Address address, Value recipe) {
  if (recipe == record.remote) return;
  const bool is_thunk = !recipe.is_evaluated() && recipe.header().is_thunk();
  const bool is_spark = record.role == Role::Spark;
  if (is_thunk) tables_.directory.set(tables_.directory.bind(address, recipe), Flag::Settled);
  tables_.placeholders.resolve(record, recipe);
  if (is_thunk && is_spark) tables_.host.respark(recipe);
  ++tables_.counters.loans_recalled;
}

void Recalls::on_peer_lost(PeerId peer) {
  std::vector<Id> loans;
  for (const auto& [key, open] : open_) {
    if (key.first == peer) loans.push_back(key.second);
  }
  std::ranges::sort(loans);
  for (const Id loan : loans) on_answer(peer, loan, Word::Kept);
}

void Recalls::on_question(const Question& question) {
  Directory& directory = tables_.directory;
  const Entry entry = directory.find(question.address);
  if (entry == kNoEntry) return answer(question, Word::Gone);
  if (demands_.awaited(question.lender, question.carrier)) return answer(question, Word::Kept);
  const Value thunk = look(tables_.machine, directory.value(entry));
  if (thunk.is_evaluated() || machine::is_failure(thunk)) return answer(question, Word::Finished);
  // It may have become another name for a thunk that is not the lender's.
  if (directory.find(thunk) != entry) return answer(question, Word::Kept);
  if (Placeholder* record = tables_.placeholders.of(thunk)) {
    const bool is_lent_on = record->is_lent() && record->source != question.lender;
    if (!is_lent_on || !recall(*record, question.may_repeat_inputs, question)) answer(question, Word::Kept);
    sound_.clear();
    return;
  }
  const std::optional<Value> fallback = set_aside(thunk, question.lender);
  if (!fallback) return answer(question, Word::Kept);

  demands_.on_cancel(question.lender, question.loan);
  Routes& routes = tables_.routes;
  Placeholder& record =
      tables_.placeholders.make({.source = question.lender, .role = Role::Overrun},
                                routes.either(routes.from_recipe(*fallback),
                                              routes.through_peer(question.lender, question.address, {})));
  tables_.placeholders.set_hold(record, question.lender, question.address);
  tables_.machine.resolve(thunk, record.remote);
  directory.bind(question.address, record.remote);
  answer(question, Word::Returned);
}

std::optional<Value> Recalls::set_aside(Value thunk, PeerId lender) {
  if (const std::optional<Header> header = tables_.machine.try_claim(thunk)) {
    const Value copy = tables_.heap.allocate(*header);
    std::copy_n(thunk.object() + 1, header->words() - 1, copy.object() + 1);
    return copy;
  }
  if (!thunk.header().is_blackhole()) return std::nullopt;
  const std::optional<Value> blackhole = tables_.host.abandon(
      thunk, kPatientRoundTrips * tables_.host.estimate(tables_.links.peer(lender)).round_trip);
  if (blackhole) ++tables_.counters.abandoned_loans;
  return blackhole;
}

void Recalls::answer(const Question& question, Word word) {
  spdlog::debug("{}: the answer to the recall of slot {} is {}", tables_.options.self.address.str(),
                question.address.slot, static_cast<int>(word));
  ByteWriter& out = tables_.links.add(question.lender, Item::Recall);
  out.byte(static_cast<uint8_t>(word));
  out.varint(question.loan);
}

}  // namespace lazuli::graph
