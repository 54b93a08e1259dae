// Keeps track of the references that a broken link has cost their holds, for snapshots. Not thread-safe.
//
// A node that loses a peer drops all of that peer's holds, and the peer need not have noticed the break. So
// it is told when the two next have to do with each other, and marks its placeholders. Until it has said so,
// none of its references to this node can be trusted.
//
//     none --the peer is lost--> untold --it is heard from, or lent to--> told --it has marked them--> none
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/bytes.h"
#include "graph/names/address.h"
#include "graph/names/component.h"

namespace lazuli::graph {

struct Tables;

class Severances final : public Component {
 public:
  explicit Severances(Tables& tables) : tables_(tables) {}

  void on_contact(PeerId peer);
  // These two throw Error on malformed input.
  void on_notice(ByteReader& in, PeerId from);
  void on_answer(ByteReader& in, PeerId from);
  [[nodiscard]] std::vector<PeerId> unaware_peers() const;

  void on_peer_lost(PeerId peer) override { open_[peer] = {.number = ++breaks_}; }
  void shed() override {}
  void save(Exports& /*exports*/) override {}

 private:
  struct Break {
    uint64_t number = 0;
    bool is_told = false;
  };

  Tables& tables_;
  std::map<PeerId, Break> open_;
  uint64_t breaks_ = 0;
};

}  // namespace lazuli::graph
