// A network folder may report that it is full only when a file is closed.
#pragma once

#include <unistd.h>

namespace lazuli {

// Whether all that was written to the descriptor has been taken. It stays open. Sets errno if not.
[[nodiscard]] inline bool has_taken_writes(int descriptor) { return close(dup(descriptor)) == 0; }

}  // namespace lazuli
