// Brings the next elements of an array into the processor's cache, before a seal comes to them. Those of an
// outbox grew side by side, so their objects lie scattered, and a depth-first walk would wait for each. Going
// breadth-first, it waits for many at once. It keeps no value between calls. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "code/object.h"
#include "graph/names/marks.h"

namespace lazuli::graph {

// Other evaluators may replace a field by what it leads to.
[[gnu::always_inline]] inline Value load_field(Value object, size_t index) {
  return {__atomic_load_n(&object.pointer(index).bits, __ATOMIC_ACQUIRE)};
}

class Scout {
 public:
  void come_to(Value array, size_t index) {
    if (index < next_) return;
    queue_.resize(kMostObjects + kMaxFields);
    Value* const first = queue_.data();
    Value* last = first;
    const auto add = [&](Value value) {
      __builtin_prefetch(__builtin_unpredictable(value.is_immediate()) ? array.object() : value.object());
      *last = value;
      last += value.is_immediate() ? 0 : 1;
    };
    next_ = std::min<size_t>(index + elements_, array.header().low());
    for (; index < next_; ++index) add(load_field(array, index));
    for (const Value* at = first; at < last && last < first + kMostObjects; ++at) {
      if (!at->is_evaluated()) continue;
      const Header header = at->header();
      if (header.kind() != Kind::Constructor || has_mark(header, Mark::Piece)) continue;
      for (size_t field = 0; field < header.pointers(); ++field) add(load_field(*at, field));
    }
    elements_ = std::clamp<size_t>(elements_ * kMostObjects / 3 / (1 + (last - first)), 1, kMostElements);
  }

 private:
  static constexpr size_t kMostObjects = 4096;
  static constexpr size_t kMostElements = 64;

  std::vector<Value> queue_;
  size_t next_ = 0;
  size_t elements_ = 1;  // That it takes at a time.
};

}  // namespace lazuli::graph
