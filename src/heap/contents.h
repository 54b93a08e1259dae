// What a heap holds, estimated from the objects that a major collection keeps.
//
// The collector's inner loop has no time to count. So now and then a short burst of slots takes the slow
// path, and the plain objects that it keeps stand for all plain ones. All others always take that path, and
// are counted. Not thread-safe: each collector has a sample of its own.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "code/object.h"

namespace lazuli::heap {

// Bytes, by the bits of sort_of().
using Contents = std::map<uint64_t, size_t>;

// What objects have in common if a user would call them the same: a constructor's shape, the code of a thunk
// or a function, or else the kind.
Header sort_of(Header header);

class ContentsSample {
 public:
  static constexpr size_t kBurstSlots = 32;

  // Before a major collection. `live_bytes` is a guess.
  void begin(size_t live_bytes, size_t slots_per_turn);
  // Asked once in each turn of the collector.
  bool wants_burst() { return turns_per_burst_ != 0 && ++turns_ % turns_per_burst_ == 0; }
  void set_bursting(bool is_bursting) { is_bursting_ = is_bursting; }
  void note(Header header);

  // Of the samples of all collectors. Empty if they have seen too little.
  static Contents estimate(std::span<const ContentsSample* const> samples, size_t live_bytes);

 private:
  size_t turns_per_burst_ = 0;  // 0 if the heap is too small to matter.
  size_t turns_ = 0;
  bool is_bursting_ = false;
  std::vector<Header> plain_;
  std::array<size_t, static_cast<size_t>(Kind::Cell) + 1> other_words_{};  // By kind.
};

}  // namespace lazuli::heap
