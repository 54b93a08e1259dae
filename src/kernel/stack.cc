#include "kernel/stack.h"

#include <sys/mman.h>

#include <cstdint>

#include "heap/region.h"
#include "kernel/abi.h"

namespace lazuli::kernel {
namespace {

constexpr size_t kStepBytes = size_t{64} << 10;
constexpr size_t kGuardBytes = size_t{2} << 20;

}  // namespace

size_t Stack::bytes_down_to(const void* address) const {
  return heap::round_up(reinterpret_cast<uintptr_t>(top_) - reinterpret_cast<uintptr_t>(address), kStepBytes);
}

bool Stack::can_open(const void* address) const {
  const size_t bytes = bytes_down_to(address);
  return bytes > open_bytes_ && bytes <= kStackBytes - kGuardBytes;
}

bool Stack::open(const void* address) {
  const size_t bytes = bytes_down_to(address);
  if (bytes <= open_bytes_) return true;
  if (mprotect(top_ - bytes, bytes - open_bytes_, PROT_READ | PROT_WRITE) != 0) return false;
  open_bytes_ = bytes;
  return true;
}

bool Stack::close_below(const void* address) {
  const size_t kept = bytes_down_to(address) + kStepBytes;
  if (open_bytes_ <= kept) return false;
  char* const lowest = top_ - open_bytes_;
  if (madvise(lowest, open_bytes_ - kept, MADV_DONTNEED) == 0 &&
      mprotect(lowest, open_bytes_ - kept, PROT_NONE) == 0)
    open_bytes_ = kept;
  return true;
}

}  // namespace lazuli::kernel
