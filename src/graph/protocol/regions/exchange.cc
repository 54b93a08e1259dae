#include "graph/protocol/regions/exchange.h"

#include <string>

#include "graph/names/compression.h"

namespace lazuli::graph {

void RegionExchange::on_message(PeerId from, std::string_view bytes) {
  std::string buffer;
  bool can_buy = false;
  for (ByteReader in(expand(bytes, buffer)); !in.done();) {
    const auto step = static_cast<RegionStep>(in.byte());
    const Address address = tables_.links.read_address(in, from);
    switch (step) {
      case RegionStep::Open:
        server_.on_open(in, from, address);
        continue;
      case RegionStep::Ask:
        server_.on_ask(in, from, address);
        continue;
      case RegionStep::Manifest:
        can_buy = true;
        buyer_.on_manifest(in, from, address);
        continue;
      case RegionStep::Pieces:
        buyer_.on_pieces(in, from, address);
        continue;
      case RegionStep::Redirect:
        can_buy = true;
        buyer_.on_redirect(in, from, address);
        continue;
      case RegionStep::Missing:
        buyer_.on_missing(from, address);
        continue;
    }
    throw Error("malformed graph message: an unknown step of a region");
  }
  server_.answer();
  if (can_buy) buyer_.spend();
  post_.flush();
}

void RegionExchange::on_peer_lost(PeerId peer) {
  server_.on_peer_lost(peer);
  buyer_.on_peer_lost(peer);
}

Time RegionExchange::step(Time now) {
  buyer_.check_relays(now);
  buyer_.wake();
  regions_.empty_outboxes();
  const Time next_look =
      seals_.decline_starved([&](const Region& region) { return server_.is_awaited(region); }, now);
  // Otherwise stream() will, after the pause.
  if (!seals_.has_ended()) server_.answer();
  post_.flush();
  return std::min(next_look, buyer_.check_relays(now));
}

void RegionExchange::stream() {
  for (Region* region : regions_.take_foreseen()) seals_.add(*region, false);
  if (seals_.take_ended()) server_.answer();
  if (buyer_.can_spend()) buyer_.spend();
  post_.flush();
}

}  // namespace lazuli::graph
