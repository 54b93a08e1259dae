#include "table/runs.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "table/packed.h"

namespace lazuli::table {
namespace {

enum class Use : uint8_t { kUnpacking, kPacking };

template <Use>
Word* scratch(size_t words) {
  thread_local std::vector<Word> space;
  if (space.size() < words) space = std::vector<Word>(words + words / 2);
  return space.data();
}

}  // namespace

void check_run(Run run) {
  if (run.size() > kHeadWords && Packed::is_packed(run)) return Packed::check(run);
  if (!std::ranges::is_sorted(Entries::checked(run).hashes()))
    throw Error("malformed data: a table's block is out of order");
}

Entries unpacked(Run run) {
  if (!Packed::is_packed(run)) return Entries(run);
  const Packed packed(run);
  Word* const hashes = scratch<Use::kUnpacking>(packed.size());
  packed.unpack(packed.all(), hashes);
  return Entries::without_tails({hashes, packed.size()});
}

void write_packed(absl::FunctionRef<void(Allocate)> kernel, Allocate allocate) {
  std::span<Word> block;
  kernel([&](size_t words) { return (block = {scratch<Use::kPacking>(words), words}).data(); });
  if (Packed::suits(block)) return Packed::write(Entries(block).hashes(), allocate);
  std::ranges::copy(block, allocate(block.size()));
}

Overlap::Overlap(std::span<const Run> runs, Zone zone) {
  absl::InlinedVector<Packed::Slice, 16> slices;
  size_t weight = 0;
  size_t packed_weight = 0;
  bool has_two_hashes = false;
  for (const Run run : runs) {
    if (Packed::is_packed(run)) {
      const Packed::Slice& slice = slices.emplace_back(Packed(run).within(zone.stretch()));
      packed_weight += slice.size;
      has_two_hashes = has_two_hashes || slice.size > 1;
    } else {
      weight += pieces_.emplace_back(Entries(run).within(zone.stretch())).weight();
    }
  }
  const bool may_divide = weight + packed_weight > max_block_weight() && zone.depth() < Zone::kMaxDepth;
  const auto plain = std::exchange(pieces_, {});
  if ((is_too_heavy_ = may_divide && has_two_hashes)) return;

  Word* room = scratch<Use::kUnpacking>(packed_weight);
  Stretch extent{~Word{0}, 0};
  for (size_t next_slice = 0, next_plain = 0; const Run run : runs) {
    Entries piece;
    if (Packed::is_packed(run)) {
      const Packed::Slice slice = slices[next_slice++];
      Packed(run).unpack(slice, room);
      piece = Entries::without_tails({std::exchange(room, room + slice.size), slice.size});
    } else {
      piece = plain[next_plain++];
    }
    if (piece.empty()) continue;
    pieces_.push_back(piece);
    is_distinct_ = piece.shape() == shape_of(0, 0) && run[kRepeatsWord] == 0;
    extent = {std::min(extent.first, piece.hashes().front()), std::max(extent.last, piece.hashes().back())};
  }
  if ((is_too_heavy_ = may_divide && extent.first != extent.last)) pieces_.clear();
}

}  // namespace lazuli::table
