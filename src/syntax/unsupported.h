// Modules and names of GHC's libraries that the language leaves out, so that an error can say why.
#pragma once

#include <string_view>

#include "syntax/source.h"

namespace lazuli::syntax {

// Each is called for something that was not found, and returns if it is not known to be left out.
void refuse_if_unsupported_module(std::string_view module, Position position);
void refuse_if_unsupported_name(std::string_view name, Position position);

}  // namespace lazuli::syntax
