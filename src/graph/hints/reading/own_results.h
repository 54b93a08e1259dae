// Declares regions in the large results of a node's own sparks, as a write-back would. Not thread-safe.
//
// The maker of a list of sparks evaluates some of them itself. Those results would otherwise be part of the
// input that all the next sparks share, and every node would be sent all of them.
#pragma once

#include <cstdint>
#include <vector>

#include "graph/codec/regions/heads.h"
#include "graph/names/component.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

class OwnResults final : public Component, private heap::Roots {
 public:
  OwnResults(Tables& tables, Regions& regions, TreeRecipes& trees);
  ~OwnResults() override;

  // A spark of a list, which may be evaluated here. `code` is the number of its code.
  void watch(Value spark, uint32_t code);
  // Call it before anything is packed.
  void cut_finished();

  void on_peer_lost(PeerId /*peer*/) override {}
  void shed() override {}
  void save(Exports& /*exports*/) override {}

 private:
  struct Watched {
    Value value;  // Weak.
    uint32_t code = 0;
  };

  void sweep(heap::Collector& collector) override;

  Tables& tables_;
  Heads heads_;
  std::vector<Watched> watched_;
};

}  // namespace lazuli::graph
