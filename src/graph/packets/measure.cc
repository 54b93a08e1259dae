#include "graph/packets/measure.h"

namespace lazuli::graph {

namespace {

constexpr size_t kMentionBytes = 16;

}  // namespace

size_t Measure::count_plain(size_t bytes, size_t limit_bytes) {
  constexpr size_t kStretchObjects = 256;
  Walk::Stretch walk(walk_, kStretchObjects);
  for (size_t objects = 0; !walk.is_over() && objects < kStretchObjects && bytes <= limit_bytes;) {
    const Value value = follow(walk.top().slot());
    if (value.is_immediate()) {
      walk.advance();
      continue;
    }
    const Header header = value.header();
    if (!value.is_evaluated() || header.kind() != Kind::Constructor || is_far(header) ||
        has_mark(header, Mark::Piece) || has_mark(header, Mark::Named) || !can_mark(value))
      break;
    bytes += least_bytes(value) + header.pointers();
    ++objects;
    walk.descend({value, 0, header.pointers()});
  }
  return bytes;
}

bool Measure::fits(std::span<const Value> roots, PeerId reader, Scope scope, size_t limit_bytes) {
  size_t bytes = 0;
  const auto count = [&](Value object) {
    bytes += least_bytes(object) + object.header().pointer_count();
    walk_.push(object, 0, object.header().pointer_count());
  };
  const auto is_left_out = [&](Value object) {
    if (is_leaf(object)) return false;
    if (is_far(object.header())) return true;
    if (object.is_evaluated() && Origins::may_have(object.header())) {
      const Origin origin = tables_.regions.origins().find(object);
      bytes += origin ? kMentionBytes : 0;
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
  while (!walk_.empty() && bytes <= limit_bytes) {
    bytes = count_plain(bytes, limit_bytes);
    if (walk_.empty()) break;
    const Value value = follow_selectors(walk_.top().slot());
    const bool is_variable = !walk_.top().object.is_evaluated();
    walk_.advance();
    const bool is_sent =
        value.is_evaluated() ? !value.is_immediate() : is_variable && value.header().is_thunk();
    if (is_sent && !is_left_out(value)) count(value);
  }
  return bytes <= limit_bytes;
}

}  // namespace lazuli::graph
