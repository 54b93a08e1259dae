#include "graph/regions/region.h"

#include <utility>

#include "base/error.h"

namespace lazuli::graph {

void Region::publish(Manifest manifest, std::vector<PieceBlock> blocks) {
  manifest_ = std::move(manifest);
  slots_ = std::vector<Slot>(manifest_.pieces);
  count(slots_.size() * sizeof(Slot) + manifest_.columns.size() * sizeof(PieceRange));
  uint32_t next = 0;
  for (PieceBlock& block : blocks) next = take(next, std::move(block));
  state_.store(State::Known, std::memory_order_release);
}

PieceRange Region::below(uint32_t piece, uint32_t span, uint64_t budget_bytes, bool takes_columns) const {
  const uint32_t end = index_of(piece) + 1;
  if (piece == piece::kRoot) span = manifest_.columns.empty() || takes_columns ? end : 1;
  const uint64_t affordable = 1 + std::min(budget_bytes, manifest_.bytes) / mean_piece_bytes();
  return {end - static_cast<uint32_t>(std::clamp<uint64_t>(span, 1, std::min<uint64_t>(end, affordable))),
          end};
}

PieceRange Region::add(uint32_t first, std::string_view pieces) {
  PieceBlock block(pieces.size());
  block.append(pieces.data(), pieces.size());
  uint64_t end = first;
  for (size_t at = 0; at < pieces.size(); ++end) {
    at += sizeof(piece::Prefix) + piece::prefix_at(block.begin() + at).length;
    if (at > pieces.size() || end >= manifest_.pieces) throw Error("malformed region: a bad run of pieces");
  }
  return {first, take(first, std::move(block))};
}

uint32_t Region::take(uint32_t first, PieceBlock block) {
  for (const char8_t* at = block.begin(); at < block.end();
       at += sizeof(piece::Prefix) + piece::prefix_at(at).length)
    slots_[first++].bytes.store(at, std::memory_order_release);
  count(block.capacity());
  blocks_.push_back(std::move(block));
  return first;
}

void Region::drop_bytes() {
  if (blocks_.empty()) return;
  for (Slot& slot : slots_) slot.bytes.store(nullptr, std::memory_order_relaxed);
  for (const PieceBlock& block : std::exchange(blocks_, {})) count(0 - block.capacity());
}

}  // namespace lazuli::graph
