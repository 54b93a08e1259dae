// Where the records of placeholders lie. Several threads may read them at once, and nothing else is
// thread-safe.
//
// Note [Folding]
// A long array can come with a placeholder for each element. Records cannot be spilled, and each is several
// times what the element costs its home once that has spilled it. But neighbours differ in only three fields.
// So a full node *folds* each page of records into those fields and a few patterns. The next look at one
// unfolds its page, as it was.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <vector>

#include "graph/names/placeholder.h"

namespace lazuli::graph {

class FoldingRecords {
 public:
  void emplace_back() {
    if (size_++ % kPageRecords == 0) pages_.emplace_back();
  }
  // The record stays where it is until fold().
  Placeholder& operator[](size_t index) {
    Page& page = pages_[index / kPageRecords];
    if (page.is_folded.load(std::memory_order_acquire)) [[unlikely]]
      unfold(page);
    return page.records[index % kPageRecords];
  }
  // That field of a record, which stays folded.
  Value& remote(size_t index) {
    Page& page = pages_[index / kPageRecords];
    index %= kPageRecords;
    return page.is_folded ? page.differences[index].remote : page.records[index].remote;
  }

  void fold();
  // How much less they take than the records in use would, unfolded.
  [[nodiscard]] size_t saved_bytes() const { return saved_bytes_; }

 private:
  static constexpr size_t kPageRecords = 128;

  struct Difference {
    Value remote;
    uint32_t index = 0;
    int16_t slot_step = 0;  // From its pattern's address.
    uint16_t pattern = 0;
  };
  struct Page {
    std::atomic<bool> is_folded = false;
    std::vector<Placeholder> records = std::vector<Placeholder>(kPageRecords);  // Or their patterns.
    std::vector<Difference> differences;
    size_t saved_bytes = 0;
  };

  static Placeholder apply(const Difference& difference, Placeholder pattern);
  void fold(Page& page);
  void unfold(Page& page);

  std::deque<Page> pages_;
  size_t size_ = 0;
  std::atomic<size_t> saved_bytes_ = 0;
  std::mutex unfolding_;
};

}  // namespace lazuli::graph
