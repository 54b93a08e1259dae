#include "graph/crossings.h"
#include "graph/crossings_format.h"
#include "graph/fetching/demands.h"
#include "graph/tables.h"

namespace lazuli::graph {

using Role = Placeholder::Role;

CrossingsWriter::CrossingsWriter(Innards heap, Keep keep) : heap_(std::move(heap)), keep_(std::move(keep)) {
  const Tables& tables = heap_.tables;
  if (tables.options.self == tables.options.root) {
    std::map<uint32_t, Value> constants;
    for (const auto& [code, handle] : heap_.constants) constants[code] = handle.get();
    for (const auto& [code, value] : constants) {
      constants_.varint(code);
      constants_.varint(keep_(value));
    }
  }

  std::vector<Entry> held;
  for (const auto& [reader, entry] : tables.directory.holds()) {
    readers_.insert(reader);
    held.push_back(entry);
  }
  for (const uint64_t known : tables.holds.known_in_flight())
    held.push_back(tables.directory.find(follow({known})));
  std::erase(held, kNoEntry);
  std::ranges::sort(held);
  held.erase(std::ranges::unique(held).begin(), held.end());
  for (const Entry entry : held)
    add_export(false, tables.directory.address(entry), tables.directory.value(entry));

  heap_.demands.for_each_spark([&](PeerId lender, Id request, Value value) {
    readers_.insert(lender);
    add_export(true, {lender, request}, value);
  });
}

void CrossingsWriter::add_export(bool is_spark, Address name, Value value) {
  exports_.byte(is_spark ? 1 : 0);
  write_peer(exports_, name.origin);
  exports_.varint(name.slot);
  exports_.varint(keep_(value));
}

void CrossingsWriter::write_peer(ByteWriter& out, PeerId peer) {
  const auto [found, is_new] = peer_numbers_.try_emplace(peer, peers_.size());
  if (is_new) peers_.push_back(peer);
  out.varint(found->second);
}

Value CrossingsWriter::replace(Value remote) const {
  if (Tripwire::is(remote)) return Tripwire::value(remote);
  const Placeholder* record = heap_.tables.placeholders.of(remote);
  if (record == nullptr || record->role != Role::Overrun) return remote;
  // The evaluation that was set aside goes on.
  return heap_.tables.routes.find_anchor(record->route(), 0).value_or(Anchor{}).value.value_or(remote);
}

void CrossingsWriter::add_import(Value remote) {
  const Placeholder* record = remote.header().extra() == 0 ? heap_.tables.placeholders.of(remote) : nullptr;
  if (record == nullptr)
    throw Error("a task waits for something that cannot be written, of kind {}", remote.header().extra());
  if (record->role == Role::Constant) {
    imports_.byte(kConstantImport);
    imports_.varint(0);
    return imports_.varint(record->address.slot);
  }

  const bool is_held = record->holder != kNoPeer && record->role != Role::Spark;
  const PeerId exporter = is_held ? record->holder : record->source;
  const Address name = record->role == Role::Spark ? Address{kSelf, Placeholders::id(*record)}
                       : is_held                   ? record->held
                                                   : record->address;
  const bool has_export =
      (record->role == Role::Value || record->is_lent()) && name && exporter != kNoPeer && exporter != kSelf;
  imports_.byte(!has_export                   ? kRouteImport
                : record->role == Role::Spark ? kSparkImport
                : record->role == Role::Loan  ? kLoanImport
                                              : kValueImport);
  const uint64_t route = add_route(record->route());
  imports_.varint(route);
  if (!has_export) return;
  write_peer(imports_, exporter);
  write_peer(imports_, name.origin);
  imports_.varint(name.slot);
  if (route == 0 && !record->is_let_go) needs_.insert(exporter);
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
  return either(anchor.value ? add(kRecipeLink, {keep_(*anchor.value)}) : 0, rest);
}

std::vector<net::Peer> CrossingsWriter::needs() const {
  std::vector<net::Peer> peers;
  for (const PeerId peer : needs_) peers.push_back(heap_.tables.links.peer(peer));
  return peers;
}

std::string CrossingsWriter::finish() {
  ByteWriter readers;
  for (const PeerId reader : readers_) write_peer(readers, reader);
  ByteWriter out;
  out.varint(peers_.size());
  for (const PeerId peer : peers_) heap_.tables.links.peer(peer).write(out);
  for (const ByteWriter* section : {&readers, &constants_, &exports_, &links_, &imports_})
    out.sized(section->view());
  return out.take();
}

}  // namespace lazuli::graph
