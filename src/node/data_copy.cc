#include "node/data_copy.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "base/error.h"
#include "heap/region.h"

namespace lazuli::node {
namespace {

using heap::kHugePageBytes;

constexpr size_t kHeaderBytes = heap::kWordBytes;
constexpr size_t kPageBytes = 4096;
constexpr int kCollapse = 25;  // MADV_COLLAPSE, from Linux 6.1.

[[noreturn]] void refuse() { throw Error("cannot hold stored data in memory: {}", system_reason()); }

}  // namespace

DataCopy::DataCopy(uint64_t size_bytes)
    : file_(memfd_create("lazuli-data", MFD_CLOEXEC | MFD_ALLOW_SEALING)),
      is_touched_((kHeaderBytes + size_bytes) / kHugePageBytes) {
  const uint64_t bytes = heap::round_up(kHeaderBytes + size_bytes, kPageBytes);
  rlimit limit{};  // It counts for a file in memory too.
  getrlimit(RLIMIT_FSIZE, &limit);
  if (bytes > limit.rlim_cur) throw Error("cannot hold stored data in memory: {}", system_reason(EFBIG));
  if (!file_.valid() || ftruncate(file_.get(), static_cast<off_t>(bytes)) != 0) refuse();
}

// A search that reads at random is a third quicker with huge pages, and they are freed in no time. Most
// systems give them to a file in memory only in this way.
void DataCopy::try_huge_page(size_t number) {
  if (number >= is_touched_.size() || is_touched_[number]) return;
  is_touched_[number] = true;
  const auto offset = static_cast<off_t>(number * kHugePageBytes);
  if (pwrite(file_.get(), "", 1, offset) != 1) return;
  void* const room = mmap(nullptr, 2 * kHugePageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) return;
  const auto address = reinterpret_cast<uintptr_t>(room);
  char* const page = static_cast<char*>(room) + (heap::round_up(address, kHugePageBytes) - address);
  if (mmap(page, kHugePageBytes, PROT_READ, MAP_PRIVATE | MAP_FIXED, file_.get(), offset) != MAP_FAILED)
    madvise(page, kHugePageBytes, kCollapse);
  munmap(room, 2 * kHugePageBytes);
}

void DataCopy::write(uint64_t offset, std::string_view bytes) {
  offset += kHeaderBytes;
  for (size_t page = offset / kHugePageBytes; page * kHugePageBytes < offset + bytes.size(); ++page)
    try_huge_page(page);
  while (!bytes.empty()) {
    const ssize_t count = pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) refuse();
    bytes.remove_prefix(count);
    offset += count;
  }
}

void DataCopy::seal() {
  if (fcntl(file_.get(), F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0)
    refuse();
}

std::optional<std::string> DataCopy::read(uint64_t offset, size_t count) const {
  std::string bytes(count, '\0');
  const ssize_t got = pread(file_.get(), bytes.data(), count, static_cast<off_t>(kHeaderBytes + offset));
  return got == static_cast<ssize_t>(count) ? std::optional(std::move(bytes)) : std::nullopt;
}

}  // namespace lazuli::node
