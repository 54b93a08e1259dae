#include "machine/heap_summary.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "code/code_place.h"

namespace lazuli::machine {
namespace {

constexpr size_t kMostParts = 4;
constexpr size_t kLeastPercent = 5;

std::string describe(Header sort) {
  switch (sort.kind()) {
    case Kind::Thunk:
      return "unevaluated expressions from " + code::place_marker(sort.low());
    case Kind::Function:
      return "closures from " + code::place_marker(sort.low());
    case Kind::Selector:
      return "unevaluated parts of lazy patterns";
    case Kind::Array:
      return "boxed arrays";
    case Kind::Bytes:
      return "unboxed arrays, bytes and large numbers";
    case Kind::Constructor:
      return code::shape_marker(sort);
    case Kind::Remote:
      return "references to data on other nodes or on disk";
    default:
      return "the runtime's own objects";
  }
}

using Parts = std::vector<std::pair<size_t, std::string>>;

// With `parts`, the largest first.
Parts describe(const heap::Contents& contents, Parts parts) {
  std::map<std::string, size_t> sums;
  for (const auto& [sort, bytes] : contents) sums[describe(Header{sort})] += bytes;
  for (const auto& [text, bytes] : sums) parts.emplace_back(bytes, text);
  std::ranges::sort(parts, std::greater());
  return parts;
}

}  // namespace

std::map<std::string, size_t> profile_heap(const heap::Heap& heap) {
  constexpr size_t kMostProfiledParts = 24;
  std::map<std::string, size_t> profile;
  for (const auto& [bytes, text] : describe(heap.peak_contents(), {}))
    profile[profile.size() < kMostProfiledParts ? text : "other data"] += bytes;
  return profile;
}

std::string summarise_heap(Machine& machine, uint32_t running) {
  heap::Heap& heap = machine.heap();
  const heap::Heap::Exclusive stop(heap);
  absl::flat_hash_map<uint64_t, size_t> bytes_by_sort;
  heap.survey([&](Value object) {
    const Header header = object.header();
    bytes_by_sort[heap::sort_of(header).bits] += header.words() * sizeof(uint64_t);
  });
  const Parts parts = describe({bytes_by_sort.begin(), bytes_by_sort.end()},
                               {{machine.stack_bytes(), "calls that have not returned"},
                                {machine.kernel_bytes(), "the memories of kernels"}});

  const size_t total_bytes =
      heap.statistics().live_bytes + machine.stack_bytes() + machine.kernel_bytes() + 1;
  std::string text;
  for (size_t i = 0; i < std::min(parts.size(), kMostParts); ++i) {
    const size_t percent = (parts[i].first * 100 + total_bytes / 2) / total_bytes;
    if (percent >= kLeastPercent) text += fmt::format("\n  {:3}%  {}", percent, parts[i].second);
  }
  return running == 0 ? text : text + "\n  It was running " + code::place_marker(running);
}

}  // namespace lazuli::machine
