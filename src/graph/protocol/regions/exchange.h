// Both sides of the protocol of regions, as the global heap drives them. See protocol.h.
//
// Thread safety: it is the loop's, but for seals(). Only step() and Buyer::want() need a pause.
#pragma once

#include <string_view>

#include "graph/codec/regions/regions.h"
#include "graph/names/component.h"
#include "graph/protocol/regions/buyer.h"
#include "graph/protocol/regions/server.h"

namespace lazuli::graph {

class RegionExchange final : public Component {
 public:
  RegionExchange(Tables& tables, Regions& regions) : tables_(tables), regions_(regions) {}

  // Takes what follows Item::Region. Throws Error on malformed input.
  void on_message(PeerId from, std::string_view bytes);
  // Whether stream() has something to do.
  [[nodiscard]] bool is_streaming() const {
    return seals_.has_ended() || regions_.has_foreseen() || buyer_.can_spend();
  }
  void stream();
  // Resolves what has been waited for. Returns when to call it again.
  Time step(Time now);
  [[nodiscard]] bool is_step_due() const {
    return buyer_.can_wake() || buyer_.has_new_relays() || regions_.is_bloated();
  }

  Seals& seals() { return seals_; }
  Buyer& buyer() { return buyer_; }

  void on_peer_lost(PeerId peer) override;
  void shed() override {}
  void save(Exports& /*exports*/) override {}

 private:
  Tables& tables_;
  Regions& regions_;
  RegionPost post_{tables_.links, tables_.host, regions_.sizes().message_bytes};
  Seals seals_{regions_, tables_.counters};
  Buyer buyer_{tables_, regions_, post_};
  RegionServer server_{tables_, regions_, post_, buyer_, seals_};
};

}  // namespace lazuli::graph
