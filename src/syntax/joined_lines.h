// The C preprocessor joins a line that ends in a backslash to the next. Thread-safe.
#pragma once

#include "syntax/source.h"

namespace lazuli::syntax {

// Throws Error where that would turn valid Haskell into other valid Haskell: at a gap in a string, and at a
// comment that would swallow a line of code.
void refuse_misleading_joins(const SourceFile& file);

}  // namespace lazuli::syntax
