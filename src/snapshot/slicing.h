// Cuts the long arrays of a written heap into slices, for Overflow. See Note [Slices].
#pragma once

#include <optional>
#include <vector>

#include "blob/stream.h"
#include "snapshot/heap_format.h"

namespace lazuli::snapshot {

struct Slice {
  // In the words of its frame.
  size_t begin = 0;
  size_t end = 0;
  // The first slab of the tract in which most of its elements lie, if they are small and close together.
  std::optional<size_t> tract;
};

// For one frame of an array.
std::vector<Slice> cut_into_slices(const FramePlan& frame, Words words);

}  // namespace lazuli::snapshot
