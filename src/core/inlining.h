// When a call is worth replacing with a copy of the function's body.
#pragma once

#include <cstddef>
#include <vector>

#include "core/core.h"
#include "core/passes.h"

namespace lazuli::core {

// What a function does with a parameter, or what a call knows of an argument. The two gain where they meet.
struct Interest {
  bool constructor = false;  // Scrutinised; a known constructor.
  bool literal = false;      // Tested or computed with; a literal.
  bool function = false;     // Called, or passed on; a known function, or a record that holds one.
  bool list = false;         // Consumed by foldr; made by build.
};

// What a function's body offers to its callers.
struct Guidance {
  size_t size = 0;
  std::vector<Interest> params;
  Interest result;
  bool folds = false;  // It calls foldr.
};

struct CallSite {
  std::vector<Interest> args;
  Interest result;
  Phase phase = Phase::Main;
  bool is_cold = false;  // The call or the function is in a cold global.
};

// A join point that a loop jumps out to. It stays outside, where it runs once.
inline bool is_loop_exit(const Var* var) { return var->usage.is_join && var->usage.is_repeated; }

Guidance study(const Expr* lambda);
bool should_inline(const Var* function, const Guidance& guidance, const CallSite& site);

}  // namespace lazuli::core
