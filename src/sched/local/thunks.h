// Looking into a thunk that another evaluator may enter at any moment. Thread-safe under heap access.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "code/snapshot.h"

namespace lazuli::sched {

inline constexpr size_t kLongLook = 24;

// Whether a placeholder is a field of one of the first few objects that it leads to, depth-first. Each of its
// own variables gets so many `objects`.
inline bool reads_absent_data(Value thunk, size_t objects) {
  size_t left = 0;
  const auto look = [&](const auto& self, Value object) -> bool {
    constexpr size_t kFields = 16;
    const Header header = object.header();
    const std::optional<Snapshot> snapshot = Snapshot::of(object, header);
    if (!snapshot) return false;
    const std::span<const Value> fields =
        header.kind() == Kind::Array ? object.pointers() : snapshot->pointers();
    for (const Value field : fields.first(std::min(fields.size(), kFields))) {
      const Value value = follow(field);
      if (value.is_immediate()) continue;
      if (!value.is_evaluated() && value.kind() == Kind::Remote) return true;
      if (object == thunk) left = objects;
      if (left == 0 || value == thunk) continue;
      --left;
      if (self(self, value)) return true;
    }
    return false;
  };
  return look(look, thunk);
}

}  // namespace lazuli::sched
