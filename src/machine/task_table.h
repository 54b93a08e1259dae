// A machine's tasks, by id. A record never moves, and stays readable once its task is gone, so a thread may
// look at the owner of a blackhole that has just been updated. Thread-safe, given a list of spare ids for
// each evaluator.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "heap/region.h"
#include "machine/task.h"

namespace lazuli::machine {

class TaskTable {
 public:
  TaskTable();
  TaskTable(const TaskTable&) = delete;
  TaskTable& operator=(const TaskTable&) = delete;
  ~TaskTable();

  [[nodiscard]] Task& operator[](TaskId id) const { return reinterpret_cast<Task*>(records_.begin())[id]; }
  // Above every id that has been in use.
  [[nodiscard]] TaskId size() const { return size_; }

  TaskId take_id(std::vector<TaskId>& spare);
  void give_id(TaskId id, std::vector<TaskId>& spare);

 private:
  heap::Region records_;
  alignas(64) std::mutex mutex_;
  std::atomic<TaskId> size_ = 0;
  std::vector<TaskId> free_;
};

}  // namespace lazuli::machine
