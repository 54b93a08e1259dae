#include "base/freed_pages.h"

#include <malloc.h>

#include <algorithm>
#include <climits>
#include <mutex>

namespace lazuli {

void keep_freed_pages(size_t bytes) {
  constexpr int kLeastMappedBytes = 4 << 20;
  constexpr int kThreadHeapBytes = 64 << 20;
  static std::mutex mutex;
  static int kept_bytes = 0;
  const int wanted_bytes = static_cast<int>(std::min<size_t>(bytes, INT_MAX));
  const std::scoped_lock lock(mutex);
  if (wanted_bytes <= kept_bytes) return;
  kept_bytes = wanted_bytes;
  mallopt(M_MMAP_THRESHOLD, kLeastMappedBytes);  // Setting the others stops this one from adapting.
  mallopt(M_TRIM_THRESHOLD, kept_bytes);
  // Without so much padding, an empty heap of another thread is unmapped whatever the threshold.
  if (kept_bytes >= 2 * kThreadHeapBytes) mallopt(M_TOP_PAD, kThreadHeapBytes);
}

}  // namespace lazuli
