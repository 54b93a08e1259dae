// Makes an existential constructor of each one that is declared by its signature. What its result says of the
// type's parameters becomes equalities in its context:
//   Pair :: T a -> T b -> T (a, b)    is    data T p = forall a b. p ~ (a, b) => Pair (T a) (T b)
#pragma once

#include "syntax/module.h"

namespace lazuli::syntax {

// The module's type operators have been associated.
void lower_gadts(Module& module, Arena& arena);

}  // namespace lazuli::syntax
