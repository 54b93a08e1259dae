#include "graph/snapshots/reliance.h"

#include "graph/codec/regions/reference.h"
#include "graph/codec/regions/region.h"
#include "graph/names/tables.h"
#include "graph/repair/severances.h"

namespace lazuli::graph {

Reliance::Reliance(const Innards& heap, std::span<const Value> remotes)
    : tables_(heap.tables), severances_(heap.severances) {
  for (const Value remote : remotes) {
    if (Reference::is(remote)) add_region(Reference::of(remote).card);
    if (const Placeholder* record = tables_.placeholders.of(remote)) add_placeholder(*record);
  }
  for (const auto& [reader, entry] : tables_.directory.holds()) {
    if (const Value held = tables_.directory.value(entry); Card::is(held)) add_region(held);
  }
}

void Reliance::add_placeholder(const Placeholder& record) {
  using Role = Placeholder::Role;
  if (record.role == Role::Constant || (record.role == Role::Branch && record.hold.peer == kSelf)) return;
  const bool is_lost = record.hold.is_severed || record.hold.is_let_go || record.is_in_repair();
  const bool is_held = record.hold.peer != kNoPeer && record.role != Role::Spark;
  sources_.insert(is_lost ? kNoPeer : is_held ? record.hold.peer : record.source);
}

void Reliance::add_region(Value card) {
  for (; Card::is(card); card = follow(card.pointer(Card::kKeeper))) {
    const Region& region = Card::region(card);
    sources_.insert(region.is_cut_off ? kNoPeer : region.home());
    if (region.is_own()) return;
  }
  if (const Placeholder* keeper = tables_.placeholders.of(card)) add_placeholder(*keeper);
}

std::vector<net::Peer> Reliance::sources() const {
  std::vector<net::Peer> peers;
  for (const PeerId peer : sources_) {
    if (peer != kNoPeer && peer != kSelf) peers.push_back(tables_.links.peer(peer));
  }
  return peers;
}

std::vector<net::Peer> Reliance::deserted() const {
  std::vector<net::Peer> peers;
  for (const PeerId peer : severances_.unaware_peers()) peers.push_back(tables_.links.peer(peer));
  return peers;
}

}  // namespace lazuli::graph
