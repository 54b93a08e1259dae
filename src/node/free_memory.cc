#include "node/free_memory.h"

#include <algorithm>

namespace lazuli::node {

void FreeMemory::note(size_t free_bytes, size_t own_bytes, Time now) {
  free_bytes_ = free_bytes;
  const size_t possible_bytes = free_bytes + own_bytes;
  const bool has_lasted = short_since_ && now >= *short_since_ + kLongestShortage;
  usual_bytes_ = has_lasted ? possible_bytes : std::max(usual_bytes_, possible_bytes);
  lacking_bytes_ = std::max(usual_bytes_ / 4 * 3, possible_bytes) - possible_bytes;
  if (lacking_bytes_ > 0) {
    short_since_ = short_since_.value_or(now);
  } else {
    short_since_.reset();
  }
}

}  // namespace lazuli::node
