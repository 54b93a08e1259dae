// Which pages of an arena's memory may be touched, and which may be dirty. For one thread at a time.
//
// To give pages back after a call and take them again costs a tiny call most of its time, and stops the
// process's other threads. To write zeros is quick, but only if few pages need it, and a program's stack
// alone may have megabytes. So at first pages are opened as they are touched, and all others are known to be
// clean.
//
//   sparse: a few pages are open, and stay so   --more are touched-->   dense: all are open, up to the size
//      ^--------------------------------------------- after some calls ------'
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace lazuli::kernel {

class Pages {
 public:
  // They are all closed.
  explicit Pages(char* memory) : memory_(memory) {}

  // These two return false if the system refuses. It may shrink only while all is zero.
  [[nodiscard]] bool resize(uint64_t bytes);
  // For a fault below the size. Safe in a signal handler.
  [[nodiscard]] bool open(uint64_t address);
  // Until clear(). It pays only in a long call, since each such page takes about 0.1 ms to make.
  void use_huge_pages();
  // Makes the memory zero again, and gives all but a little back to the system.
  void clear();

 private:
  static constexpr size_t kMostSparsePages = 16;

  [[nodiscard]] bool is_dense() const { return dense_calls_left_ > 0; }
  [[nodiscard]] bool protect(uint64_t from, uint64_t to, int access) const;
  bool become_dense();

  char* memory_;
  uint64_t bytes_ = 0;
  std::array<uint64_t, kMostSparsePages> open_{};  // Their addresses.
  size_t open_count_ = 0;
  int dense_calls_left_ = 0;
  bool has_huge_pages_ = false;
};

}  // namespace lazuli::kernel
