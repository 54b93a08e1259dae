// The limits on a program's source. docs/language.md states them.
#pragma once

#include <cstddef>

namespace lazuli::syntax {

inline constexpr size_t kMaxFileBytes = size_t{4} << 20;
inline constexpr size_t kMaxProgramBytes = size_t{16} << 20;
inline constexpr size_t kMaxModules = 1000;
inline constexpr size_t kMaxNesting = 1000;     // Expressions, patterns or types inside one another.
inline constexpr size_t kMaxSequence = 100000;  // The items of one list, block or chain of operators.
inline constexpr size_t kMaxTupleSize = 15;
inline constexpr size_t kMaxConstructorFields = 510;  // The code generator limits each half.
inline constexpr int kMaxExponent = 10000;            // Of a fractional literal, either way.
inline constexpr size_t kMaxParallelBranches = 15;    // Each binds the variables of all the later ones again.

}  // namespace lazuli::syntax
