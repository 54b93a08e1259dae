#include "graph/collection/portions.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <span>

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

// The last object that was first reached through this one, or else itself.
const uint64_t* farthest_field(Value object, const uint64_t* space_end) {
  const uint64_t* farthest = object.object();
  for (const Value field : object.pointers()) {
    if (!field.is_immediate() && field.object() < space_end)
      farthest = std::max<const uint64_t*>(farthest, field.object());
  }
  return farthest;
}

struct Extent {
  uint64_t* end = nullptr;
  const uint64_t* reach = end;
  size_t unevaluated = 0;
};

// What was first reached through `start`, cut short near `usual_bytes`, or at a Cell, whose contents no
// packet takes along.
Extent measure(uint64_t* start, const uint64_t* space_end, size_t usual_bytes) {
  Extent extent{start};
  const uint64_t* cut = start + usual_bytes / kWordBytes;
  while (extent.end <= std::min(extent.reach, cut)) {
    const Value object = Value::of(extent.end);
    if (machine::is_state(object)) break;
    const uint64_t* farthest = farthest_field(object, space_end);
    extent.reach = std::max(extent.reach, farthest);
    if (object.header().pointer_count() >= kLargeArrayElements)
      cut = std::clamp<const uint64_t*>(farthest, cut, start + kMaxBytes / kWordBytes);
    extent.unevaluated += object.is_evaluated() ? 0 : 1;
    extent.end += object.header().words();
  }
  return extent;
}

// Those that must stay: what other nodes hold, and what is read with no test for a placeholder, which is
// routes and the items of mutable arrays.
absl::flat_hash_set<uint64_t> fixed_objects(Tables& tables, std::span<uint64_t> heap) {
  std::vector<Value> pending = tables.copies.routes();
  for (const Id id : tables.placeholders.ids()) pending.push_back(tables.placeholders.find(id)->route());
  absl::flat_hash_set<uint64_t> found;
  while (!pending.empty()) {
    const Value link = pending.back();
    pending.pop_back();
    if (link.is_immediate() || !found.insert(link.bits).second) continue;
    pending.insert(pending.end(), link.pointers().begin(), link.pointers().end());
  }
  for (const auto& [peer, entry] : tables.directory.holds()) found.insert(tables.directory.value(entry).bits);
  for (size_t at = 0; at < heap.size(); at += Header{heap[at]}.words()) {
    const Value object = Value::of(&heap[at]);
    if (!machine::is_state(object)) continue;
    const Value contents = object.pointer(0);
    if (!contents.is_immediate() && contents.kind() == Kind::Array) found.insert(contents.bits);
  }
  return found;
}

// An array that no object points to may be under construction.
bool may_be_root(Value object, bool is_pointed_to) {
  return object.kind() <= (is_pointed_to ? Kind::Array : Kind::Function) &&
         object.header().pointer_count() > 0;
}

}  // namespace

std::vector<Portion> choose_portions(Tables& tables, const Collection& collection, size_t wanted_bytes) {
  const std::span<uint64_t> whole = tables.heap.compact();
  const absl::flat_hash_set<uint64_t> fixed = fixed_objects(tables, whole);
  // A portion that its packet cuts short frees nothing.
  const size_t packet_bytes = tables.options.packet_bytes;
  const size_t usual_bytes = std::min(packet_bytes == 0 ? kUsualBytes : std::max(packet_bytes, kLeastBytes),
                                      tables.heap.limit_bytes() / kLimitParts);
  const std::span<uint64_t> space = whole.first(collection.needed_bytes() / kWordBytes);
  std::vector<Portion> all;
  const uint64_t* reach = nullptr;
  for (uint64_t *next = space.data(), *end = space.data() + space.size(); next < end;) {
    const Value object = Value::of(next);
    if (!may_be_root(object, next <= reach) || fixed.contains(object.bits)) {
      if (const uint64_t* field = farthest_field(object, end); field > next) reach = std::max(reach, field);
      next += object.header().words();
      continue;
    }
    const Extent extent = measure(next, end, usual_bytes);
    const size_t bytes = (extent.end - next) * kWordBytes;
    if (bytes >= std::max(kLeastBytes, extent.unevaluated * kBytesPerUnevaluated))
      all.push_back({object, bytes});
    next = extent.end;
    reach = std::max(reach, extent.reach);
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
