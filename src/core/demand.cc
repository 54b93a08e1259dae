#include "core/demand.h"

#include <algorithm>

namespace lazuli::core {

namespace {

// Demands on a recursive product would otherwise grow for ever.
constexpr size_t kMostDepth = 4;

Demand limited(Demand demand, size_t depth) {
  if (demand.product == nullptr) return demand;
  if (depth == 0) return {demand.strictness, Use::Whole};
  for (Demand& field : demand.fields) field = limited(std::move(field), depth - 1);
  return demand;
}

Demand combine(const Demand& a, const Demand& b, Strictness strictness,
               Demand (*combine_fields)(const Demand&, const Demand&)) {
  Demand result{strictness, std::max(a.use, b.use), a.product != nullptr ? a.product : b.product};
  if (result.product == nullptr) return result;
  if (b.product != nullptr && b.product != result.product) return {strictness, Use::Whole};
  result.fields.reserve(result.product->fields.size());
  for (size_t i = 0; i < result.product->fields.size(); ++i) {
    result.fields.push_back(combine_fields(a.field(i), b.field(i)));
  }
  return result;
}

}  // namespace

Demand Demand::field(size_t index) const {
  if (product != nullptr) return fields[index];
  if (strictness == Strictness::Doomed) return *this;
  return {Strictness::Lazy, use >= Use::Returned ? Use::Whole : Use::Absent};
}

Demand both(const Demand& a, const Demand& b) {
  Demand result = combine(a, b, std::max(a.strictness, b.strictness), both);
  if (result.strictness == Strictness::Doomed) result.use = std::min(result.use, Use::Returned);
  return result;
}

Demand either(const Demand& a, const Demand& b) {
  return combine(a, b, std::min(a.strictness, b.strictness), either);
}

Demand lazily(Demand demand) {
  demand.strictness = Strictness::Lazy;
  for (Demand& field : demand.fields) field = lazily(std::move(field));
  return demand;
}

Demands Demands::failure() {
  Demands demands;
  demands.fails_ = true;
  return demands;
}

void Demands::add(const Var* var, const Demand& demand) {
  if (var->is_global || demand == Demand{}) return;
  auto found = std::ranges::lower_bound(entries_, var->id, {}, &Entry::first);
  if (found == entries_.end() || found->first != var->id)
    found = entries_.insert(found, {var->id, unlisted()});
  found->second = limited(core::both(found->second, demand), kMostDepth);
}

bool Demands::is_strict(const Var* var) const {
  const auto found = std::ranges::lower_bound(entries_, var->id, {}, &Entry::first);
  return found != entries_.end() && found->first == var->id && found->second.strictness == Strictness::Strict;
}

Demand Demands::remove(const Var* var) {
  const auto found = std::ranges::lower_bound(entries_, var->id, {}, &Entry::first);
  if (found == entries_.end() || found->first != var->id) return unlisted();
  Demand demand = std::move(found->second);
  entries_.erase(found);
  return demand;
}

void Demands::both(const Demands& other) {
  merge(other, core::both);
  fails_ |= other.fails_;
}

void Demands::either(const Demands& other) {
  merge(other, core::either);
  fails_ &= other.fails_;
}

void Demands::make_lazy() {
  fails_ = false;
  for (Entry& entry : entries_) entry.second = lazily(std::move(entry.second));
}

void Demands::merge(const Demands& other, Demand (*combine)(const Demand&, const Demand&)) {
  // An unlisted variable changes nothing in `both` unless the expression fails, nor in `either` if it does.
  const bool keeps_ours = other.fails_ == (combine == core::either);
  if (keeps_ours && other.entries_.empty()) return;
  std::vector<Entry> merged;
  merged.reserve(entries_.size() + other.entries_.size());
  auto theirs = other.entries_.begin();
  const auto take_theirs_below = [&](uint32_t id) {
    for (; theirs != other.entries_.end() && theirs->first < id; ++theirs) {
      merged.emplace_back(theirs->first, combine(unlisted(), theirs->second));
    }
  };
  for (auto& [id, ours] : entries_) {
    take_theirs_below(id);
    if (theirs != other.entries_.end() && theirs->first == id) {
      merged.emplace_back(id, combine(ours, (theirs++)->second));
    } else {
      merged.emplace_back(id, keeps_ours ? std::move(ours) : combine(ours, other.unlisted()));
    }
  }
  take_theirs_below(UINT32_MAX);
  entries_ = std::move(merged);
}

}  // namespace lazuli::core
