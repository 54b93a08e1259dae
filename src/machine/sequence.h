// Runs a program's root on one evaluator, with no scheduler. The only other tasks are its attempts: see Note
// [Attempts]. Not thread-safe.
//
// The task that runs is the one at the end of the root's chain of waits. An attempt stays open until it has a
// verdict, and its time passes only while it is on that chain. So one that is overdue costs the attempts
// inside it nothing: they go on where they were, once something waits for it again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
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
    Duration patience;
    Duration ran{};  // Before it last joined the chain.
  };
  // A task on the chain. The one before waits for its verdict, or else for one of its thunks.
  struct Link {
    TaskId task;
    bool is_attempt = false;
    Duration joined_at{};
    size_t depth = 0;                      // These two are of the attempts up to here.
    Duration first_due = Duration::max();  // Of those that wait.
  };

  TaskId choose();
  void give_up_overdue();
  // The task that this one waits for, if any.
  [[nodiscard]] std::optional<Link> link_after(TaskId id) const;
  void extend(Link link);
  // Leaves so many links.
  void cut(size_t length);
  // Ends an attempt, but not its task.
  void conclude(TaskId task, Value verdict);
  // The task is gone.
  void forget(TaskId id, const std::optional<Outcome>& outcome);
  void forget_abandoned();
  // One round. Gives the tasks that are left of them, after a collection.
  std::vector<TaskId> evict(const std::vector<TaskId>& victims, size_t limit_bytes, int round);

  Machine& machine_;
  TaskId root_;
  std::set<TaskId> others_;
  absl::flat_hash_map<TaskId, Attempt> attempts_;   // By their own tasks.
  absl::flat_hash_map<TaskId, TaskId> attempt_of_;  // By their waiters.
  std::vector<Link> chain_;                         // A part of it, from the root on.
  absl::flat_hash_map<TaskId, size_t> places_;      // In that.
  Duration worked_{};                               // The time of all runs, by which attempts are timed.
  bool has_yielded_ = false;                        // In the last run.
};

}  // namespace lazuli::machine
