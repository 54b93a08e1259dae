// The new huge pages that an old space will use next.
//
// The first touch of a page takes longer than filling it, and on a virtual machine twenty times as long. If a
// thread meets that while it copies, all the others wait for it. So threads that nobody waits for touch the
// pages ahead. Only a few do at a time, since the system serves many no faster.
//
// A touch changes nothing and takes no lock, so it needs no Access, and may even come after the page's use.
// The other calls are made under the old space's lock.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "heap/arena.h"
#include "heap/signal.h"

namespace lazuli::heap {

class alignas(kCacheLineBytes) Stock {
 public:
  struct Page {
    Words words;
    bool is_touched = false;
  };

  // With one thread, or under a small limit, it stays empty.
  Stock(size_t threads, size_t limit_bytes);
  Stock(const Stock&) = delete;
  Stock& operator=(const Stock&) = delete;
  ~Stock() { give_back(); }

  // Afterwards up to so many words are in stock. Throws OutOfMemory.
  Page take(size_t ahead_words);
  void give_back();

  [[nodiscard]] bool wants_touch() const { return touched_ < added_ && touching_ < most_touching_; }
  // Whether less than half has been touched.
  [[nodiscard]] bool is_low() const { return 2 * touched_ < taken_ + added_; }
  // Fails unless wants_touch().
  bool touch();

 private:
  static constexpr size_t kMostPages = 128;

  Page pop();

  const size_t most_pages_;
  const size_t most_touching_;
  // Positions in the ring, in ascending order.
  std::atomic<size_t> taken_ = 0;
  std::atomic<size_t> touched_ = 0;
  std::atomic<size_t> added_ = 0;
  std::atomic<size_t> touching_ = 0;
  std::array<std::atomic<uint64_t*>, kMostPages> ring_{};
};

}  // namespace lazuli::heap
