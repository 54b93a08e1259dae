// Gives Families the equations that modules and instances declare. Not thread-safe.
#pragma once

#include "types/instances.h"

namespace lazuli::types {

// Those of its closed families, and its instances of open ones and of data families.
void add_equations(const syntax::Module& module, Environment& environment);

// For each family of the instance's class: what the instance writes, or else what it borrows, or else the
// class's default.
void add_equations(const Instance& instance, const std::vector<syntax::Equation>& written,
                   Environment& environment);

}  // namespace lazuli::types
