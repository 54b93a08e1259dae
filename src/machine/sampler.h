// Sees every thunk that some runs enter and update. A run that is not sampled pays nothing for it.
#pragma once

#include <cstdint>

#include "code/object.h"
#include "machine/task.h"

namespace lazuli::machine {

// Called from inside Machine::run, by several evaluators at once. It may not allocate, collect or run. `hp`
// is the top of the evaluator's nursery. Nothing moves during a run.
class Sampler {
 public:
  virtual ~Sampler() = default;
  // Whether to sample this run. If not, no other call follows.
  virtual bool begin_run(TaskId task, const uint64_t* hp) = 0;
  // The task has just claimed the thunk, which had `header`. Its variables are intact.
  virtual void on_entry(Value thunk, Header header, const uint64_t* hp) = 0;
  // The thunk may have been entered in an earlier run.
  virtual void on_update(Value thunk, Value result, const uint64_t* hp) = 0;
  // The runtime has put these objects into the nursery, during a call that is just ending. They may be old
  // values that have only now arrived.
  virtual void on_arrival(const uint64_t* /*first_object*/, const uint64_t* /*hp*/) {}
  // The innermost thunk has made something of which all nodes should share one.
  virtual void on_unrepeatable() {}
  virtual void end_run() = 0;

  // For every run, sampled or not. The task's stack may be read.
  virtual void after_run(TaskId /*task*/, bool /*has_yielded*/) {}
};

}  // namespace lazuli::machine
