// A walk over resolved syntax.
#pragma once

#include <absl/functional/function_ref.h>

#include "syntax/ast.h"

namespace lazuli::syntax {

// Visits each expression and pattern in the binding, at any depth.
void for_each_expression(const Binding& binding, absl::FunctionRef<void(const Expr&)> visit);

}  // namespace lazuli::syntax
