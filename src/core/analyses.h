// The whole-program analyses on which worker/wrapper splitting rests. All need current occurrences.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "core/demand.h"
#include "core/terms.h"

namespace lazuli::core {

// The demand on every parameter, on every variable that `let` binds to something other than a function, and
// on the variable of every case with one alternative. It also fills in `branches`, whose keys are the bodies
// of alternatives.
using BranchDemands = absl::flat_hash_map<const Expr*, Demands>;
VarTable<Demand> analyse_demands(const Program& program, BranchDemands* branches = nullptr);

// The parameters whose arguments are always values, or thunks that may be speculated.
VarTable<bool> find_ready_parameters(const Program& program, VarTable<Demand>& demands);

// How a value is taken apart into registers: not at all, or into the fields of a product. A result may also
// be optional: then `product` is its constructor with fields, and one more register says whether it is there.
struct Layout {
  const Constructor* product = nullptr;
  bool is_absent = false;
  std::vector<Layout> fields;

  [[nodiscard]] size_t registers() const {
    size_t count = product == nullptr && !is_absent ? 1 : 0;
    for (const Layout& field : fields) count += field.registers();
    return count;
  }
};

// The layout in which each function can return its result, given those of the parameters.
VarTable<Layout> analyse_results(const Program& program, VarTable<Layout>& parameters);

}  // namespace lazuli::core
