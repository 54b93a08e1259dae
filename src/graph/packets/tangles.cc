#include "graph/packets/tangles.h"

#include <algorithm>

#include "graph/packets/listing.h"

namespace lazuli::graph {
namespace {

constexpr size_t kTangleDepth = 256;
constexpr size_t kFirstSteps = 64;
constexpr size_t kStepsPerLevel = 32;

bool is_data(Value value) {
  return !value.is_immediate() && value.header().has_marks() && !Listing::has(value);
}

}  // namespace

bool Tangles::starts_at(Value root, PeerId reader) {
  if (!is_data(root)) return false;
  walk_.start(Order::DepthFirst);
  walk_.push(root, 0, root.header().pointer_count());
  for (size_t steps = 0; !walk_.empty() && walk_.frames().size() < kTangleDepth; ++steps) {
    if (steps > kFirstSteps + kStepsPerLevel * walk_.frames().size()) return false;
    const Value value = follow(walk_.top().slot());
    walk_.advance();
    if (!value.is_evaluated()) return false;
    if (!is_data(value)) continue;
    const Entry entry = directory_.find(value);
    if (entry != kNoEntry && directory_.is_reader(entry, reader)) return false;
    walk_.push(value, 0, value.header().pointer_count());
  }
  const auto is_ready = [](const Walk::Frame& frame) { return follow(frame.slot()).is_evaluated(); };
  return !walk_.empty() && std::ranges::all_of(walk_.frames(), is_ready);
}

}  // namespace lazuli::graph
