// Strictness before inlining, when calls of higher-order functions still hide it from demand analysis.
#pragma once

#include "core/terms.h"

namespace lazuli::core {

// Whether evaluating `expr` surely evaluates `target`, or fails, in its first few hundred steps and before
// any barrier. `definitions` has the values of globals, and of those locals around `expr` that are known.
bool forces_soon(const Expr* expr, const Var* target, VarTable<const Expr*>& definitions);

}  // namespace lazuli::core
