// Reserved address space, and the spaces of a heap. Memory is committed only when it is touched.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <unordered_map>
#include <vector>

#include "base/error.h"
#include "code/object.h"

namespace lazuli::heap {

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

  // Moves to a larger reservation, and loses the contents. Throws OutOfMemory, and then changes nothing.
  void renew(size_t bytes, size_t alignment);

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

// The young region is [survivors 0][nursery][survivors 1], so what a minor collection empties is always one
// range.
struct Spaces {
  static constexpr size_t kPartBytes = size_t{4} << 30;
  static constexpr size_t kPartWords = kPartBytes / sizeof(uint64_t);

  explicit Spaces(size_t old_bytes);

  // Before a major collection: the side that it fills gets this much address space at least.
  void reserve_next_side(size_t bytes);
  // After one: gives back the memory of the side that it has emptied, which held `used_bytes`.
  void release_empty_side(size_t used_bytes, size_t kept_bytes);

  // Saves misses of the TLB, and of a cache that is indexed by physical address. Costs 2 MiB at least.
  void use_huge_nursery() const;

  [[nodiscard]] uint64_t* nursery() const { return young.begin() + kPartWords; }
  [[nodiscard]] uint64_t* survivors(size_t side) const { return young.begin() + 2 * side * kPartWords; }
  [[nodiscard]] size_t old_bytes() const { return (old_top - old[old_side].begin()) * sizeof(uint64_t); }

  Region young;
  std::array<Region, 2> old;
  std::array<size_t, 2> touched_bytes{};  // Of each old side, when it was last emptied.
  size_t survivor_side = 0;
  size_t old_side = 0;
  uint64_t* old_top;
  std::vector<Value*> remembered;  // Every slot of the old space that may point to a young object.
  std::unordered_map<uint64_t, Value> originals;  // During Heap::substitute: what roots get for each object.
};

}  // namespace lazuli::heap
