#include "machine/task_table.h"

#include <algorithm>
#include <memory>

#include "base/error.h"

namespace lazuli::machine {
namespace {

constexpr size_t kBatch = 32;  // Ids move between an evaluator and the table this many at a time.

void move_batch(std::vector<TaskId>& from, std::vector<TaskId>& to) {
  const auto first = from.end() - static_cast<ptrdiff_t>(std::min(kBatch, from.size()));
  to.insert(to.end(), first, from.end());
  from.erase(first, from.end());
}

}  // namespace

TaskTable::TaskTable() : records_((size_t{kClaimant} + 1) * sizeof(Task), 4096) {
  std::construct_at(&(*this)[kClaimant])->state = Task::State::Yielded;
}

TaskTable::~TaskTable() { std::destroy_n(&(*this)[0], size()); }

TaskId TaskTable::take_id(std::vector<TaskId>& spare) {
  if (spare.empty()) {
    const std::scoped_lock lock(mutex_);
    if (free_.empty()) {
      LAZULI_CHECK_JOB(size_ < kClaimant);
      std::construct_at(&(*this)[size_]);
      return size_++;
    }
    move_batch(free_, spare);
  }
  const TaskId id = spare.back();
  spare.pop_back();
  return id;
}

void TaskTable::give_id(TaskId id, std::vector<TaskId>& spare) {
  if (spare.size() >= 2 * kBatch) {
    const std::scoped_lock lock(mutex_);
    move_batch(spare, free_);
  }
  spare.push_back(id);
}

}  // namespace lazuli::machine
