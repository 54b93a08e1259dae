#include "graph/codec/regions/region.h"

#include <sys/mman.h>

#include <utility>

#include "base/error.h"
#include "heap/region.h"

namespace lazuli::graph {

// The allocator maps a long one afresh, and a fault on each small page would cost more than the copy.
PieceBlock::PieceBlock(size_t capacity)
    : bytes_(std::make_unique_for_overwrite<char8_t[]>(capacity + piece::kSlackBytes)), capacity_(capacity) {
  constexpr size_t kPageBytes = heap::kHugePageBytes;
  if (capacity < 2 * kPageBytes) return;
  const size_t skipped = -reinterpret_cast<uintptr_t>(bytes_.get()) % kPageBytes;
  madvise(bytes_.get() + skipped, (capacity - skipped) / kPageBytes * kPageBytes, MADV_HUGEPAGE);
}

void Region::publish(Manifest manifest, std::vector<PieceBlock> blocks) {
  manifest_ = std::move(manifest);
  slots_ = std::vector<Slot>(manifest_.pieces);
  count(slots_.size() * sizeof(Slot) + manifest_.columns.size() * sizeof(PieceRange));
  uint32_t next = 0;
  for (PieceBlock& block : blocks) next = take(next, std::move(block));
  state_.store(State::Known, std::memory_order_release);
}

PieceRange Region::below(uint32_t piece, uint32_t span, uint64_t budget_bytes, bool takes_columns) const {
  const uint64_t affordable = 1 + std::min(budget_bytes, manifest_.bytes) / mean_piece_bytes();
  uint32_t end = index_of(piece) + 1;
  if (end <= manifest_.commons) span = end = std::min<uint64_t>(manifest_.commons, end + affordable / 2);
  if (piece == piece::kRoot) span = manifest_.columns.empty() || takes_columns ? end : 1;
  return {end - static_cast<uint32_t>(std::clamp<uint64_t>(span, 1, std::min<uint64_t>(end, affordable))),
          end};
}

PieceRange Region::around(PieceRange range, uint64_t reach_bytes) const {
  const auto reach = static_cast<uint32_t>(std::min(reach_bytes, manifest_.bytes) / mean_piece_bytes());
  return {range.first - std::min(range.first, reach),
          range.end + std::min(manifest_.pieces - range.end, reach)};
}

PieceRange Region::below(ColumnRun run, uint64_t budget_bytes) const {
  const std::vector<PieceRange>& columns = manifest_.columns;
  if (run.first >= columns.size() || run.count == 0) return {};
  const uint32_t first = columns[run.first].first;
  const uint32_t end = columns[std::min<uint64_t>(columns.size(), uint64_t{run.first} + run.count) - 1].end;
  return end <= first ? PieceRange{} : below(end - 1, end - first, budget_bytes, false);
}

uint32_t Region::column_of(uint32_t piece) const {
  if (label.column != kNoColumn || !is_known()) return label.column;
  const std::vector<PieceRange>& columns = manifest_.columns;
  const auto found = std::ranges::upper_bound(columns, piece, {}, &PieceRange::end);
  return found == columns.end() || piece < found->first ? kNoColumn : found - columns.begin();
}

PieceRange Region::add(uint32_t first, uint64_t total_bytes, uint64_t offset_bytes, std::string_view bytes) {
  if (total_bytes > manifest_.bytes || offset_bytes > total_bytes ||
      bytes.size() > total_bytes - offset_bytes)
    throw Error("malformed region: a bad part of a piece");
  if (bytes.size() == total_bytes) {
    PieceBlock block(total_bytes);
    block.append(bytes.data(), bytes.size());
    return check_and_take(first, std::move(block));
  }
  if (offset_bytes == 0) {
    unfinished_.emplace(total_bytes);
    unfinished_piece_ = first;
  }
  // Otherwise its beginning went to an earlier record of the region.
  if (!unfinished_ || unfinished_piece_ != first || unfinished_->capacity() != total_bytes ||
      unfinished_->size() != offset_bytes)
    return {};
  unfinished_->append(bytes.data(), bytes.size());
  return unfinished_->room() > 0 ? PieceRange{}
                                 : check_and_take(first, *std::exchange(unfinished_, std::nullopt));
}

PieceRange Region::check_and_take(uint32_t first, PieceBlock block) {
  uint64_t end = first;
  for (size_t at = 0; at < block.size(); ++end) {
    at += sizeof(piece::Prefix) + piece::prefix_at(block.begin() + at).length;
    if (at > block.size() || end >= manifest_.pieces) throw Error("malformed region: a bad run of pieces");
  }
  return {first, take(first, std::move(block))};
}

uint32_t Region::take(uint32_t first, PieceBlock block) {
  for (const char8_t* at = block.begin(); at < block.end();
       at += sizeof(piece::Prefix) + piece::prefix_at(at).length) {
    slots_[first++].bytes.store(at, std::memory_order_release);
  }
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
