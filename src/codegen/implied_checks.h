// The checks of indices that a loop's guards can make once for all of its rounds.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "codegen/invariants.h"

namespace lazuli::codegen {

// Adds to the guards. Gives the nodes whose last branch they then decide, each with the target's position.
absl::flat_hash_map<Label, size_t> imply_checks(Invariants& invariants);

}  // namespace lazuli::codegen
