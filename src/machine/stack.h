// A task's native stack. Frames hold no addresses of the stack, so it can move: a task runs in a large
// reserved slot, and a shallow one that is set aside is copied out, so that its slot serves the next.
//
// A minor collection skips the frames that an earlier one made old. Their return addresses are replaced, at
// intervals, by Stub::Barrier, which pops the true address from a list as the stack shrinks past it.
//
// A stack is for one thread at a time. Slots are pooled across the process, and each evaluator has one at
// hand.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "code/abi.h"
#include "heap/heap.h"

namespace lazuli::machine {

class Stack {
 public:
  // A run must end before the stack is twice this.
  static constexpr size_t kMaxBytes = size_t{128} << 30;
  // So many frames are looked at to see what a task is doing.
  static constexpr size_t kInnerFrames = 256;

  Stack() = default;
  Stack(const Stack&) = delete;
  Stack& operator=(const Stack&) = delete;
  ~Stack();

  // Gives back the memory of the slots that are not in use.
  static void trim_idle_slots();

  // Makes an empty stack that of a fresh task.
  void start();
  [[nodiscard]] size_t bytes() const { return depth_words_ * sizeof(uint64_t); }
  // Where the task stopped, for profiles.
  [[nodiscard]] uint32_t code_address() const;

  // Moves into a slot, sets the barrier register, and returns the stack pointer. suspend() takes both back.
  uint64_t* resume(abi::Registers& registers);
  void suspend(const abi::Registers& registers);
  // Gives up the slot, unless the stack is deep.
  void set_aside(size_t evaluators);
  void clear();

  // Merges runs of frames that only update thunks: see Note [Joints]. It starts once trace() has seen such
  // runs. Not during a collection.
  void merge_updates(heap::Heap& heap);
  // Calls `visit` with the thunk and the return address of each thunk's frame among the innermost `frames`,
  // from the inside, until it returns false. Every blackhole of the task has one.
  void for_each_thunk(size_t frames, absl::FunctionRef<bool(Value, uint32_t)> visit) const;
  // Moves the frames that evaluate `thunk`, its own included, to the empty `inner`. They will update
  // `substitute` instead. Returns false if it has no frame here.
  bool split(Value thunk, Value substitute, Stack& inner);
  // Its words, without barriers. The second is for the stack of a fresh task.
  [[nodiscard]] std::vector<uint64_t> save() const;
  void restore(std::vector<uint64_t> words);

  // Returns whether any root is still young.
  bool trace(heap::Collector& collector);
  // Traces it for an eden, in the middle of a run. Call suspend() first.
  void evacuate(heap::Collector& collector);

 private:
  struct Barrier {
    uint64_t return_address;
    uint64_t depth_words;
  };

  uint64_t* base();
  [[nodiscard]] const uint64_t* base() const { return slot_ ? slot_->end() : saved_.data() + saved_.size(); }
  void release_slot();
  void remove_barriers();
  [[nodiscard]] size_t old_words() const { return barriers_.empty() ? 1 : barriers_.back().depth_words; }

  std::unique_ptr<heap::Region> slot_;
  std::vector<uint64_t> saved_;
  std::vector<Barrier> barriers_;  // Deepest first.
  bool has_update_runs_ = false;
  bool has_run_ = false;  // Since it was last traced.
  bool is_kept_ = false;  // It has been set aside with its slot.
  size_t depth_words_ = 0;
  size_t merged_words_ = 0;  // What the last merge left of the frames that are not old.
  size_t peak_words_ = 0;
};

}  // namespace lazuli::machine
