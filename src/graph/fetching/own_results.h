// Cuts the large results of a node's own sparks into parts, as a write-back would. Not thread-safe.
//
// The maker of a list of sparks evaluates some of them itself. Without labels those results would be part of
// the input that all the next sparks share, and every node would be sent all of them. See Note [Sheets].
//
// An array or a list of large elements is always cut. Anything else is cut only if others of its code have
// come back in parts, since a tree that all read is better sent whole.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "graph/fetching/sheets.h"
#include "graph/packets/size_estimate.h"
#include "graph/regions/heads.h"
#include "graph/tables.h"

namespace lazuli::graph {

class OwnResults : private heap::Roots {
 public:
  OwnResults(Tables& tables, Sheets& sheets);
  OwnResults(const OwnResults&) = delete;
  OwnResults& operator=(const OwnResults&) = delete;
  ~OwnResults() override;

  // A spark of a list, which may be evaluated here. `code` is the number of its code.
  void watch(Value spark, uint32_t code);
  // Call it before anything is packed.
  void cut_finished();
  // The parts become ordinary data again, which a deposit can take along.
  void forget();

 private:
  struct Watched {
    Value value;  // Weak.
    uint32_t code = 0;
  };
  struct Place {
    Value value;
    Trail trail;
  };

  void cut(Value result, uint32_t code);
  void label(const Place& place, Part part);
  void sweep(heap::Collector& collector) override;

  Tables& tables_;
  Sheets& sheets_;
  Heads heads_{tables_};
  SizeEstimate estimate_;
  std::vector<Watched> watched_;
  std::vector<Place> places_;
  size_t prune_at_ = 0;
};

}  // namespace lazuli::graph
