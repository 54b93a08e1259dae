// Both sides of the protocol of regions, as the global heap drives them. See protocol.h.
//
// Thread safety: it is the loop's, but for seals(). Only step() and Buyer::want() need a
// pause.
#pragma once

#include <string_view>

#include "graph/protocol/regions/buyer.h"
#include "graph/protocol/regions/server.h"

namespace lazuli::graph {

class RegionExchange {
 public:
  explicit RegionExchange(Tables& tables) : tables_(tables) {}

  // Takes what follows Item::Region. Throws Error on malformed input.
  void on_message(PeerId from, std::string_view bytes);
  void on_peer_lost(PeerId peer);
  // Whether stream() has something to do.
  [[nodiscard]] bool is_streaming() const {
    return seals_.has_ended() || tables_.regions.has_foreseen() || buyer_.can_spend();
  }
  void stream();
  // Resolves what has been waited for. Returns when to call it again.
  Time step(Time now);
  [[nodiscard]] bool is_step_due() const {
    return buyer_.can_wake() || buyer_.has_new_relays() || tables_.regions.is_bloated();
  }

  Seals& seals() { return seals_; }
  Buyer& buyer() { return buyer_; }

 private:
  Tables& tables_;
  RegionPost post_{tables_.links, tables_.host, tables_.regions.sizes().message_bytes};
  Seals seals_{tables_.regions, tables_.counters};
  Buyer buyer_{tables_, post_};
  RegionServer server_{tables_, post_, buyer_, seals_};
};

}  // namespace lazuli::graph
