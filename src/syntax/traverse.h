// A walk over resolved syntax.
#pragma once

#include <absl/functional/function_ref.h>

#include "syntax/ast.h"

namespace lazuli::syntax {

// Visits each expression and pattern in the binding, at any depth.
void for_each_expression(const Binding& binding, absl::FunctionRef<void(const Expr&)> visit);
// Likewise, and also the binding itself and each one in it.
void for_each_part(const Binding& binding, absl::FunctionRef<void(const Expr&)> visit_expression,
                   absl::FunctionRef<void(const Binding&)> visit_binding);

}  // namespace lazuli::syntax
