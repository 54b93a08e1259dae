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

// What every name that another node may have for a piece of this node's regions stands for.
void Regions::save(Exports& exports) {
  for_each([&](const Region& region) {
    if (!region.is_own() || region.is_cut_off) return;
    const auto name = [&](uint32_t piece) {
      return ExportName::of_piece(kSelf, region.label.address.slot, piece);
    };
    const auto show = [&](uint32_t piece) {
      const Value reference = Reference{.card = region.card, .piece = piece}.make(heap());
      if (const std::optional<Value> value = local_value(*this, reference))
        exports.add_export(name(piece), *value);
    };
    // Each finds those below it decoded.
    for (uint32_t piece = 0; region.is_known() && piece + 1 < region.manifest().pieces; ++piece) show(piece);
    show(piece::kRoot);
    for (uint32_t piece = piece::kFirstExit; piece != piece::kRoot; ++piece) {
      const std::optional<Value> exit = exit_at(address_of_exit(region, piece));
      if (!exit) break;
      exports.add_export(name(piece), *exit);
      // A reader may have made a placeholder of it, whose hold is in flight.
      exports.add_export(ExportName::of(address_of_exit(region, piece)), *exit);
    }
  });
}

}  // namespace lazuli::graph
