#include "base/shared_pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <map>
#include <mutex>

#include "base/descriptor.h"
#include "base/error.h"

namespace lazuli {
namespace {

constexpr size_t kStockBytes = size_t{32} << 20;

struct Stock {
  char* pages = nullptr;
  std::mutex mutex;
  std::map<size_t, size_t> ends;  // Of what has been given out, by where it starts.
};

Stock* stock = nullptr;

void* map(size_t bytes) {
  void* pages =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  return pages == MAP_FAILED ? nullptr : pages;
}

}  // namespace

void SharedPages::set_aside() {
  void* pages = map(kStockBytes);
  if (pages == nullptr) throw Error("cannot map memory to share with children: {}", system_reason());
  stock = new Stock{static_cast<char*>(pages)};
}

void* SharedPages::take(size_t bytes) {
  if (stock == nullptr) return map(bytes);
  const size_t page_bytes = getpagesize();
  bytes = (bytes + page_bytes - 1) / page_bytes * page_bytes;
  const std::scoped_lock lock(stock->mutex);
  size_t offset = 0;
  for (const auto& [start, end] : stock->ends) {
    if (offset + bytes <= start) break;
    offset = end;
  }
  if (offset + bytes > kStockBytes) return nullptr;
  stock->ends[offset] = offset + bytes;
  return stock->pages + offset;
}

void SharedPages::release(void* pages, size_t bytes) {
  if (stock == nullptr) {
    munmap(pages, bytes);
    return;
  }
  madvise(pages, bytes, MADV_REMOVE);
  const std::scoped_lock lock(stock->mutex);
  stock->ends.erase(static_cast<char*>(pages) - stock->pages);
}

}  // namespace lazuli
