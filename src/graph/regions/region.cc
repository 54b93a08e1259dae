#include "graph/regions/region.h"

#include <utility>

#include "base/error.h"

namespace lazuli::graph {

void Region::publish(Manifest manifest, std::vector<Extent> extents) {
  manifest_ = std::move(manifest);
  slots_ = std::vector<Slot>(manifest_.pieces);
  count(slots_.size() * sizeof(Slot) + manifest_.columns.size() * sizeof(PieceRange));
  uint32_t next = 0;
  for (Extent& extent : extents) next = take(next, std::move(extent));
  state_.store(State::Known, std::memory_order_release);
}

PieceRange Region::add(uint32_t first, std::string_view pieces) {
  Extent extent(pieces.size());
  extent.append(pieces.data(), pieces.size());
  uint64_t end = first;
  for (size_t at = 0; at < pieces.size(); ++end) {
    at += sizeof(piece::Prefix) + piece::prefix_at(extent.begin() + at).length;
    if (at > pieces.size() || end >= manifest_.pieces) throw Error("malformed region: a bad run of pieces");
  }
  return {first, take(first, std::move(extent))};
}

uint32_t Region::take(uint32_t first, Extent extent) {
  for (const char8_t* at = extent.begin(); at < extent.end();
       at += sizeof(piece::Prefix) + piece::prefix_at(at).length)
    slots_[first++].bytes.store(at, std::memory_order_release);
  count(extent.capacity());
  extents_.push_back(std::move(extent));
  return first;
}

void Region::drop_bytes() {
  if (extents_.empty()) return;
  for (Slot& slot : slots_) slot.bytes.store(nullptr, std::memory_order_relaxed);
  for (const Extent& extent : std::exchange(extents_, {})) count(0 - extent.capacity());
}

}  // namespace lazuli::graph
