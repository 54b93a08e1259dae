// Resolves some Remotes on the evaluator that enters them, so that their task need not block.
#pragma once

#include "code/object.h"

namespace lazuli::machine {

// Called from inside Machine::run, by several evaluators at once. It may allocate, but not collect or run.
class Opener {
 public:
  virtual ~Opener() = default;
  // The object was a Remote just now. Returns whether it is a link by now.
  virtual bool open(Value remote) = 0;
};

}  // namespace lazuli::machine
