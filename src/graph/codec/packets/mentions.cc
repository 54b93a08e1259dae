#include "graph/codec/packets/mentions.h"

#include "graph/codec/regions/reference.h"

namespace lazuli::graph {

Entry Mentions::look_up(Address address) {
  const Entry entry = tables_.directory.look_up(address);
  if (!tables_.directory.is_doomed(entry)) return entry;
  const auto twin = twins_.find(address);
  return twin == twins_.end() ? kNoEntry : twin->second;
}

Entry Mentions::bind(Address address, Value object) {
  Directory& directory = tables_.directory;
  if (directory.is_doomed(directory.find(address))) return twins_[address] = directory.add(object);
  return directory.bind(address, object);
}

void Mentions::make_way_for_loan(Address address) {
  if (const Entry entry = tables_.directory.find(address); entry != kNoEntry)
    tables_.directory.clear(entry, Flag::Doomed);
}

Mentions::Taken Mentions::take_reference(const Reference& reference, Place place) {
  Directory& directory = tables_.directory;
  const auto [address, sender, source, is_held, is_known, is_lazy, part_bytes] = reference;
  tables_.holds.confirm_mention(address);
  const Entry entry = look_up(address);
  const Value old = entry == kNoEntry ? Value{} : look(tables_.machine, directory.value(entry));
  Placeholder* record = tables_.placeholders.of(old);
  if (entry != kNoEntry) note_sighting(directory.value(entry), place);
  // An evicted copy's placeholder may have another address of the value, which nothing holds any more.
  // Nor does anything hold one that was let go here, while the sender names this node but has its hold
  // elsewhere.
  const bool is_stale = record != nullptr && record->hold.is_let_go &&
                        (record->address != address || (source == kSelf && !record->is_asked()));
  if (entry == kNoEntry || is_lost(old) || is_stale) {
    // If the sender names this node as the source, then it has been collected here.
    Placeholder& made = tables_.placeholders.make({.address = address,
                                                   .source = source == kSelf ? sender : source,
                                                   .was_dropped = is_known,
                                                   .reading = {.part_bytes = part_bytes, .is_lazy = is_lazy}},
                                                  route_for(reference, place));
    tables_.placeholders.take_hold(made, sender, !is_held);
    return {bind(address, made.remote), Placeholders::id(made)};
  }
  if (record != nullptr && record->role != Placeholder::Role::Constant && record->address == address &&
      !record->is_asked() && source != kSelf) {
    merge(*record, reference, place);
  } else if (is_held) {
    tables_.placeholders.release(sender, address);
  }
  return {entry};
}

// An idle placeholder keeps its hold if that is any good, and takes the route if it has none.
void Mentions::merge(Placeholder& record, const Reference& reference, Place place) {
  Placeholders& placeholders = tables_.placeholders;
  if (record.hold.peer == kNoPeer || tables_.links.is_suspected(record.source)) {
    record.source = reference.source;
    placeholders.take_hold(record, reference.sender, !reference.is_held);
  } else if (reference.is_held) {
    placeholders.release(reference.sender, record.address);
  }
  record.reading.is_lazy = record.reading.is_lazy && reference.is_lazy;
  if (record.route().is_immediate()) placeholders.set_route(record, route_for(reference, place));
}

Value Mentions::route_for(const Reference& reference, Place place) {
  Value route = positions_.route_to(place.parent, place.field);
  if (route.is_immediate()) {
    if (const std::optional<Value> input = dropped_inputs_.find(reference.address))
      route = tables_.routes.from_recipe(*input);
  }
  return reference.source == reference.sender
             ? route
             : tables_.routes.through_peer(reference.sender, reference.address, route);
}

Value Mentions::adopt(Entry entry, Value object) {
  tables_.holds.confirm(tables_.directory.address(entry));
  const Value old = tables_.machine.inspect(tables_.directory.value(entry));
  if (Placeholder* record = tables_.placeholders.of(old)) {
    if (!object.is_evaluated() && tables_.directory.has(entry, Flag::Spent)) return old;
    tables_.placeholders.resolve(*record, object);
  } else if (!is_lost(old) && !(graph::Reference::is(old) && object.is_evaluated())) {
    return tables_.directory.value(entry);
  }
  tables_.directory.bind(tables_.directory.address(entry), object);
  return object;
}

Value Mentions::take_copy(Address address, Value thunk, PeerId sender) {
  Directory& directory = tables_.directory;
  Entry entry = directory.find(address);
  if (directory.is_doomed(entry)) entry = look_up(address);
  const Placeholder* record = tables_.placeholder_at(entry);
  // A spark or an overrun waits for the one evaluation that counts.
  const bool is_refused =
      record != nullptr && !record->hold.is_let_go &&
      (record->role == Placeholder::Role::Spark || record->role == Placeholder::Role::Overrun);
  if (entry == kNoEntry) entry = bind(address, thunk);
  const Value value = is_refused ? directory.value(entry) : adopt(entry, thunk);
  thunks_.on_received(entry, {thunk, address, sender}, value == thunk);
  return value;
}

void Mentions::route_below(Entry entry, Value object, Place place, uint32_t position) {
  const Value old = tables_.directory.value(entry);
  const Placeholder* record = tables_.placeholders.of(old);
  record == nullptr ? note_sighting(old, place)
                    : positions_.set_route(position, route_below(*record, object, place));
}

// For the fields of an object that takes a placeholder's place.
Value Mentions::route_below(const Placeholder& record, Value object, Place place) {
  Routes& routes = tables_.routes;
  if (!object.is_evaluated())
    return record.is_lent() ? routes.to_variables(record.route(), object.header()) : Value{};
  if (Routes::birth(record.route()) == Routes::birth(positions_.root_route())) return record.route();
  const Value route = positions_.route_to(place.parent, place.field);
  return Routes::is_older(route, record.route()) ? routes.either(route, record.route())
                                                 : routes.either(record.route(), route);
}

void Mentions::note_sighting(Value object, Place place) {
  if (!Routes::has_recipe(positions_.root_route()) || tables_.options.self != tables_.options.root) return;
  tables_.routes.add_sighting({object, positions_.route_to(place.parent, place.field)});
}

}  // namespace lazuli::graph
