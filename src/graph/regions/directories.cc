#include "graph/regions/directories.h"

#include <bit>
#include <vector>

#include "graph/packets/size_estimate.h"

namespace lazuli::graph {
namespace {

constexpr size_t kLeastColumns = 8;
constexpr size_t kMaxArrayColumns = 4096;
constexpr size_t kMaxListCells = 1024;
constexpr size_t kMaxTreeNodes = 4096;
constexpr size_t kObjectsPerSample = 64;
constexpr size_t kLeastColumnBytes = 128;
constexpr size_t kStepsPerSample = 64;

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
  size_t objects = 0;
  size_t samples = 0;
  size_t bytes = 0;
  const size_t most_objects = value.header().raws() == 0 ? kMaxListCells : kMaxTreeNodes;
  for (std::vector<Value> spine{value}; !spine.empty();) {
    const Value object = spine.back();
    spine.pop_back();
    const bool is_sample = std::has_single_bit(++objects) || objects % kObjectsPerSample == 0;
    for (size_t field = 0; field < object.header().pointer_count(); ++field) {
      const Value child = follow(object.pointer(field));
      // The right edge of a tree ends in a leaf.
      if (field + 1 == object.header().pointer_count() && object.header().raws() == 0 &&
          child != Value::nullary(0) &&
          (child.is_immediate() || !is_spine(object.header(), field, child.header())))
        return false;
      if (!child.is_evaluated() || child.is_immediate()) continue;
      size_t steps = kStepsPerSample;
      if (is_spine(object.header(), field, child.header())) {
        spine.push_back(child);
      } else if (is_sample) {
        bytes += estimate.bytes_behind(child, steps);
      }
    }
    samples += is_sample ? 1 : 0;
    // The elements may differ much in size.
    if (objects > most_objects || samples > 8 * bytes / kLeastColumnBytes + 5) return false;
  }
  return 2 * objects >= kLeastColumns && bytes > samples * kLeastColumnBytes;
}

}  // namespace lazuli::graph
