// The answering side of regions: sends the pieces that it has, and gets those that it lacks. It is the
// loop's, and needs no pause.
//
// Note [Relaying regions]
// A node serves the first few who open a region, and sends each later one to an earlier one, so a region
// spreads down a tree. A relay answers as the home would, and asks its own source for what it lacks. It keeps
// nothing for the others' sake, so whoever it fails, or keeps waiting, turns to the home.
//
// Requests take turns, a message at a time, and a relay passes on each part of a long piece as it comes. So
// all levels of the tree send at once, and readers that wait together get the same messages, which are
// compressed once.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <utility>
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
  struct Range {
    PieceRange pieces;
    size_t sent_bytes = 0;  // Of its last piece, if that goes in parts.
  };
  enum class Turn : uint8_t { kAnswered, kHasMore, kWaits };
  struct Request {
    PeerId peer = kNoPeer;
    heap::Handle card;
    std::optional<Opening> opening;  // Until the manifest has been sent.
    std::vector<Range> ranges;       // That are left.
    bool is_awaited = false;
  };

  // Answers with "missing" and gives null, unless this node may serve the region to the peer.
  Region* find(PeerId peer, Address address);
  // Gives kNoPeer if this node is to serve it.
  PeerId relay_for(Region& region, PeerId reader);
  void add(Request request);
  // Sends about one message.
  Turn take_turn(Request& request);
  void send_manifest(PeerId to, const Region& region, std::span<const PieceRange> promised);
  // These two return the bytes that they have sent, which are none if the range's last piece cannot go yet.
  size_t send_run(Request& request, const Region& region, Range& range);
  size_t send_part(const Request& request, const Region& region, Range& range, std::string_view here,
                   size_t total_bytes);

  Tables& tables_;
  Regions& regions_;
  RegionPost& post_;
  Buyer& buyer_;
  Seals& seals_;
  std::vector<Request> requests_;
  // A reader joins one long piece of a region at a time, so the parts of two must not mix.
  absl::flat_hash_set<std::pair<PeerId, const Region*>> midway_;
};

}  // namespace lazuli::graph
