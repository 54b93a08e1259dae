// A task that has stopped, apart from any machine. A plain value.
#pragma once

#include <vector>

#include "code/frame_table.h"
#include "machine/task.h"

namespace lazuli::machine {

struct SavedTask {
  Task::State state = Task::State::Fresh;
  Value value;
  Allocation allocation;  // Without its operand, which is `value`.
  DrivenSearches searches;
  std::vector<uint64_t> stack;  // The innermost frame is first.

  // Calls `visit` with the bits of every Value that it holds.
  template <typename Visit>
  void for_each_value(const Visit& visit) {
    visit(value.bits);
    visit(allocation.second.bits);
    for (size_t at = 0; at + 1 < stack.size();) {
      const abi::Frame& frame = code::frame_at(stack[at]);
      for (const uint16_t root : frame.roots) visit(stack[at + 1 + root]);
      at += 1 + frame.words;
    }
  }
};

}  // namespace lazuli::machine
