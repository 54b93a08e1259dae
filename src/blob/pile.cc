#include "blob/pile.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <new>
#include <utility>

namespace lazuli::blob {

void copy_to_pile(std::string_view bytes, char* room) {
  constexpr size_t kPageBytes = 4096;
  const size_t before = reinterpret_cast<uintptr_t>(room) % kPageBytes;
  if (bytes.size() > kPageBytes) madvise(room - before, before + bytes.size(), MADV_POPULATE_WRITE);
  std::ranges::copy(bytes, room);
}

std::shared_ptr<char> Pile::take(size_t bytes) {
  constexpr size_t kBlockBytes = size_t{2} << 20;
  if (bytes > room_bytes_) {
    const size_t size = std::max(bytes, kBlockBytes);
    void* pages = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) throw std::bad_alloc();
    madvise(pages, size, MADV_NOHUGEPAGE);
    block_.reset(static_cast<char*>(pages), [=](char* first) { munmap(first, size); });
    top_ = block_.get();
    room_bytes_ = size;
  }
  room_bytes_ -= bytes;
  return {block_, std::exchange(top_, top_ + bytes)};
}

}  // namespace lazuli::blob
