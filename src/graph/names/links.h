// The peers that one heap knows: their numbers, what waits to be sent to them, and whether they are
// suspected. Not thread-safe.
//
// Note [Format of messages]
// A message is the version byte and then items. Numbers are varints. A peer is one byte for the sender, the
// receiver or the last one remembered, or another value and 14 bytes. An address is a peer and a slot. The
// bodies of the core's items are:
//
// - Fetch: request, flags, where it may be redirected, address, path, budget, bytes read, order, extras.
// - Demand, Cancel, Decline: request. Reply: request, packet. Redirect: request, peer, whether it is a relay.
// - Moved: address, peer. Hold, Release: address. Acknowledge: a packet's number.
// - Probe: request, the marked peer, request and try, hops, flags.
// - Piece: the size of a bulk message, an offset, and up to 8 MiB of it. Four may lack their PieceTaken.
// - Severed, SeveranceNoted: the number of a break, in which the first sender dropped the other's holds.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "graph/host.h"
#include "graph/names/address.h"
#include "graph/names/pieces.h"

namespace lazuli::graph {

// The first byte of every message.
inline constexpr uint8_t kWireVersion = 14;

// A message is a series of items, each of which starts with one of these.
enum class Item : uint8_t {
  Fetch,
  Demand,
  Cancel,
  Reply,
  Redirect,
  Moved,
  Decline,
  Probe,
  Census,
  Deposit,
  Gift,
  Tree = 12,
  Compressed,   // The rest of the message.
  Region = 15,  // Likewise. See regions/protocol.h.
  Hold,
  Release,
  Acknowledge,
  Piece,  // Of a large message.
  PieceTaken,
  Severed,  // See repair/severances.h.
  SeveranceNoted,
};

class Links {
 public:
  Links(const net::Peer& self, Host& host, Counters& counters);

  PeerId id_of(const net::Peer& peer);
  [[nodiscard]] const net::Peer& peer(PeerId id) const { return links_[id].peer; }
  // What the link carries in a round trip.
  [[nodiscard]] size_t window_bytes(PeerId id) const;

  // Each pair names a peer or an address inside a message to or from `other`. Reading throws Error.
  // What is written for kNoPeer means the same on any link.
  void write_peer(ByteWriter& out, PeerId id, PeerId other) const;
  PeerId read_peer(ByteReader& in, PeerId other);
  void write_address(ByteWriter& out, Address address, PeerId other) const;
  Address read_address(ByteReader& in, PeerId other);
  void write_addresses(ByteWriter& out, std::span<const Address> addresses, PeerId other) const;
  std::vector<Address> read_addresses(ByteReader& in, PeerId other);

  // Starts an item, whose body the caller writes. Items leave in order. Those for kSelf come from take_own().
  ByteWriter& add(PeerId to, Item item);
  // Sends a whole item that urgent ones may overtake. Its body is `head` and then `packet`.
  void send_bulk(PeerId to, Item item, std::string_view head, std::string_view packet = {});
  // Sends a message that begins with the version and an item. It does not wait for those that have been
  // added.
  void send_whole(PeerId to, std::string message, net::Priority priority);
  // Gives the message that a piece completes. Throws Error.
  std::optional<std::string> on_piece(ByteReader& in, PeerId from);
  void on_piece_taken(PeerId from);
  void flush(PeerId to);
  // Sends all that has been added, except that holds, releases and acknowledgements alone wait a little for
  // company.
  Time flush_all(Time now);
  std::string take_own() { return links_[kSelf].outbox.take(); }
  [[nodiscard]] bool has_own() const { return links_[kSelf].outbox.size() > 0; }

  // Counted. The peer stays watched for a while after the last use, since another usually follows.
  void watch(PeerId id);
  void unwatch(PeerId id);

  // A lost peer is suspected until it is heard from, or for a while.
  void suspect(PeerId id);
  void hear(PeerId id) { links_[id].suspected_until = {}; }
  [[nodiscard]] bool is_suspected(PeerId id) const;

 private:
  struct Link {
    net::Peer peer;
    ByteWriter outbox;
    Pieces pieces;
    Time suspected_until{};
    mutable PeerId last_written = kNoPeer;  // Of the other peers that the outbox names.
    uint32_t uses = 0;
    bool is_urgent = false;
    bool is_watched = false;
    bool was_used = false;  // Since the last round of unwatching.
  };

  void send(PeerId to, std::string bytes, net::Priority priority);
  void send_pieces(PeerId to);
  void unwatch_idle();

  Host& host_;
  Counters& counters_;
  std::deque<Link> links_;
  absl::flat_hash_map<net::Peer, PeerId> ids_;
  std::vector<PeerId> urgent_;
  std::vector<PeerId> filled_;
  std::vector<PeerId> watched_;
  PeerId last_read_ = kSelf;  // Likewise, in the message being read.
  Time flush_at_ = kNever;
  Time unwatch_at_ = kNever;
};

}  // namespace lazuli::graph
