// Which parts of a range of numbers are free. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <map>
#include <optional>

namespace lazuli::code {

class FreeRanges {
 public:
  struct Range {
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  explicit FreeRanges(Range all) { give(all); }

  // The whole of the first range that is long enough. Give back what is not needed.
  std::optional<Range> take(size_t least_length) {
    const auto found = std::ranges::find_if(
        ends_, [&](const auto& free) { return free.second - free.first >= least_length; });
    if (found == ends_.end()) return std::nullopt;
    const Range range{found->first, found->second};
    ends_.erase(found);
    return range;
  }

  void give(Range range) {
    if (range.begin >= range.end) return;
    if (const auto next = ends_.extract(range.end)) range.end = next.mapped();
    const auto after = ends_.lower_bound(range.begin);
    const bool joins = after != ends_.begin() && std::prev(after)->second == range.begin;
    ends_[joins ? std::prev(after)->first : range.begin] = range.end;
  }

 private:
  std::map<uint32_t, uint32_t> ends_;  // By beginning. No two touch.
};

}  // namespace lazuli::code
