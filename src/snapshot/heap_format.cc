#include "snapshot/heap_format.h"

#include <algorithm>

#include "blob/stream.h"

namespace lazuli::snapshot {

std::vector<FramePlan> plan_frames(std::span<const SlabSize> sizes) {
  std::vector<FramePlan> frames;
  for (size_t first = 0; first < sizes.size(); first += kTractSlabs) {
    size_t small_words = 0;
    for (size_t slab = first; slab < std::min(first + kTractSlabs, sizes.size()); ++slab) {
      small_words += sizes[slab].small_words;
      for (size_t at = 0; at < sizes[slab].large_words; at += blob::kFrameWords)
        frames.push_back({slab, std::min(sizes[slab].large_words - at, blob::kFrameWords), at});
    }
    if (small_words > 0) frames.push_back({first, small_words, std::nullopt});
  }
  return frames;
}

}  // namespace lazuli::snapshot
