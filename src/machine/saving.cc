// What a snapshot takes from a machine, and gives to another. The evaluators must be stopped.
#include <algorithm>

#include "machine/machine.h"

namespace lazuli::machine {

std::vector<uint64_t> Stack::save() const {
  std::vector<uint64_t> words(base() - depth_words_, base());
  for (const Barrier& barrier : barriers_) words[words.size() - barrier.depth_words] = barrier.return_address;
  return words;
}

void Stack::restore(std::vector<uint64_t> words) {
  saved_ = std::move(words);
  depth_words_ = saved_.size();
}

SavedTask Machine::save(TaskId id) const {
  const Task& task = tasks_[id];
  const Task::State state = task.operation ? Task::State::Allocating : task.state.load();
  if (id == kClaimant || task.runner != nullptr || state == Task::State::Free ||
      state == Task::State::Abandoned)
    throw Error("a thunk is being evaluated by no task that has stopped");
  SavedTask saved{.state = state, .value = task.value, .searches = task.searches, .stack = task.stack.save()};
  if (state == Task::State::Allocating) saved.allocation = task.allocation;
  return saved;
}

TaskId Machine::restore(SavedTask saved) {
  const TaskId id = spawn(saved.value);
  Task& task = tasks_[id];
  task.state = saved.state;
  task.is_weak = true;
  task.allocation = saved.allocation;
  task.searches = saved.searches;
  self().stack_bytes -= task.stack.bytes();
  task.stack.restore(std::move(saved.stack));
  self().stack_bytes += task.stack.bytes();
  memo_.note_restored(id);
  return id;
}

// Note [Ranges of keys]
// The parts of a snapshot may come together in one heap, and go on into further snapshots. So each node of
// each run gives out keys from a range of its own, which is above those of the runs before. The numbers of
// its searches, exchanges and memo tables go by the same range.
namespace {
constexpr int kKeyRangeBits = 36;
constexpr uint64_t kKeyRanges = uint64_t{1} << (63 - Value::kPayloadShift - kKeyRangeBits);
static_assert(kKeyRanges <= uint64_t{1} << UniqueNumbers::kRangeBits);
}  // namespace

void Cells::use_range(uint64_t number) {
  if (number + 1 >= kKeyRanges) throw Error("the job has been restored too often");
  last_key_ = std::max(kSpentKey, static_cast<int64_t>(number << kKeyRangeBits));
  range_end_ = static_cast<int64_t>((number + 1) << kKeyRangeBits);
}

Cells::Saved Cells::save() const {
  if (last_key_ >= range_end_) throw Error("the node has given out too many keys of mutable state");
  Saved saved{.last_let_go = last_let_go_};
  std::ranges::copy_if(entries_, std::back_inserter(saved.entries),
                       [](const Entry& entry) { return entry.region.data()[0] == 0; });
  return saved;
}

void Cells::restore(const Saved& saved) {
  last_let_go_ = std::max(last_let_go_, saved.last_let_go);
  for (const Entry& entry : saved.entries) entries_.push_back({entry.key, entry.cell, entry.region, ++uses_});
  std::ranges::sort(entries_, {}, &Entry::key);
  first_young_ = 0;
  if (!entries_.empty() && (entries_.back().key > last_key_ ||
                            std::ranges::adjacent_find(entries_, {}, &Entry::key) != entries_.end()))
    throw Error("two nodes have given out the same key of mutable state");
}

std::string Board::save() {
  const std::scoped_lock guard(lock_);
  std::vector<uint64_t> ids;
  for (const auto& [id, search] : searches_) ids.push_back(id);
  return encode(std::move(ids), /*with_bounds=*/true);
}

}  // namespace lazuli::machine
