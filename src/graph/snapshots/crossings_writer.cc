#include "graph/codec/regions/expansion.h"
#include "graph/codec/regions/reference.h"
#include "graph/hints/copies/copying.h"
#include "graph/names/tables.h"
#include "graph/snapshots/crossings.h"
#include "graph/snapshots/crossings_format.h"
#include "table/courier.h"

namespace lazuli::graph {

using Role = Placeholder::Role;

namespace {

bool should_be_lean(const Tables& tables) {
  constexpr size_t kNegligibleBytes = size_t{4} << 20;
  constexpr size_t kLivePerPinned = 8;
  if (kLeanParts.setting() != Switch::Setting::kDefault) return static_cast<bool>(kLeanParts);
  return tables.routes.pinned_bytes() >
         std::max(kNegligibleBytes, tables.heap.statistics().live_bytes / kLivePerPinned);
}

}  // namespace

CrossingsWriter::CrossingsWriter(Innards heap, Keep keep)
    : heap_(std::move(heap)), keep_(std::move(keep)), is_lean_(should_be_lean(heap_.tables)) {
  const Tables& tables = heap_.tables;
  if (tables.options.self == tables.options.root) {
    std::map<uint32_t, Value> constants;
    for (const auto& [code, handle] : heap_.constants) constants[code] = handle.get();
    for (const auto& [code, value] : constants) {
      constants_.varint(code);
      constants_.varint(keep_(value));
    }
  }
  add_trees();
  for (Component* component : heap_.components) component->save(*this);
}

void CrossingsWriter::add_trees() {
  Tables& tables = heap_.tables;
  trees_.varint(tables.directory.next_slot());
  for (const auto& [address, value, recipe] : heap_.copying.trees.sent()) {
    const bool is_roots = address && tables.links.peer(address.origin) == tables.options.root;
    if (!is_roots && tables.options.self != tables.options.root) continue;
    for (const uint64_t number : {keep_(value), keep_(recipe), is_roots ? address.slot + 1 : 0})
      trees_.varint(number);
    ByteWriter readers;
    if (const Entry entry = address.origin == kSelf ? tables.directory.find(address) : kNoEntry;
        entry != kNoEntry)
      tables.directory.for_each_holder(entry, [&](PeerId reader) { write_peer(readers, reader); });
    trees_.sized(readers.view());
  }
}

// A region's card is no value. What its references stand for is exported piece by piece.
void CrossingsWriter::add_export(ExportName name, Value value) {
  if (Card::is(value)) return;
  write_name(exports_, name);
  exports_.varint(keep_(value));
}

void CrossingsWriter::write_name(ByteWriter& out, ExportName name) {
  write_peer(out, name.peer);
  out.varint(name.number);
  out.varint(name.sort);
}

void CrossingsWriter::write_peer(ByteWriter& out, PeerId peer) {
  const auto [found, is_new] = peer_numbers_.try_emplace(peer, peers_.size());
  if (is_new) peers_.push_back(peer);
  out.varint(found->second);
}

Value CrossingsWriter::replace(Value remote) const {
  Tables& tables = heap_.tables;
  switch (static_cast<RemoteKind>(remote.header().extra())) {
    case RemoteKind::Placeholder: {
      const Placeholder* record = tables.placeholders.of(remote);
      if (record == nullptr || record->role != Role::Overrun) return remote;
      // The evaluation that was set aside goes on.
      return tables.routes.find_anchor(record->route(), 0).value_or(Anchor{}).value.value_or(remote);
    }
    case RemoteKind::Tripwire:
      return Tripwire::value(remote);
    case RemoteKind::Reference: {
      // So shared data is written once, by its home.
      const PeerId home = name_of(heap_.regions, remote).home;
      if (home != kSelf && home != kNoPeer && !tables.links.is_suspected(home)) return remote;
      return local_value(heap_.regions, remote).value_or(remote);
    }
    // A maker then asks for its owners again. To any other wait this is as good as any value.
    case RemoteKind::TableWait:
      return table::kNotYet;
    case RemoteKind::FindingWait:
      return follow(remote.pointer(0));
    // The heap's writer saves what these two stand for.
    case RemoteKind::Receipt:
    case RemoteKind::BaleEntry:
    // The worker has put its spark in its place.
    case RemoteKind::Share:
    // No value leads to these at a cut, and add_import() refuses them.
    case RemoteKind::StandIn:
    case RemoteKind::Card:
      break;
  }
  return remote;
}

void CrossingsWriter::add_import(Value remote) {
  if (Reference::is(remote)) {
    const PieceName name = name_of(heap_.regions, remote);
    return add_import(kValueImport, name.route, name.home == kSelf ? kNoPeer : name.home,
                      ExportName::of_piece(name.home, name.region, name.piece));
  }
  const Placeholder* record = heap_.tables.placeholders.of(remote);
  if (record == nullptr)
    throw Error("it holds a wait of kind {}, which cannot be written", remote.header().extra());
  const bool is_held = record->hold.peer != kNoPeer;
  const Address address = is_held ? record->hold.address : record->address;
  const PeerId source = !address ? kNoPeer : is_held ? record->hold.peer : record->source;
  const PeerId exporter = source == kSelf ? kNoPeer : source;
  if (record->role == Role::Branch && record->source == kSelf && is_held &&
      !record->is_in_repair())  // A guard.
    return add_import(kValueImport, record->route(), kSelf, ExportName::of(address));
  switch (record->role) {
    case Role::Constant:
      return add_import(kConstantImport, {}, kSelf, {.number = record->address.slot});
    case Role::Spark:
      return add_import(kSparkImport, record->route(), record->source,
                        ExportName::of_spark(kSelf, Placeholders::id(*record)));
    case Role::Loan:
      return add_import(kLoanImport, record->route(), exporter, ExportName::of(address));
    case Role::Value:
      return add_import(kValueImport, record->route(), record->hold.is_let_go ? kNoPeer : exporter,
                        ExportName::of(address));
    case Role::Overrun:
    case Role::Branch:
      return add_import(kRouteImport, record->route(), kNoPeer, {});
  }
}

void CrossingsWriter::add_import(ImportRole role, Value route, PeerId exporter, ExportName name) {
  const bool has_name = role == kConstantImport || exporter != kNoPeer;
  const uint64_t route_number = is_lean_ && role == kValueImport && has_name ? 0 : add_route(route);
  imports_.byte(has_name ? role : kRouteImport);
  imports_.varint(route_number);
  write_peer(imports_, has_name ? exporter : kSelf);
  write_name(imports_, has_name ? name : ExportName{});
}

uint64_t CrossingsWriter::add_route(Value route) {
  const auto is_new = [&](Value link) { return !link.is_immediate() && !link_numbers_.contains(link.bits); };
  for (std::vector<Value> open{route}; !open.empty();) {
    const Value link = open.back();
    if (!is_new(link)) {
      open.pop_back();
    } else if (const auto rest = std::ranges::find_if(link.pointers(), is_new);
               rest != link.pointers().end()) {
      open.push_back(*rest);
    } else {
      const uint64_t number = add_link(link);
      link_numbers_[link.bits] = number;
    }
  }
  return route.is_immediate() ? 0 : link_numbers_.at(route.bits);
}

// Its rests have their numbers.
uint64_t CrossingsWriter::add_link(Value link) {
  const auto number_of = [&](Value rest) { return rest.is_immediate() ? 0 : link_numbers_.at(rest.bits); };
  const auto add = [&](LinkKind kind, std::initializer_list<uint64_t> numbers) {
    links_.byte(kind);
    for (const uint64_t number : numbers) links_.varint(number);
    return ++link_count_;
  };
  const auto either = [&](uint64_t first, uint64_t second) {
    return first == 0 || second == 0 ? first + second : add(kForkLink, {first, second});
  };

  const uint64_t rest = number_of(link.pointer(0));
  if (link.pointers().size() == 2) return either(rest, number_of(link.pointer(1)));
  if (const std::optional<Run> run = Routes::run_of(link))
    return rest == 0 ? 0 : add(kRunLink, {rest, run->field, run->count});

  Tables& tables = heap_.tables;
  Anchor anchor = tables.routes.find_anchor(link, 0).value_or(Anchor{});
  if (anchor.peer == kSelf && anchor.address) {
    if (const Entry entry = tables.directory.find(anchor.address); entry != kNoEntry)
      anchor.value = tables.directory.value(entry);
  }
  return either(anchor.value && !Card::is(*anchor.value) ? add(kRecipeLink, {keep_(*anchor.value)}) : 0,
                rest);
}

std::string CrossingsWriter::finish() {
  ByteWriter readers;
  for (const PeerId reader : readers_) write_peer(readers, reader);
  ByteWriter out;
  out.varint(peers_.size());
  for (const PeerId peer : peers_) heap_.tables.links.peer(peer).write(out);
  for (const ByteWriter* section : {&readers, &constants_, &trees_, &exports_, &links_, &imports_})
    out.sized(section->view());
  return out.take();
}

}  // namespace lazuli::graph
