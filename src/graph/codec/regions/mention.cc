#include "graph/codec/regions/mention.h"

#include <algorithm>
#include <utility>

#include "graph/codec/regions/regions.h"
#include "graph/names/tables.h"

namespace lazuli::graph {
namespace {

void set_keeper(Tables& tables, Region& region, PeerId sender) {
  region.has_doomed_hold = false;
  Placeholder& keeper = tables.placeholders.make({.address = region.label.address, .source = sender}, {});
  tables.placeholders.take_hold(keeper, sender, false);
  tables.heap.write(region.card.pointer(Card::kKeeper), keeper.remote);
}

// A hold that is any good is kept, since the sender's may lead back to this node. But one on the home cannot,
// and it frees the region that has kept this one so far. Nor can any, if no node holds the region here.
void take_hold(Tables& tables, Regions& regions, Region& region, PeerId sender) {
  const Address address = region.label.address;
  const Entry card = tables.directory.find(address);
  const bool is_passed_on = card != kNoEntry && tables.directory.has(card, Flag::Pinned);
  const bool is_better = sender == region.home()
                             ? region.has_doomed_hold || Card::is(follow(region.card.pointer(Card::kKeeper)))
                             : region.has_doomed_hold && !is_passed_on;
  if (!region.is_cut_off && (is_better || !regions.is_held(region)))
    return set_keeper(tables, region, sender);
  std::vector<Regions::SecondHold>& seconds = regions.second_holds();
  if (region.has_doomed_hold && std::ranges::count(seconds, address, &Regions::SecondHold::address) == 0)
    return seconds.push_back({address, sender});
  tables.placeholders.release(sender, address);
}

}  // namespace

std::optional<RegionMention> mention_region(Tables& tables, Regions& regions, Value value, PeerId reader,
                                            Relaying relaying) {
  Origin origin;
  uint32_t span = 0;
  if (value.is_evaluated()) {
    origin = regions.origins().find(value);
    if (!origin || origin.region->is_declined) return std::nullopt;
    span = origin.span();
  } else {
    const Reference reference = Reference::of(value);
    if (!Regions::can_mention(reference)) return std::nullopt;
    origin = {&reference.region(), reference.piece};
    span = reference.span;
  }
  Directory& directory = tables.directory;
  const Entry card = regions.entry_of(*origin.region);
  const bool is_held = !directory.visit(card);
  if (is_held) tables.holds.add(reader, card);
  size_t holders = 0;
  if (relaying == Relaying::IfCommon) directory.for_each_holder(card, [&](PeerId /*holder*/) { ++holders; });
  const bool is_common = holders > 1 || origin.region->supply.source != origin.region->home();
  const bool is_relayed = relaying == Relaying::Always || (relaying == Relaying::IfCommon && is_common);
  return RegionMention{origin.region->label, origin.piece, span, directory.address(directory.name(value)),
                       is_relayed,           is_held};
}

// The sender was live. So if its hold led back to this node, the census would not have found garbage here.
void settle_second_holds(Tables& tables, Regions& regions, bool are_first_dropped) {
  for (const auto [address, holder] : std::exchange(regions.second_holds(), {})) {
    Region* const region = are_first_dropped ? regions.find(address) : nullptr;
    region != nullptr ? set_keeper(tables, *region, holder) : tables.placeholders.release(holder, address);
  }
}

Value take_mention(Tables& tables, Regions& regions, const RegionMention& mention, PeerId sender,
                   Value route) {
  tables.holds.confirm(mention.label.address);
  Region& region = regions.hear_of(mention.label);
  if (mention.is_relayed && !region.is_own() && !region.is_cut_off &&
      region.state() == Region::State::Named && region.supply.source == region.home() &&
      !region.supply.is_direct && !regions.is_held(region))
    region.supply.source = sender;
  if (mention.piece == piece::kRoot) region.note_root_reference();
  if (mention.is_held) take_hold(tables, regions, region, sender);
  if (const Value object = region.object(mention.piece); !object.is_immediate()) return object;
  if (const Entry entry = tables.directory.find(mention.name);
      entry != kNoEntry && !tables.directory.is_doomed(entry) && tables.directory.value(entry).is_evaluated())
    return tables.directory.value(entry);
  const Reference reference{.card = region.card,
                            .piece = mention.piece,
                            .span = mention.span,
                            .route = tables.routes.through_peer(sender, mention.name, route)};
  return reference.make(tables.heap);
}

}  // namespace lazuli::graph
