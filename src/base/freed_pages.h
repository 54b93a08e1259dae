// Has the allocator keep pages that have been freed. Otherwise glibc gives back those of each burst of large
// buffers, and the next burst takes a fault on each. Nothing counts them, until malloc_trim. Thread-safe.
#pragma once

#include <cstddef>

namespace lazuli {

// For the whole process. The most that has been asked for holds.
void keep_freed_pages(size_t bytes);

}  // namespace lazuli
