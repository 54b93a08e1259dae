// Both sides of the protocol of regions, as the global heap drives them. See protocol.h.
//
// Thread safety: as for RegionServer. Only want() and wake() need a pause.
#pragma once

#include <string_view>

#include "graph/regions/buyer.h"
#include "graph/regions/server.h"

namespace lazuli::graph {

class RegionExchange {
 public:
  explicit RegionExchange(Tables& tables) : tables_(tables) {}

  // Takes what follows Item::Region. Throws Error on malformed input.
  void on_message(PeerId from, std::string_view bytes);
  void on_peer_lost(PeerId peer);
  [[nodiscard]] bool has_steps() const { return server_.has_answers() || buyer_.can_spend(); }
  void step();

  RegionServer& server() { return server_; }
  Buyer& buyer() { return buyer_; }

 private:
  Tables& tables_;
  RegionPost post_{tables_.links, tables_.host, tables_.regions.sizes().message_bytes};
  RegionServer server_{tables_, post_};
  Buyer buyer_{tables_, post_};
};

}  // namespace lazuli::graph
