#include "graph/collection/portions.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <span>
#include <utility>

namespace lazuli::graph {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
// A placeholder, and the hold that goes with it, cost a few hundred bytes.
constexpr size_t kLeastBytes = 1024;
constexpr size_t kBytesPerUnevaluated = 1024;
constexpr size_t kUsualBytes = size_t{1} << 20;
constexpr size_t kLimitParts = 128;
// An array cannot be cut, and its elements may be too small to be portions themselves.
constexpr size_t kLargeArrayElements = 256;
constexpr size_t kMaxBytes = size_t{32} << 20;

using Objects = absl::flat_hash_set<const uint64_t*>;

// Those that must stay: what other nodes hold, and what is read with no test for a placeholder, which is
// the outlets of regions and the items of the mutable arrays among `states`.
Objects fixed_objects(Tables& tables, std::span<const Value> states) {
  Objects found;
  tables.regions.for_each([&](const Region& region) {
    if (const Value outlets = region.card.pointer(Card::kOutlets); !outlets.is_immediate())
      found.insert(outlets.object());
  });
  for (const auto& [peer, entry] : tables.directory.holds()) {
    if (const Value held = tables.directory.value(entry); !held.is_immediate()) found.insert(held.object());
  }
  for (const Value state : states) {
    const Value contents = state.pointer(0);
    if (!contents.is_immediate() && contents.kind() == Kind::Array) found.insert(contents.object());
  }
  return found;
}

// Only fields are led to a placeholder. A stack goes on with the object that it points to, and so would keep
// the whole portion here. An array stays, and its elements can move, if it is in use: a Cell's is mutable,
// and one that a stack's object holds would be fetched back whole.
bool may_be_root(const heap::Sighting& seen, bool is_in_use) {
  return seen.depth > 0 && seen.object.kind() <= (is_in_use ? Kind::Function : Kind::Array) &&
         seen.object.header().pointer_count() > 0 && !Routes::is_link(seen.object.header());
}

// What was first reached through one object, cut short near the usual size, or at a Cell, whose contents no
// packet takes along.
struct Extent {
  heap::Sighting root;
  size_t offset_bytes = 0;  // Of the old objects that were seen before it.
  size_t bytes = 0;
  size_t unevaluated = 0;
  std::optional<size_t> array_depth;  // Until the last element of a large array.

  [[nodiscard]] bool takes(const heap::Sighting& seen, size_t usual_bytes) const {
    if (!seen.is_below(root) || machine::is_state(seen.object)) return false;
    // Bytes can move only with what points to them.
    return seen.object.kind() == Kind::Bytes || bytes <= (array_depth ? kMaxBytes : usual_bytes);
  }
  void add(const heap::Sighting& seen) {
    const Header header = seen.object.header();
    bytes += header.words() * kWordBytes;
    unevaluated += seen.object.is_evaluated() ? 0 : 1;
    if (array_depth && seen.depth <= *array_depth) array_depth.reset();
    if (!array_depth && header.pointer_count() >= kLargeArrayElements) array_depth = seen.depth;
  }
  [[nodiscard]] bool is_worth_moving() const {
    return bytes >= std::max(kLeastBytes, unevaluated * kBytesPerUnevaluated);
  }
};

// Makes a major collection. They come in its order.
std::vector<Extent> find_extents(Tables& tables, size_t usual_bytes) {
  const Objects fixed_before = fixed_objects(tables, {});
  std::vector<Extent> extents;
  std::vector<Value> states;
  std::optional<Extent> open;
  const auto close = [&] {
    if (open && open->is_worth_moving()) extents.push_back(*open);
    open.reset();
  };
  size_t offset_bytes = 0;
  bool follows_user = false;
  tables.heap.survey([&](const heap::Sighting& seen) {
    const Value object = seen.object;
    if (open && !open->takes(seen, usual_bytes)) close();
    const bool is_in_use =
        std::exchange(follows_user, machine::is_state(object) || (seen.depth == 0 && object.is_evaluated()));
    if (machine::is_state(object)) states.push_back(object);
    if (tables.heap.is_young(object)) return;
    if (!open && may_be_root(seen, is_in_use) && !fixed_before.contains(seen.former.object()))
      open = {seen, offset_bytes};
    if (open) open->add(seen);
    offset_bytes += object.header().words() * kWordBytes;
  });
  close();
  // Only now can fields be followed. The tests above just keep a fixed object from hiding what lies below it.
  const Objects fixed = fixed_objects(tables, states);
  std::erase_if(extents, [&](const Extent& extent) { return fixed.contains(extent.root.object.object()); });
  return extents;
}

}  // namespace

std::vector<Portion> choose_portions(Tables& tables, const Collection& collection, size_t wanted_bytes) {
  // A portion that its packet cuts short frees nothing.
  const size_t packet_bytes = tables.options.packet_bytes;
  const size_t usual_bytes = std::min(packet_bytes == 0 ? kUsualBytes : std::max(packet_bytes, kLeastBytes),
                                      tables.heap.limit_bytes() / kLimitParts);
  std::vector<Portion> all;
  for (const Extent& extent : find_extents(tables, usual_bytes)) {
    if (extent.offset_bytes < collection.needed_bytes()) all.push_back({extent.root.object, extent.bytes});
  }

  // What only other nodes need lies last.
  std::vector<Portion> chosen;
  for (size_t bytes = 0; !all.empty() && bytes < wanted_bytes; all.pop_back()) {
    if (all.back().bytes > wanted_bytes) continue;
    bytes += chosen.emplace_back(all.back()).bytes;
  }
  return chosen;
}

}  // namespace lazuli::graph
