// A sample of what some values reach, which shows whether they are worth forcing. It needs a pause, and lasts
// until the next collection.
#pragma once

#include <span>
#include <vector>

#include "graph/hints/copies/tree_recipes.h"
#include "graph/hints/reading/forcer.h"

namespace lazuli::graph {

struct ForcingProbe {
  ForcingProbe() = default;
  ForcingProbe(std::span<const Value> roots, const TreeRecipes& trees);

  // Those that two thunks of one code have in common.
  [[nodiscard]] Variables shared_variables() const;
  // What such a thunk holds of its own, up to policy::kLeastHeldObjects.
  [[nodiscard]] int64_t held_objects() const;

  std::vector<Value> thunks;  // Each once.
  bool is_large = false;      // The sample is not all of it.
  bool is_loose = false;      // A seal has been declined for it.
  bool has_table = false;     // A lazy array, or a tree that travels as its recipe.
  bool has_met_walk = false;

 private:
  // Notes the object, and appends a sample of its fields.
  void visit(Value object, const TreeRecipes& trees, std::vector<Value>& pending);
  // Another with the code of the middle one, or an immediate.
  [[nodiscard]] Value twin() const;
  [[nodiscard]] Value middle() const { return thunks[thunks.size() / 2]; }
};

}  // namespace lazuli::graph
