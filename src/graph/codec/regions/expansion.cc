#include "graph/codec/regions/expansion.h"

#include "graph/codec/regions/regions.h"

namespace lazuli::graph {

std::optional<Value> local_value(Regions& regions, Value reference) {
  // Opening the reference itself would change its parent, which the writer may have traced already.
  Reference detached = Reference::of(reference);
  detached.parent = {};
  const Value copy = detached.make(regions.heap());
  return regions.open(copy) ? std::optional(follow(copy)) : std::nullopt;
}

PieceName name_of(Regions& regions, Value reference) {
  const Reference read = Reference::of(reference);
  const Region& region = read.region();
  return {region.is_cut_off ? kNoPeer : region.home(), region.label.address.slot, read.piece,
          regions.route_of(read)};
}

void for_each_piece(Regions& regions, const std::function<void(uint64_t, uint64_t, Value)>& visit) {
  regions.for_each([&](const Region& region) {
    if (!region.is_own() || region.is_cut_off) return;
    const uint64_t slot = region.label.address.slot;
    const auto show = [&](uint32_t piece) {
      const Value reference = Reference{.card = region.card, .piece = piece}.make(regions.heap());
      if (const std::optional<Value> value = local_value(regions, reference)) visit(slot, piece, *value);
    };
    // Each finds those below it decoded.
    for (uint32_t piece = 0; region.is_known() && piece + 1 < region.manifest().pieces; ++piece) show(piece);
    show(piece::kRoot);
    for (uint32_t piece = piece::kFirstExit; piece != piece::kRoot; ++piece) {
      const std::optional<Value> exit = regions.exit_at(Regions::address_of_exit(region, piece));
      if (!exit) break;
      visit(slot, piece, *exit);
    }
  });
}

}  // namespace lazuli::graph
