#include "graph/collection/remains.h"

#include <utility>

namespace lazuli::graph {
namespace {

constexpr uint64_t kGraceBytes = uint64_t{64} << 20;
constexpr size_t kLimitParts = 32;
constexpr size_t kMostKept = 1024;

}  // namespace

void Remains::trace(heap::Collector& collector) {
  const uint64_t allocated_bytes = tables_.heap.statistics().allocated_bytes;
  const size_t most_bytes = collector.kept_bytes() + tables_.heap.limit_bytes() / kLimitParts;
  const absl::flat_hash_map<Address, uint64_t> before = std::exchange(ends_, {});
  bool has_room = true;
  thunks_.for_each([&](const ThunkCopies::Copy& copy) {
    Value value = copy.value;
    if (!has_room || collector.survives(value)) return;
    value = follow(value);
    if (!value.is_evaluated() || value.is_immediate()) return;
    const auto known = before.find(copy.address);
    const uint64_t end = known == before.end() ? allocated_bytes + kGraceBytes : known->second;
    if (allocated_bytes >= end) return;
    collector.trace(value);
    const bool fits = collector.kept_bytes() <= most_bytes;
    ends_[copy.address] = fits ? end : 0;
    has_room = fits && ends_.size() < kMostKept;
  });
}

void Remains::spare(absl::flat_hash_set<uint64_t>& objects) const {
  constexpr size_t kBytesPerElement = 64;
  size_t bytes = 0;
  thunks_.for_each([&](const ThunkCopies::Copy& copy) {
    if (copy.value.is_immediate() || copy.value.kind() != Kind::Array) return;
    bytes += copy.value.header().pointer_count() * kBytesPerElement;
    if (bytes <= tables_.heap.limit_bytes() / kLimitParts) objects.insert(copy.value.bits);
  });
}

}  // namespace lazuli::graph
