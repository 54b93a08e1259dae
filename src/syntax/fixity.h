// Turns a chain of operators into a tree, by section 10.6 of the Haskell 2010 Report.
#pragma once

#include <vector>

#include "syntax/module.h"

namespace lazuli::syntax {

// `chain` is the items of an Infix whose operators have their entities. The result is made of App and Negate.
Expr* associate(const std::vector<Expr*>& chain, Arena& arena);

// Does the same in place, for the type_chains of a module whose scope is complete.
void associate_types(Module& module, Arena& arena);

}  // namespace lazuli::syntax
