// The constructors that a program's heap may hold, by which a profile names its objects.
#pragma once

#include <vector>

#include "code/executable.h"
#include "core/core.h"

namespace lazuli::codegen {

std::vector<code::Shape> shapes_made_by(const core::Program& program);

}  // namespace lazuli::codegen
