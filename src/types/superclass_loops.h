// No evidence is circular. An instance may take a superclass from its context, and so, by way of other
// instances, from itself. Nothing need ever evaluate such a proof: a Coercible that was got so would convert
// anything.
//
// So each superclass of an instance, and each of theirs, is worked out here, with the context left as it is.
// If that ends for every instance, it ends for every dictionary, by induction on the instances that it is
// built from.
#pragma once

#include "types/checker.h"

namespace lazuli::types {

void refuse_superclass_loop(const Instance& instance, Checker& checker);

}  // namespace lazuli::types
