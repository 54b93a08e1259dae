#include "graph/codec/regions/directories.h"

#include <bit>
#include <vector>

#include "graph/codec/size_estimate.h"

namespace lazuli::graph {
namespace {

constexpr size_t kLeastColumns = 8;
constexpr size_t kMaxArrayColumns = 4096;
constexpr size_t kMaxListCells = 1024;
constexpr size_t kMaxTreeNodes = 4096;
constexpr size_t kObjectsPerSample = 64;
constexpr size_t kLeastColumnBytes = 128;
constexpr size_t kStepsPerSample = 64;

bool leads_along(Value object, size_t field, Value child) {
  return child.is_evaluated() && !child.is_immediate() && is_spine(object.header(), field, child.header());
}

// Returns how many objects it has, or 0 if it is not that of a directory, or once `visit` returns false.
template <typename Visit>
size_t walk_spine(Value value, const Visit& visit) {
  const size_t most_objects = value.header().raws() == 0 ? kMaxListCells : kMaxTreeNodes;
  size_t objects = 0;
  for (std::vector<Value> spine{value}; !spine.empty();) {
    const Value object = spine.back();
    spine.pop_back();
    const Header header = object.header();
    for (size_t field = 0; field < header.pointer_count(); ++field) {
      const Value child = follow(object.pointer(field));
      if (leads_along(object, field, child)) {
        spine.push_back(child);
      } else if (field + 1 == header.pointer_count() && header.raws() == 0 && child != Value::nullary(0)) {
        return 0;  // The right edge of a tree ends in a leaf.
      }
    }
    ++objects;
    if (objects > most_objects || !visit(object, objects)) return 0;
  }
  return 2 * objects >= kLeastColumns ? objects : 0;
}

}  // namespace

// A list goes on in its last field, and a tree's nodes have a size or a key.
bool is_spine(Header parent, size_t field, Header child) {
  return parent.kind() == Kind::Constructor && child.unmarked() == parent.unmarked() &&
         (parent.raws() > 0 || field + 1 == parent.pointers());
}

bool is_directory(Value value) {
  if (value.kind() == Kind::Array)
    return value.header().low() >= kLeastColumns && value.header().low() <= kMaxArrayColumns;
  SizeEstimate estimate;
  size_t samples = 0;
  size_t bytes = 0;
  const auto sample = [&](Value object, size_t number) {
    if (!std::has_single_bit(number) && number % kObjectsPerSample != 0) return true;
    for (size_t field = 0; field < object.header().pointer_count(); ++field) {
      const Value child = follow(object.pointer(field));
      if (size_t steps = kStepsPerSample; !leads_along(object, field, child))
        bytes += estimate.bytes_behind(child, steps);
    }
    // The elements may differ much in size.
    return ++samples <= 8 * bytes / kLeastColumnBytes + 5;
  };
  return walk_spine(value, sample) > 0 && bytes > samples * kLeastColumnBytes;
}

size_t least_directory_bytes(Value value) {
  const size_t objects = walk_spine(value, [](Value /*object*/, size_t /*number*/) { return true; });
  return objects == 0 ? SIZE_MAX : objects * kLeastColumnBytes;
}

}  // namespace lazuli::graph
