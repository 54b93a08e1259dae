// What a process keeps for one peer: a listener's address, in any incarnation, or one client.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <vector>

#include "net/connection.h"

namespace lazuli::net {

struct Line;

// A life that the process has named while the link reached another: see Note [Two lives] in switchboard.h.
struct Doubt {
  struct Held {
    Channel channel{};
    Priority priority{};
    std::string bytes;
  };

  Time since{};
  std::vector<Held> messages;
  size_t bytes = 0;
};

struct Link {
  // The name under which a peer's link is kept.
  static Peer key_of(const Peer& peer) { return peer.is_client() ? peer : Peer::any_at(peer.address); }

  [[nodiscard]] Peer remote() const { return {key.address, incarnation}; }
  [[nodiscard]] bool wanted() const { return !outbox.empty() || !watches.empty() || !doubts.empty(); }
  // Whether its connections were made with another life than this one.
  [[nodiscard]] bool reaches_another(const Peer& peer) const {
    return incarnation != 0 && peer.incarnation != 0 && peer.incarnation != incarnation;
  }
  // But for lives in doubt, to which nothing has been written.
  [[nodiscard]] std::vector<Peer> watched() const {
    std::vector<Peer> peers;
    for (const auto& [life, count] : watches) {
      if (!doubts.contains(life)) peers.push_back({key.address, life});
    }
    return peers;
  }
  [[nodiscard]] std::vector<Peer> stale_watches() const {
    std::vector<Peer> peers = watched();
    std::erase_if(peers, [this](const Peer& peer) { return !reaches_another(peer); });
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
  std::map<Incarnation, Doubt> doubts;
  // Breaks that the process has not been told of. Until it is, what it sends belongs to the old link.
  int unreported_breaks = 0;
  LinkMeter meter;
  Time last_transfer = Time::min();
  Time retry_at = kNever;
  bool awaits_turn = false;  // To dial.
};

// A connection and its place in the switchboard.
struct Line final : Connection {
  using Connection::Connection;

  Link* link = nullptr;  // Null until a peer that dialled us has said who it is.
  uint32_t ip = 0;
  bool is_trial = false;  // It was dialled beside a connection that works.
  bool polling_output = false;
  bool monitored = false;
  bool dead = false;
};

}  // namespace lazuli::net
