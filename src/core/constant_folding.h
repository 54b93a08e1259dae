// Primitives whose results are known at compile time.
#pragma once

#include <array>
#include <optional>

#include "core/core.h"

namespace lazuli::core {

using Operands = std::array<uint64_t, 3>;

// The bits of a primitive's result, from those of its Words and Doubles. Nothing if it is NaN, or is
// better left to run time.
std::optional<uint64_t> compute(Primitive primitive, const Operands& operands);

// How a Float is held.
double single(float value);

uint64_t literal_bits(const Expr* literal);

// An atom or a cheaper primitive that equals `primitive`, whose arguments are atoms. Null if there is none.
Expr* fold_constants(Program& program, const Expr* primitive);

}  // namespace lazuli::core
