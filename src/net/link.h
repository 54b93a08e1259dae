// What a process keeps for one peer: a listener's address, in any incarnation, or one client.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <vector>

#include "net/connection.h"

namespace lazuli::net {

struct Line;

struct Link {
  // The name under which a peer's link is kept.
  static Peer key_of(const Peer& peer) { return peer.is_client() ? peer : Peer::any_at(peer.address); }

  [[nodiscard]] Peer remote() const { return {key.address, incarnation}; }
  [[nodiscard]] bool wanted() const { return !outbox.empty() || !watches.empty(); }
  // Whether the peer is known not to be the one that is at its address now.
  [[nodiscard]] bool is_stale(const Peer& peer) const {
    return incarnation != 0 && peer.incarnation != 0 && peer.incarnation != incarnation;
  }
  [[nodiscard]] std::vector<Peer> watched() const {
    std::vector<Peer> peers;
    for (const auto& [life, count] : watches) peers.push_back({key.address, life});
    return peers;
  }
  [[nodiscard]] std::vector<Peer> stale_watches() const {
    std::vector<Peer> peers = watched();
    std::erase_if(peers, [this](const Peer& peer) { return !is_stale(peer); });
    return peers;
  }

  Peer key;
  Incarnation incarnation;  // Whom its greeted connections reach. 0 when it has none.
  Identity identity;
  // Two, when both sides dialled at once. Each side writes to one of them until that one is finished.
  absl::InlinedVector<Line*, 2> lines;
  Line* writer = nullptr;
  Outbox outbox;
  bool congested = false;
  std::map<Incarnation, int> watches;  // By incarnation; 0 is any.
  // Breaks that the process has not been told of. Until it is, what it sends belongs to the old link.
  int unreported_breaks = 0;
  LinkMeter meter;
  Time last_transfer = Time::min();
  Time retry_at = kNever;
};

// A connection and its place in the switchboard.
struct Line final : Connection {
  using Connection::Connection;

  Link* link = nullptr;  // Null until a peer that dialled us has said who it is.
  uint32_t ip = 0;
  bool polling_output = false;
  bool monitored = false;
  bool dead = false;
};

}  // namespace lazuli::net
