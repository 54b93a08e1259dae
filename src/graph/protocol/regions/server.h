// The answering side of regions: sends the pieces that it has, and gets those that it lacks. It is the
// loop's, and needs no pause.
//
// Note [Relaying regions]
// A node serves the first few who open a region, and sends each later one to an earlier one, so a region
// spreads down a tree. A relay answers as the home would, and asks its own source for what it lacks. It keeps
// nothing for the others' sake, so whoever it fails, or keeps waiting, turns to the home.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "graph/codec/regions/regions.h"
#include "graph/codec/regions/seals.h"
#include "graph/names/tables.h"
#include "graph/protocol/regions/buyer.h"
#include "graph/protocol/regions/protocol.h"

namespace lazuli::graph {

class RegionServer {
 public:
  RegionServer(Tables& tables, Regions& regions, RegionPost& post, Buyer& buyer, Seals& seals)
      : tables_(tables), regions_(regions), post_(post), buyer_(buyer), seals_(seals) {}

  // Both throw Error on malformed input.
  void on_open(ByteReader& in, PeerId from, Address address);
  void on_ask(ByteReader& in, PeerId from, Address address);
  void on_peer_lost(PeerId peer);
  // Goes on with the requests that have had to wait.
  void answer();
  [[nodiscard]] bool is_awaited(const Region& region) const;

 private:
  struct Request {
    PeerId peer = kNoPeer;
    heap::Handle card;
    std::optional<Opening> opening;  // Until the manifest has been sent.
    std::vector<PieceRange> ranges;  // That are left.
    bool is_awaited = false;
  };

  // Answers with "missing" and gives null, unless this node may serve the region to the peer.
  Region* find(PeerId peer, Address address);
  // Gives kNoPeer if this node is to serve it.
  PeerId relay_for(Region& region, PeerId reader);
  // Returns whether it has been answered in full.
  bool answer(Request& request);
  void send_manifest(PeerId to, const Region& region, std::span<const PieceRange> promised);
  void send_pieces(Request& request, const Region& region, PieceRange& range);

  Tables& tables_;
  Regions& regions_;
  RegionPost& post_;
  Buyer& buyer_;
  Seals& seals_;
  std::vector<Request> requests_;
};

}  // namespace lazuli::graph
