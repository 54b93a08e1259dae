#include "blob/pile.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <new>
#include <utility>

namespace lazuli::blob {

std::shared_ptr<char> Pile::take(size_t bytes) {
  constexpr size_t kHugePageBytes = size_t{2} << 20;
  if (bytes > room_bytes_) {
    room_bytes_ = std::max(bytes, 2 * kHugePageBytes);
    const size_t mapped_bytes = room_bytes_ + kHugePageBytes;
    void* pages = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) throw std::bad_alloc();
    madvise(pages, mapped_bytes, block_ ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    block_.reset(static_cast<char*>(pages), [=](char* first) { munmap(first, mapped_bytes); });
    top_ = block_.get() + -reinterpret_cast<uintptr_t>(pages) % kHugePageBytes;
  }
  room_bytes_ -= bytes;
  return {block_, std::exchange(top_, top_ + bytes)};
}

}  // namespace lazuli::blob
