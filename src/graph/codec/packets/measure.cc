#include "graph/codec/packets/measure.h"

#include <algorithm>
#include <utility>

#include "graph/codec/regions/reference.h"
#include "machine/stored_data.h"

namespace lazuli::graph {

namespace {

constexpr size_t kMentionBytes = 16;
constexpr size_t kObjectsPerHead = 256;

}  // namespace

bool Measure::fits(std::span<const Value> roots, PeerId reader, Scope scope, size_t limit_bytes,
                   size_t most_objects) {
  size_t bytes = 0;
  size_t objects = 0;
  bool has_whole_region = false;
  const auto count = [&](Value object) {
    bytes += least_bytes(object) + object.header().pointer_count();
    ++objects;
    walk_.push(object, 0, object.header().pointer_count());
  };
  const auto is_left_out = [&](Value object) {
    if (is_leaf(object)) return false;
    if (is_far(object.header()) || tables_.machine.stored_data().recipe_of(object)) return true;
    if (object.is_evaluated() && Origins::may_have(object.header())) {
      const Origin origin = origins_.find(object);
      bytes += origin ? kMentionBytes : 0;
      has_whole_region = has_whole_region || (origin && origin.piece == piece::kRoot);
      if (origin && !origin.region->is_declined) return true;
    }
    const Entry entry = directory_.find(object);
    const bool is_for_loan = !roots.front().is_evaluated();
    return entry != kNoEntry &&
           (directory_.is_reader(entry, reader) || (is_for_loan && directory_.is_widespread(entry)) ||
            directory_.address(entry).origin == reader ||
            ((scope == Scope::Private || !object.is_evaluated()) && directory_.has(entry, Flag::Shared)));
  };
  walk_.start(Order::DepthFirst);
  for (const Value root : roots) {
    if (const Value value = follow(root); !value.is_immediate() && value.kind() <= Kind::Selector)
      count(value);
  }
  while (!walk_.empty() && bytes <= limit_bytes && objects <= most_objects) {
    const Value value = follow_selectors(walk_.top().slot());
    const bool is_variable = !walk_.top().object.is_evaluated();
    walk_.advance();
    has_whole_region =
        has_whole_region || (Reference::is(value) && Reference::of(value).piece == piece::kRoot);
    if (std::exchange(has_whole_region, false)) objects -= std::min(objects, kObjectsPerHead);
    const bool is_sent =
        value.is_evaluated() ? !value.is_immediate() : is_variable && value.header().is_thunk();
    if (is_sent && !is_left_out(value)) count(value);
  }
  return bytes <= limit_bytes && objects <= most_objects;
}

}  // namespace lazuli::graph
