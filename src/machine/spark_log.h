// Reads the log of sparks that generated code writes during one run, and says at what depth of the stack
// each counts as made (see Note [Ranks]). For one evaluator.
//
// Note [Lists made by recursion]
// In `b par (a pseq ...)` each level sparks one frame deeper than the last, and the deepest spark is needed
// first. `mapM rpar` leaves the same trace, but its oldest spark is needed first. The difference shows later:
// that recursion returns while its last sparks still wait, and the task turns to the first. Once a log has
// shown this, sparks of that code which follow each other by that stride count as made at the first one's
// depth, like those of a loop. A log that shows the deeper ones needed first undoes it.
#pragma once

#include <cstdint>
#include <vector>

#include "code/object.h"

namespace lazuli::machine {

struct Spark {
  Value thunk;               // It may have been entered since.
  uint32_t code = 0;         // The address that the thunk's header had.
  uint32_t depth_words = 0;  // Of its creator's stack.
};

// As generated code writes it.
struct SparkCell {
  const SparkCell* older;
  Value thunk;
  uintptr_t stack;
};

class SparkLog {
 public:
  struct Run {
    const SparkCell* newest = nullptr;
    uintptr_t stack_base = 0;
    uintptr_t stack = 0;  // When the run ended.
    bool has_blocked = false;
  };

  // Appends the sparks that have not been entered, oldest first. Returns how many there were in all.
  uint64_t read(const Run& run, std::vector<Spark>& out);

 private:
  struct Recursion {
    uint32_t code = 0;
    intptr_t stride_bytes = 0;

    bool operator==(const Recursion&) const = default;
  };
  // A spark's depth in bytes, and the one that it counts as.
  struct Depths {
    intptr_t real = 0;
    intptr_t counted = 0;
  };

  void learn(const Run& run);
  // How much deeper it was made than the spark before, which may be in the last log.
  [[nodiscard]] intptr_t stride_to(const SparkCell& cell, const Run& run) const;
  // The oldest of the cells that lead to this one by such strides, among those newer than `stop`.
  [[nodiscard]] const SparkCell& first_of(const SparkCell& cell, intptr_t stride_bytes, const SparkCell* stop,
                                          const Run& run) const;

  struct Waiting {
    const SparkCell* cell;
    const SparkCell* newer;
    Value thunk;
    uint32_t code;
  };
  std::vector<Waiting> waiting_;  // Newest first, during read().
  Recursion list_;
  Depths last_;  // Of the newest spark of the last log.
};

}  // namespace lazuli::machine
