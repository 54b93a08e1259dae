// A heap's old objects, in chunks. Each evaluator fills a chunk of its own, and a large object has a run of
// them. A major collection copies what lives in sparse chunks, and marks what lives in dense ones and in
// runs.
//
// The calls that allocate are thread-safe. The rest are made with the evaluators stopped.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <utility>
#include <vector>

#include "heap/arena.h"
#include "heap/ranges.h"
#include "heap/stock.h"

namespace lazuli::heap {

// The collector reads and writes this many words of any object, so every space has room beyond its last one.
inline constexpr size_t kSmallWords = 4;

class OldSpace {
 public:
  static constexpr size_t kLargeWords = kChunkWords / 2;
  // A large object starts at a multiple of this, and may share its first and last chunks with others.
  static constexpr size_t kRunStepWords = 512;

  // Where one evaluator puts old objects.
  struct Buffer {
    uint64_t* top = nullptr;
    uint64_t* end = nullptr;
    Words spare;  // The rest of a new huge page, since threads that touched it together would each clear it.
  };

  OldSpace(size_t evaluators, size_t threads, size_t most_bytes);
  OldSpace(const OldSpace&) = delete;
  OldSpace& operator=(const OldSpace&) = delete;
  ~OldSpace();

  uint64_t* allocate(Buffer& buffer, size_t words) {
    if (static_cast<size_t>(buffer.end - buffer.top) < words) return allocate_elsewhere(buffer, words);
    return std::exchange(buffer.top, buffer.top + words);
  }
  // Gives it a new chunk.
  void refill(Buffer& buffer);
  // A whole chunk, whose objects the next major collection leaves in place.
  uint64_t* allocate_dense_chunk();

  Stock& stock() { return stock_; }
  // While memory is tight, no page is stocked and no buffer gets a spare. Both only during a collection.
  void set_tight(bool is_tight);
  void take_back_spare(Buffer& buffer);

  // Of objects, live or not. The callers of allocate() count theirs.
  [[nodiscard]] size_t bytes() const { return bytes_.load(std::memory_order_relaxed); }
  void count(size_t bytes) { bytes_.fetch_add(bytes, std::memory_order_relaxed); }
  // Throws OutOfMemory if so many more cannot be held.
  void check_room(size_t bytes) const;
  [[nodiscard]] const Arena::Tables& tables() const { return tables_; }

  // The steps of a major collection, in order. Every buffer must be emptied before the first.

  enum class InPlace : uint8_t {
    Large,
    Dense,  // Also the chunks that the last major collection found or made dense.
    Fresh,  // Also those that have been filled since.
  };
  void condemn(InPlace in_place);
  [[nodiscard]] size_t condemned_chunks() const { return condemned_.size(); }
  // Counts and clears the marks of one share of the chunks. Thread-safe.
  void measure(size_t part, size_t parts);
  // Frees what is dead. Returns the bytes of the holes in what has stayed.
  size_t sweep(size_t live_bytes);
  // Gives free pages back to the system, but for so many.
  void trim(size_t kept_bytes);

 private:
  enum class State : uint8_t { Fresh, Dense, Sparse, Large };

  struct Run {
    Words words;
    State state;
    size_t marked_words = 0;
  };

  uint64_t* allocate_elsewhere(Buffer& buffer, size_t words);
  Words take(size_t words, Words* spare);
  void release(Words words);

  Arena& arena_ = Arena::instance();
  const Arena::Tables tables_ = arena_.tables();
  const size_t small_pages_words_;
  const size_t most_bytes_;
  const bool has_room_for_spares_;
  bool is_tight_ = false;
  std::mutex mutex_;
  Ranges owned_;
  Ranges free_;
  Ranges scraps_;  // The free parts of chunks that have large objects.
  std::vector<Run> runs_;
  std::vector<Run> condemned_;
  std::atomic<size_t> bytes_ = 0;
  Stock stock_;
};

}  // namespace lazuli::heap
