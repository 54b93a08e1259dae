// Whether a run of an expression uses a variable at most once.
//
// The count follows jumps, calls of local functions and other thunks. A recursive function counts once if
// each of its paths has at most one occurrence or recursive call, as the loop of a foldr does.
#pragma once

#include <absl/functional/function_ref.h>

#include "core/core.h"

namespace lazuli::core {

using LambdaTest = absl::FunctionRef<bool(const Expr* lambda)>;

bool is_used_once(
    const Var* var, const Expr* scope, LambdaTest is_called_once = [](const Expr*) { return false; });

}  // namespace lazuli::core
