#include "graph/hints/placement/whereabouts.h"

#include "graph/codec/regions/regions.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

std::optional<Whereabouts> whereabouts(Tables& tables, const Regions& regions, Value remote) {
  if (Reference::is(remote)) {
    const Reference reference = Reference::of(remote);
    Region& region = reference.region();
    if (region.is_cut_off) return std::nullopt;
    const size_t whole_bytes =
        region.is_known() ? region.manifest().weight_bytes : region.label.estimate_bytes;
    return Whereabouts{
        .home = region.home(),
        .bytes = reference.piece == piece::kRoot ? whole_bytes : reference.span * regions.sizes().piece_bytes,
        .name = region.label.address,
        .is_here = region.is_own() || region.bytes_of(reference.piece) != nullptr};
  }
  const Placeholder* record = tables.placeholders.of(remote);
  if (record == nullptr || record->is_in_repair() || record->source == kNoPeer ||
      tables.links.is_suspected(record->source))
    return std::nullopt;
  return Whereabouts{.home = record->source, .bytes = record->reading.part_bytes, .name = record->address};
}

}  // namespace lazuli::graph
