// Runs a program's root on one evaluator, with no scheduler. The only other tasks are its attempts: see Note
// [Attempts]. Not thread-safe.
#pragma once

#include <vector>

#include "machine/machine.h"

namespace lazuli::machine {

class Sequence {
 public:
  Sequence(Machine& machine, Value goal) : machine_(machine), root_(machine.spawn(goal)) {}

  // One run of the task that is next. Only the root's end is Finished or Failed.
  Outcome run();
  // Where the root task has got to.
  [[nodiscard]] uint32_t code_address() const { return machine_.task(root_).stack.code_address(); }

 private:
  struct Attempt {
    TaskId waiter;
    TaskId task;
    Time start;
    Duration patience;
  };

  TaskId choose();

  Machine& machine_;
  TaskId root_;
  std::vector<Attempt> attempts_;  // The innermost last.
};

}  // namespace lazuli::machine
