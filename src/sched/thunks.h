// Looking into a thunk that another evaluator may enter at any moment. Thread-safe under heap access.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <utility>

#include "code/snapshot.h"
#include "heap/heap.h"

namespace lazuli::sched {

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

// Nothing if it has been entered.
inline std::optional<Value> copy_of(heap::Heap& heap, Value thunk) {
  const Header header = thunk.header();
  if (!header.is_thunk()) return std::nullopt;
  const Value copy = heap.allocate(header);
  if (copy_fields(thunk, header, copy.object() + 1)) return copy;
  std::ranges::fill(copy.pointers(), Value{});
  return std::nullopt;
}

// The same, with copies of the first few thunks that it reaches through thunks alone. A strategy's spark
// enters such a thunk at once.
// `copy_inner` gives what stands for a variable, if anything, and whether that is a new copy.
template <typename Copy>
std::optional<Value> deep_copy_of(heap::Heap& heap, Value thunk, const Copy& copy_inner) {
  std::array<Value, 8> copies;
  const std::optional<Value> copy = copy_of(heap, thunk);
  if (!copy) return std::nullopt;
  copies[0] = *copy;
  for (size_t done = 0, count = 1; done < count; ++done) {
    for (Value& slot : copies[done].pointers()) {
      if (count == copies.size()) break;
      const auto [inner, is_new] = copy_inner(follow(slot));
      if (inner) slot = *inner;
      if (is_new) copies[count++] = slot;
    }
  }
  return copy;
}

inline std::optional<Value> deep_copy_of(heap::Heap& heap, Value thunk) {
  return deep_copy_of(heap, thunk, [&](Value variable) {
    const std::optional<Value> inner = variable.is_evaluated() ? std::nullopt : copy_of(heap, variable);
    return std::pair(inner, inner.has_value());
  });
}

}  // namespace lazuli::sched
