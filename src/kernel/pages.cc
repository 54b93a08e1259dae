#include "kernel/pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

#include "kernel/abi.h"

namespace lazuli::kernel {
namespace {

constexpr int kOpen = PROT_READ | PROT_WRITE;
// A sparse call that turns dense has paid for its faults in vain.
constexpr int kDenseCalls = 64;
// A page that is closed again keeps its zeros, so this bounds what an idle arena holds.
constexpr uint64_t kMostSparseBytes = uint64_t{32} << 20;

}  // namespace

bool Pages::protect(uint64_t from, uint64_t to, int access) const {
  return from >= to || mprotect(memory_ + from, to - from, access) == 0;
}

bool Pages::become_dense() {
  dense_calls_left_ = kDenseCalls;
  open_count_ = 0;
  return protect(0, bytes_, kOpen);
}

bool Pages::resize(uint64_t bytes) {
  const uint64_t before = std::exchange(bytes_, bytes);
  if (bytes <= before) {
    const std::span open(open_.data(), open_count_);
    open_count_ -= std::ranges::remove_if(open, [&](uint64_t page) { return page >= bytes; }).size();
    return protect(bytes, before, PROT_NONE);
  }
  if (!is_dense()) {
    if (bytes > kMostSparseBytes) return become_dense();
    // A program that asks for little is about to touch it.
    if (bytes - before > (kMostSparsePages - open_count_) / 2 * kPageBytes) return true;
    for (uint64_t page = before; page < bytes; page += kPageBytes) open_[open_count_++] = page;
  }
  return protect(before, bytes, kOpen);
}

bool Pages::open(uint64_t address) {
  if (is_dense()) return false;
  if (open_count_ == kMostSparsePages) return become_dense();
  const uint64_t page = open_[open_count_++] = address / kPageBytes * kPageBytes;
  // The system limits a process's mappings. This makes two more, and dense pages are just one.
  return protect(page, page + kPageBytes, kOpen) || become_dense();
}

void Pages::use_huge_pages() {
  if (is_dense() && !std::exchange(has_huge_pages_, true)) madvise(memory_, kReachBytes, MADV_HUGEPAGE);
}

void Pages::clear() {
  for (const uint64_t page : std::span(open_.data(), open_count_)) std::memset(memory_ + page, 0, kPageBytes);
  if (!is_dense()) return;
  if (std::exchange(has_huge_pages_, false)) madvise(memory_, kReachBytes, MADV_NOHUGEPAGE);
  if (madvise(memory_, bytes_, MADV_DONTNEED) != 0) std::memset(memory_, 0, bytes_);
  if (dense_calls_left_ > 1 || protect(0, bytes_, PROT_NONE)) --dense_calls_left_;
}

}  // namespace lazuli::kernel
