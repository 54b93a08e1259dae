// May give a thunk its value just before it would be evaluated. Only the thunks of a few codes are shown to
// it, and the others pay a call each.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "code/abi.h"
#include "code/object.h"
#include "machine/task.h"

namespace lazuli::machine {

// Called from inside Machine::run, by several evaluators at once. It may allocate, but not collect or run.
class Interceptor {
 public:
  // The addresses of the codes, or 0.
  using Codes = decltype(abi::Registers::intercepted);

  virtual ~Interceptor() = default;
  // The task has just claimed the thunk, which had `header`. Its variables are intact. The value must be
  // evaluated, or else be a Remote: the thunk is then left as it was, and the task blocks on that in its
  // place.
  virtual std::optional<Value> intercept(Value thunk, Header header) = 0;
  virtual void after_run(TaskId task) = 0;
};

}  // namespace lazuli::machine
