// The steps of a path. Thread-safe.
//
// Note [Paths]
// Routes, overruns, branches and keys name a value by the fields that lead to it, and another node follows
// them through its own evaluation of the same thunk. A constructor's or an array's fields are fixed by its
// type and value. A function's are fixed only by its code, so a step out of one names that code too, and
// wherever the function has another, the path leads nowhere. No step leads out of a thunk.
#pragma once

#include <cstdint>
#include <optional>

#include "code/object.h"
#include "graph/names/code_table.h"

namespace lazuli::graph {

inline constexpr int kStepFieldBits = 32;

constexpr uint32_t field_of(uint64_t step) { return static_cast<uint32_t>(step); }

// The step to a pointer of an object with this header.
inline uint64_t step_from(Header header, uint32_t field, const CodeTable& code) {
  const uint64_t named = header.kind() == Kind::Function ? uint64_t{code.of(header).number} + 1 : 0;
  return named << kStepFieldBits | field;
}

// Gives nothing if the value is not what the step was made for.
inline std::optional<Value> take_step(Value value, uint64_t step, const CodeTable& code) {
  if (!value.is_evaluated() || value.is_immediate()) return std::nullopt;
  const Header header = value.header();
  const uint32_t field = field_of(step);
  if (field >= header.pointer_count() || step_from(header, field, code) != step) return std::nullopt;
  return value.pointer(field);
}

}  // namespace lazuli::graph
