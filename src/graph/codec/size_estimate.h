// Guesses how much evaluated data lies behind a value, from a bounded look at it. Not thread-safe.
#pragma once

#include <cstddef>
#include <vector>

#include "code/object.h"

namespace lazuli::graph {

class SizeEstimate {
 public:
  // About what the value would take in a packet. It looks at `steps` objects at most, and takes those off.
  // What it has not come to is taken to be like its siblings, so a tree is estimated and a list is not. An
  // object counts each time that it is met.
  size_t bytes_behind(Value value, size_t& steps);
  // Whether it is a short list of large elements, or a box around one. Each may be for another reader.
  bool is_list_of_parts(Value value);

 private:
  struct Frame {
    Value object;
    size_t next = 0;
    size_t bytes_before = 0;  // Its pointers.
    size_t entered = 0;       // Of its pointers, those that lead on.
  };

  std::vector<Frame> frames_;
};

}  // namespace lazuli::graph
