// Vectors whose memory goes back to the system with them. malloc would keep what a writer's threads have
// freed in arenas of their own, where nothing counts it against the job's limit.
#pragma once

#include <sys/mman.h>

#include <memory>
#include <new>
#include <vector>

namespace lazuli::blob {

template <typename T>
struct ScratchAllocator {
  using value_type = T;  // NOLINT(readability-identifier-naming)
  static constexpr size_t kLeastMapped = (size_t{64} << 10) / sizeof(T);

  T* allocate(size_t count) {
    if (count < kLeastMapped) return std::allocator<T>().allocate(count);
    void* pages =
        mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) throw std::bad_alloc();
    return static_cast<T*>(pages);
  }
  void deallocate(T* items, size_t count) {
    if (count < kLeastMapped) return std::allocator<T>().deallocate(items, count);
    munmap(items, count * sizeof(T));
  }
  bool operator==(const ScratchAllocator&) const = default;
};

template <typename T>
using Scratch = std::vector<T, ScratchAllocator<T>>;

}  // namespace lazuli::blob
