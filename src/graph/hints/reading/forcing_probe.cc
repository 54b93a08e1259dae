#include "graph/hints/reading/forcing_probe.h"

#include <algorithm>

#include "graph/codec/packet.h"
#include "graph/names/marks.h"
#include "policy/forcing.h"

namespace lazuli::graph {

// A wide tree has its thunks at the bottom, and a record may have them in any field.
ForcingProbe::ForcingProbe(std::span<const Value> roots, const TreeRecipes& trees) {
  const auto has_enough = [&] { return has_table || thunks.size() == 2 * policy::kManyProbedThunks; };
  std::vector<Value> met(roots.begin(), roots.end());
  size_t next = 0;
  for (; next < met.size() && met.size() < policy::kProbedObjects && !has_enough(); ++next)
    visit(met[next], trees, met);
  const size_t left = met.size() - next;
  is_large = left > 0;
  for (size_t index = next; index < met.size() && !has_enough(); ++index) {
    if (!met[index].is_evaluated()) visit(met[index], trees, met);
  }
  std::vector<Value> pending;
  for (; next < met.size(); next += 1 + left / policy::kDives) {
    pending.assign(1, met[next]);
    for (size_t steps = 0; steps < policy::kObjectsPerDive && !pending.empty() && !has_enough(); ++steps) {
      const Value object = pending.back();
      pending.pop_back();
      const auto before = std::ssize(pending);
      visit(object, trees, pending);
      std::reverse(pending.begin() + before, pending.end());
    }
  }
}

void ForcingProbe::visit(Value object, const TreeRecipes& trees, std::vector<Value>& pending) {
  const Header header = object.header();
  if (!object.is_evaluated()) {
    if (header.is_thunk() && std::ranges::count(thunks, object) == 0) thunks.push_back(object);
    return;
  }
  has_met_walk = has_met_walk || (header.has_marks() && has_mark(header, Mark::Forced));
  if (!is_unwalked(object)) return;
  has_table = has_table || trees.has_recipe(object) || is_lazy_table(object);
  is_loose = is_loose || (header.has_marks() && has_mark(header, Mark::Loose));
  const size_t count = header.pointer_count();
  for (size_t index = 0; index < count; index += 1 + count / policy::kProbedElements) {
    if (const Value field = follow_selectors(object.pointer(index)); !is_leaf(field))
      pending.push_back(field);
  }
}

Value ForcingProbe::twin() const {
  const auto found = std::ranges::find_if(
      thunks, [&](Value thunk) { return thunk != middle() && thunk.header() == middle().header(); });
  return found == thunks.end() ? Value{} : *found;
}

Variables ForcingProbe::shared_variables() const {
  if (thunks.empty()) return {};
  Variables shared = variables_of(middle(), middle().header());
  Variables own = shared;
  const Value other = twin();
  remove_variables(own, other.is_immediate() ? shared : variables_of(other, other.header()));
  remove_variables(shared, own);
  return shared;
}

int64_t ForcingProbe::held_objects() const {
  if (thunks.empty()) return 0;
  Variables own = variables_of(middle(), middle().header());
  remove_variables(own, shared_variables());
  std::vector<Value> scratch;
  return count_held(own, policy::kLeastHeldObjects, scratch, /*marks=*/false);
}

}  // namespace lazuli::graph
