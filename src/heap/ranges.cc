#include "heap/ranges.h"

#include <utility>

namespace lazuli::heap {

Words Ranges::add(Words range) {
  if (range.empty()) return range;
  words_ += range.size();
  uint64_t* end = range.data() + range.size();
  auto next = ends_.lower_bound(end);
  if (next != ends_.end() && next->first == end) {
    end = next->second;
    next = ends_.erase(next);
  }
  if (next != ends_.begin() && std::prev(next)->second == range.data()) {
    std::prev(next)->second = end;
    return {std::prev(next)->first, end};
  }
  ends_.emplace_hint(next, range.data(), end);
  return {range.data(), end};
}

void Ranges::remove(Words range) {
  words_ -= range.size();
  const auto around = std::prev(ends_.upper_bound(range.data()));
  uint64_t* end = std::exchange(around->second, range.data());
  if (around->first == range.data()) ends_.erase(around);
  if (uint64_t* rest = range.data() + range.size(); rest < end) ends_.emplace(rest, end);
}

Words Ranges::take(size_t words) {
  for (const auto [begin, end] : ends_) {
    if (begin + words > end) continue;
    remove({begin, words});
    return {begin, words};
  }
  return {};
}

}  // namespace lazuli::heap
