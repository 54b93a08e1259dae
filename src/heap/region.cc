#include "heap/region.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <set>

#include "base/memory.h"
#include "heap/file_pages.h"

namespace lazuli::heap {
namespace {

struct Register {
  std::mutex mutex;
  std::set<const Region*> regions;
};

// It outlives the Regions that are static.
Register& all() {
  static Register& instance = *new Register;
  return instance;
}

}  // namespace

pid_t fork_with_regions() {
  const std::scoped_lock lock(all().mutex);
  for (const Region* region : all().regions) madvise(region->begin(), region->bytes(), MADV_KEEPONFORK);
  const pid_t child = fork();
  if (child == 0) return child;
  for (const Region* region : all().regions) wipe_on_fork({region->begin(), region->end()});
  return child;
}

Region::Region(size_t bytes, size_t alignment) : bytes_(round_up(bytes, alignment)) {
  void* mapped = mmap(nullptr, bytes_ + alignment, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped == MAP_FAILED) {
    RefusedAddresses::exit_if_so(bytes_);
    throw OutOfMemory("out of memory: cannot reserve {} bytes of address space", bytes_);
  }
  const auto address = reinterpret_cast<uintptr_t>(mapped);
  const size_t before = round_up(address, alignment) - address;
  char* start = static_cast<char*>(mapped) + before;
  if (before > 0) munmap(mapped, before);
  munmap(start + bytes_, alignment - before);
  madvise(start, bytes_, MADV_WIPEONFORK);
  madvise(start, bytes_, MADV_NOHUGEPAGE);  // Whatever the system's default.
  begin_ = reinterpret_cast<uint64_t*>(start);
  const std::scoped_lock lock(all().mutex);
  all().regions.insert(this);
}

Region::~Region() {
  const std::scoped_lock lock(all().mutex);
  all().regions.erase(this);
  munmap(begin_, bytes_);
}

void Region::use_huge_pages(size_t from, size_t to) const {
  if (from < to) madvise(begin_ + from / sizeof(uint64_t), std::min(to, bytes_) - from, MADV_HUGEPAGE);
}

void Region::release(size_t from, size_t to) const {
  if (from < to) madvise(begin_ + from / sizeof(uint64_t), std::min(to, bytes_) - from, MADV_DONTNEED);
}

}  // namespace lazuli::heap
