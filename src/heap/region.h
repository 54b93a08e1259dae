// Reserved address space. Memory is committed only when it is touched. A forked process finds it
// cleared, so forking copies no page tables.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>

#include "base/error.h"

namespace lazuli::heap {

inline constexpr size_t kWordBytes = sizeof(uint64_t);
inline constexpr size_t kHugePageBytes = size_t{2} << 20;

constexpr size_t round_up(size_t value, size_t alignment) {
  return (value + alignment - 1) & ~(alignment - 1);
}

class OutOfMemory : public Error {
 public:
  using Error::Error;
};

class Region {
 public:
  // `alignment` is a power of two. Throws OutOfMemory.
  Region(size_t bytes, size_t alignment);
  Region(const Region&) = delete;
  Region& operator=(const Region&) = delete;
  ~Region();

  [[nodiscard]] uint64_t* begin() const { return begin_; }
  [[nodiscard]] uint64_t* end() const { return begin_ + bytes_ / sizeof(uint64_t); }
  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] bool contains(const void* address) const {
    return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(begin_) < bytes_;
  }

  // Both take page-aligned offsets, in bytes.
  void use_huge_pages(size_t from, size_t to) const;
  void release(size_t from, size_t to) const;

 private:
  uint64_t* begin_;
  size_t bytes_;
};

// Like fork(), but the child finds every Region as it is.
pid_t fork_with_regions();

}  // namespace lazuli::heap
