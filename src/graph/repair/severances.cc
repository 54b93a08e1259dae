#include "graph/repair/severances.h"

#include <utility>

#include "graph/names/tables.h"

namespace lazuli::graph {

void Severances::on_contact(PeerId peer) {
  const auto found = open_.find(peer);
  if (found != open_.end() && !std::exchange(found->second.is_told, true))
    tables_.links.add(peer, Item::Severed).varint(found->second.number);
}

void Severances::on_notice(ByteReader& in, PeerId from) {
  const uint64_t number = in.varint();
  for (const Id id : tables_.placeholders.ids()) {
    if (Placeholder* record = tables_.placeholders.find(id); record->hold.peer == from)
      record->hold.is_severed = true;
  }
  tables_.copies.on_peer_lost(from);
  tables_.links.add(from, Item::SeveranceNoted).varint(number);
}

void Severances::on_answer(ByteReader& in, PeerId from) {
  const uint64_t number = in.varint();
  if (const auto found = open_.find(from); found != open_.end() && found->second.number == number)
    open_.erase(found);
}

std::vector<PeerId> Severances::unaware_peers() const {
  std::vector<PeerId> peers;
  for (const auto& [peer, one] : open_) peers.push_back(peer);
  return peers;
}

}  // namespace lazuli::graph
