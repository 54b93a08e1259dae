// Data.Char's properties of a code point. They come from tables in the program, and not from a library on the
// machine, so that they are GHC 9.0's and the same on every node.
#pragma once

#include <cstdint>

namespace lazuli::machine::unicode {

// Numbered as Haskell's GeneralCategory.
int32_t category(int32_t code_point);
int32_t to_upper(int32_t code_point);
int32_t to_lower(int32_t code_point);
int32_t to_title(int32_t code_point);

}  // namespace lazuli::machine::unicode
