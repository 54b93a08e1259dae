#include "heap/file_pages.h"

#include <sys/mman.h>

#include <map>
#include <mutex>

#include "base/error.h"
#include "heap/region.h"

namespace lazuli::heap {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr int kFlags = MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE;

struct Mappings {
  std::mutex mutex;
  std::map<uint64_t*, size_t> bytes;  // By their start.
};

// It outlives the heaps that are static.
Mappings& all() {
  static Mappings& instance = *new Mappings;
  return instance;
}

void make_ordinary(uint64_t* start, size_t bytes) {
  LAZULI_CHECK(mmap(start, bytes, PROT_READ | PROT_WRITE, kFlags | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
  madvise(start, bytes, MADV_WIPEONFORK);
  madvise(start, bytes, MADV_HUGEPAGE);
}

}  // namespace

bool map_file(const Descriptor& file, Words object) {
  const size_t bytes = round_up(object.size_bytes(), kPageBytes);
  if (reinterpret_cast<uintptr_t>(object.data()) % kPageBytes != 0) return false;
  const std::scoped_lock lock(all().mutex);
  if (mmap(object.data(), bytes, PROT_READ | PROT_WRITE, kFlags, file.get(), 0) == MAP_FAILED) {
    // Some refusals leave a hole.
    if (madvise(object.data(), bytes, MADV_NORMAL) != 0) make_ordinary(object.data(), bytes);
    return false;
  }
  madvise(object.data(), bytes, MADV_HUGEPAGE);
  all().bytes[object.data()] = bytes;
  return true;
}

void unmap_files(Words range) {
  const std::scoped_lock lock(all().mutex);
  auto& bytes = all().bytes;
  for (auto each = bytes.lower_bound(range.data());
       each != bytes.end() && each->first < range.data() + range.size(); each = bytes.erase(each))
    make_ordinary(each->first, each->second);
}

// The system stops at the first page of a file.
void wipe_on_fork(Words range) {
  const std::scoped_lock lock(all().mutex);
  uint64_t* from = range.data();
  uint64_t* const end = from + range.size();
  for (auto each = all().bytes.lower_bound(from); each != all().bytes.end() && each->first < end; ++each) {
    madvise(from, (each->first - from) * kWordBytes, MADV_WIPEONFORK);
    from = each->first + each->second / kWordBytes;
  }
  madvise(from, (end - from) * kWordBytes, MADV_WIPEONFORK);
}

}  // namespace lazuli::heap
