// Cuts an expression after a start that uses no variable from outside, at places where only numbers are live.
//
//   letrec go i = if p i then text i x else go (i + 1) in go 1
//     =>  case (letrec go i = if p i then Exit i else go (i + 1) in go 1) of Exit i -> text i x
//
// The start can then be computed once, and what is kept of it is small whatever the rest makes.
#pragma once

#include <optional>
#include <vector>

#include "core/terms.h"

namespace lazuli::core {

struct ClosedStart {
  Expr* start = nullptr;
  std::vector<Alt> exits;  // For a case on its value.
};

// The start is as long as it can be. It takes the expression apart, unless it gives nothing.
std::optional<ClosedStart> cut_closed_start(Program& program, Expr* expr);

}  // namespace lazuli::core
