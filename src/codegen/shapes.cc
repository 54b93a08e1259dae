#include "codegen/shapes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "codegen/constructors.h"
#include "core/traverse.h"

namespace lazuli::codegen {
namespace {

// Constant data lies beside the code, and not in the heap.
bool is_made_in_heap(const core::Expr& expr) {
  return expr.kind == core::Expr::Kind::Con && std::ranges::any_of(expr.args, [](const core::Expr* arg) {
           return arg->kind == core::Expr::Kind::Var ? !arg->var->is_global
                                                     : arg->kind != core::Expr::Kind::Con;
         });
}

}  // namespace

std::vector<code::Shape> shapes_made_by(const core::Program& program) {
  std::vector<code::Shape> shapes;
  absl::flat_hash_set<const core::Constructor*> seen;
  for (const bool is_library : {false, true}) {
    for (const core::Binding& global : program.globals) {
      if (global.var->is_library != is_library) continue;
      core::for_each_node(global.value, [&](const core::Expr* expr) {
        if (is_made_in_heap(*expr) && seen.insert(expr->constructor).second)
          shapes.push_back({header_of(*expr->constructor).bits, expr->constructor->name});
      });
    }
  }
  return shapes;
}

}  // namespace lazuli::codegen
