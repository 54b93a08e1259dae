// Modules and names of GHC's libraries that the language leaves out, so that an error can say why.
#pragma once

#include <string_view>

#include "syntax/entity.h"

namespace lazuli::syntax {

// Each is called for something that was not found, and returns if it is not known to be left out.
void refuse_if_unsupported_module(std::string_view module, Position position);
void refuse_if_unsupported_name(std::string_view name, Position position);

// Note [Left-out names]
// A package often has a stray instance that needs what is left out, such as a `Show` by unsafePerformIO. So
// the library declares a few such names, with no code, as `foreign import prim "LeftOut REASON"`. The methods
// of Data count too, and `fromException`, since instances lack them. A module is refused if a value that it
// exports leads to one, other than through an instance. A program is refused if its `main` leads to one in
// any way.
inline constexpr std::string_view kLeftOutPrimitive = "LeftOut ";
[[noreturn]] void refuse_left_out(const Entity& entity, Position position);
void refuse_left_out_exports(const Module& module);  // Its bindings are resolved.

}  // namespace lazuli::syntax
