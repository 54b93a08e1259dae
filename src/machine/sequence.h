// Runs a program's root on one evaluator, with no scheduler. The only other tasks are its attempts: see Note
// [Attempts]. Not thread-safe.
#pragma once

#include <set>
#include <vector>

#include "machine/machine.h"

namespace lazuli::machine {

class Sequence {
 public:
  Sequence(Machine& machine, Value goal) : machine_(machine), root_(machine.spawn(goal)) {}

  // One run of the task that is next. Only the root's end is Finished or Failed.
  Outcome run();
  // Ends other tasks than the root, as in Note [Eviction], until the machine fits. Returns whether it does.
  bool make_room(size_t limit_bytes);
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
  void forget_abandoned();
  // One round. Gives the tasks that are left of them, after a collection.
  std::vector<TaskId> evict(const std::vector<TaskId>& victims, size_t limit_bytes, int round);
  void on_ended(TaskId id, const Outcome& outcome);

  Machine& machine_;
  TaskId root_;
  std::set<TaskId> others_;
  std::vector<Attempt> attempts_;  // The innermost last.
};

}  // namespace lazuli::machine
