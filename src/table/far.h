// A box that stays on its node until a task elsewhere enters it. Packets mention it, and never copy it
// unasked or ahead, so a node can pass a shard on without touching its data.
#pragma once

#include "code/object.h"

namespace lazuli::table {

// No program has so many constructors.
inline constexpr Header kFar = Header::make(Kind::Constructor, 0xffffff, 1);

constexpr bool is_far(Header header) { return header.unmarked() == kFar; }
inline bool is_far(Value value) {
  value = follow(value);
  return value.is_evaluated() && !value.is_immediate() && is_far(value.header());
}

}  // namespace lazuli::table
