// Settings of the C library's allocator.
#pragma once

#include <cstddef>
#include <cstdlib>

namespace lazuli {

// For a process that passes bursts of large messages. glibc would give their pages back after each burst, and
// take a fault on every one in the next. It keeps up to twice the largest mapping that has been freed, and
// mallopt() would stop that from rising further.
inline void keep_freed_buffers() {
  constexpr size_t kKeptBytes = size_t{16} << 20;
  void* volatile const mapping = std::malloc(kKeptBytes / 2);
  std::free(mapping);
}

}  // namespace lazuli
