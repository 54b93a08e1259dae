// Makes an Entity for each name that declarations define, and gives it its signature, fixity and pragma.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "syntax/module.h"

namespace lazuli::syntax {

// Also puts the entities in the module's scope, and adds a binding for each field's selector.
void define_top_level(Module& module, Arena& arena);

// For the bindings of a `let` or `where`.
std::vector<Entity*> define_locals(const Declarations& declarations, Arena& arena);

// Each once, and without defining them.
std::vector<Name> names_bound(const std::vector<Statement>& statements,
                              absl::FunctionRef<void(Pattern&)> expand_wildcards);

// For the defaults of a class or the methods of an instance, whose signatures are their own.
std::vector<Entity*> define_method_bodies(const Declarations& declarations, bool has_own_signatures,
                                          Module& module, Arena& arena);

}  // namespace lazuli::syntax
