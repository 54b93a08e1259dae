// A pattern synonym's builder has the type `a -> b -> t`, and its matcher `t -> Maybe (a, b)`, under the same
// variables and context. Each of these takes the synonym, and makes one of the two from the other. That
// `Maybe` and its tuple may hold polytypes: no program can name a matcher, so only its own carriers see them.
//
// If a match hides types or provides a context, the `Maybe` holds a package of the arguments. The builder has
// those among its own variables and context.
#pragma once

#include "types/environment.h"

namespace lazuli::types {

Scheme matcher_scheme(Environment& environment, const Entity& synonym);
// The matcher must have been inferred.
Scheme builder_scheme(Environment& environment, const Entity& synonym);

// A signature's scheme, with its variables in the order in which GHC gives them type arguments.
Scheme with_hidden_variables_last(Environment& environment, const Entity& synonym, const Scheme& written);

}  // namespace lazuli::types
