// A pattern synonym's builder has the type `a -> b -> t`, and its matcher `t -> Maybe (a, b)`, under the same
// variables and context. Each of these takes the synonym, and makes one of the two from the other.
#pragma once

#include "types/environment.h"

namespace lazuli::types {

Scheme matcher_scheme(Environment& environment, const Entity& synonym);
// The matcher must have been inferred.
Scheme builder_scheme(Environment& environment, const Entity& synonym);

// `Maybe` cannot hold it, and an instance of its type would silently differ from GHC's.
[[noreturn]] void refuse_polymorphic_argument(Position position);

}  // namespace lazuli::types
