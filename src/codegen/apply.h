// Calls of unknown functions. A caller with n arguments jumps straight to a function of arity n, and
// otherwise to apply_n, which evaluates the function f and looks at its arity k:
//
//   k = n   calls f
//   k < n   calls f with k arguments, then applies the result to the rest
//   k > n   returns a partial application: an ordinary function of arity k - n that holds f and the arguments
#pragma once

#include <cstddef>

#include "codegen/flat.h"

namespace lazuli::codegen {

// No closure has a greater arity, and no unknown call has more arguments.
inline constexpr size_t kMaxArity = 6;

// Adds the routines, and that of cells.h, as the program's first group.
void add_apply_routines(FlatProgram& program);

// The code of apply_n, which takes the arguments and then the function. It starts with a safe point.
inline Atom apply_routine(size_t arguments) { return Atom::symbol(Symbol::Kind::Code, arguments - 1); }

inline constexpr Atom kFindCell{Atom::Kind::Symbol, Symbol::Kind::Code, kMaxArity};

}  // namespace lazuli::codegen
