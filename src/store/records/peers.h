// The three replicas as one of them sees them: where they are, and which seem to be up. One thread.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "net/transport.h"
#include "store/limits.h"

namespace lazuli::store {

class Peers {
 public:
  // Throws Error unless there are three addresses, and the transport listens at one of them.
  Peers(net::Transport& transport, std::vector<net::Address> addresses);

  [[nodiscard]] size_t self() const { return self_; }
  [[nodiscard]] std::array<size_t, kReplicas - 1> others() const {
    return {(self_ + 1) % kReplicas, (self_ + 2) % kReplicas};
  }
  [[nodiscard]] size_t third(size_t peer) const { return others()[others()[0] == peer ? 1 : 0]; }
  [[nodiscard]] net::Peer peer(size_t replica) const { return net::Peer::any_at(addresses_.at(replica)); }
  [[nodiscard]] std::optional<size_t> index_of(const net::Address& address) const;
  [[nodiscard]] bool up(size_t replica) const { return replica == self_ || incarnations_.at(replica) != 0; }

  // Returns whether this is a peer that was down, or has started again.
  bool heard_from(const net::Peer& peer);
  void on_peer_lost(const net::Peer& peer);

 private:
  std::vector<net::Address> addresses_;
  size_t self_ = 0;
  std::array<net::Incarnation, kReplicas> incarnations_;
  std::vector<net::Watch> watches_;
};

}  // namespace lazuli::store
