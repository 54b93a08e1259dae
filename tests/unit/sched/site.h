// A machine with two codes of one variable.
#pragma once

#include "machine/machine.h"
#include "sched/code_numbers.h"

namespace lazuli::sched {

// Two nodes map the same code at different addresses.
struct Site : machine::Host {
  explicit Site(uint32_t base)
      : code({Header::make(Kind::Thunk, base, 1), Header::make(Kind::Thunk, base + 32, 1)}) {}

  std::optional<std::string_view> input_chunk(uint64_t /*index*/) override { return ""; }

  Value thunk(uint32_t number, Value free_variable) {
    const Value made = machine.heap().allocate(code.header(number));
    made.pointer(0) = free_variable;
    return made;
  }
  Value pair(Value first, Value second) {
    const Value made = machine.heap().allocate(Header::make(Kind::Constructor, 0, 2));
    made.pointer(0) = first;
    made.pointer(1) = second;
    return made;
  }
  Value list(int64_t length, Value rest = {}) {
    for (int64_t i = 0; i < length; ++i) rest = pair(Value::small_word(i), rest);
    return rest;
  }

  CodeNumbers code;
  machine::Machine machine{{.heap = {.limit_bytes = 256 << 20}}, *this};
};

}  // namespace lazuli::sched
