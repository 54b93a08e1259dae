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

// The kind, with the code of a thunk or a function.
Header sort_of(Header header) {
  const Kind kind = header.kind();
  if (kind == Kind::Thunk || kind == Kind::Function) return Header::make(kind, header.low());
  return Header::make(
      kind == Kind::Array || kind == Kind::Bytes || kind == Kind::Selector ? kind : Kind::Constructor, 0);
}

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
    default:
      return "evaluated data";
  }
}

}  // namespace

std::string summarise_heap(Machine& machine, uint32_t running) {
  heap::Heap& heap = machine.heap();
  const heap::Heap::Exclusive stop(heap);
  absl::flat_hash_map<uint64_t, size_t> bytes_by_sort;
  heap.survey([&](Value object) {
    const Header header = object.header();
    bytes_by_sort[sort_of(header).bits] += header.words() * sizeof(uint64_t);
  });
  std::vector<std::pair<size_t, std::string>> parts{{machine.stack_bytes(), "calls that have not returned"},
                                                    {machine.kernel_bytes(), "the memories of kernels"}};
  for (const auto& [sort, bytes] : bytes_by_sort) parts.emplace_back(bytes, describe({sort}));
  std::ranges::sort(parts, std::greater());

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
