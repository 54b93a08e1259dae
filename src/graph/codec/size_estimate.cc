#include "graph/codec/size_estimate.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "graph/codec/packet.h"

namespace lazuli::graph {
namespace {

// A shape, and a number or two.
constexpr size_t kObjectBytes = 6;
constexpr size_t kMostBytes = size_t{1} << 31;
constexpr size_t kCountedSiblings = 16;

bool leads_on(Value value) { return value.is_evaluated() && !value.is_immediate(); }

}  // namespace

size_t SizeEstimate::bytes_behind(Value value, size_t& steps) {
  size_t bytes = 0;
  const auto enter = [&](Value object) {
    bytes += kObjectBytes + least_bytes(object) + object.header().pointer_count();
    frames_.push_back({object, 0, bytes});
  };
  frames_.clear();
  if (leads_on(value)) enter(value);
  while (!frames_.empty() && steps > 0) {
    Frame& frame = frames_.back();
    if (frame.next == frame.object.header().pointer_count()) {
      frames_.pop_back();
      continue;
    }
    const Value child = follow(frame.object.pointer(frame.next++));
    if (leads_on(child) || frame.next > kCountedSiblings) --steps;
    if (!leads_on(child)) continue;
    ++frame.entered;
    enter(child);
  }
  for (const Frame& frame : std::views::reverse(frames_)) {
    const std::span<const Value> rest = frame.object.pointers().subspan(frame.next);
    const size_t siblings = rest.size() > kCountedSiblings
                                ? rest.size()
                                : std::ranges::count_if(rest, leads_on, [](Value v) { return follow(v); });
    bytes = std::min(bytes + (bytes - frame.bytes_before) / std::max<size_t>(frame.entered, 1) * siblings,
                     kMostBytes);
  }
  return bytes;
}

bool SizeEstimate::is_list_of_parts(Value value) {
  constexpr size_t kMostCells = 1024;
  constexpr size_t kLeastPartBytes = 256;
  constexpr size_t kStepsPerPart = 128;
  const auto has_pointers = [](Value object, size_t count) {
    return object.is_evaluated() && !object.is_immediate() && object.kind() == Kind::Constructor &&
           object.header().pointers() == count && object.header().raws() == 0;
  };
  value = follow(value);
  if (has_pointers(value, 1)) value = follow(value.pointer(0));
  size_t cells = 0;
  size_t samples = 0;
  size_t large = 0;
  for (; has_pointers(value, 2); value = follow(value.pointer(1))) {
    if (++cells > kMostCells) return false;
    if (!std::has_single_bit(cells)) continue;
    size_t steps = kStepsPerPart;
    if (bytes_behind(follow(value.pointer(0)), steps) >= kLeastPartBytes) ++large;
    ++samples;
  }
  // The right edge of a tree ends in a leaf.
  return 2 * large > samples && (value.is_immediate() || !value.is_evaluated());
}

}  // namespace lazuli::graph
