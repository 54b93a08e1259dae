// Reads what a HeapWriter wrote into a machine, beside whatever that has. Its code must lie where the
// writer's did.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "blob/stream.h"
#include "machine/machine.h"
#include "snapshot/lot_dealer.h"
#include "snapshot/recollection.h"

namespace lazuli::snapshot {

// Its Values are valid until the next collection.
struct LoadedHeap {
  std::vector<Value> values;
  // For each of the writer's Remotes, one that nothing will resolve unless the caller does.
  std::vector<Value> stand_ins;
  std::map<machine::TaskId, machine::TaskId> tasks;  // From the old id. They are weak.
  // With the catalogue of its files, this lets the next part build on those.
  Recollection recollection;
  std::vector<LotDealer::Lot> shared_lots;  // An annex has nothing else.
};

class HeapLoader {
 public:
  // It does not touch the heap, and needs no opaque frame. For `spills`, see Note [Overflow]. A split needs
  // that. Throws Error.
  HeapLoader(machine::Machine& machine, blob::Input& in, bool spills, Split split = {});
  ~HeapLoader();

  // Once, with the evaluators stopped, and with the files that the writer found mapped. It never collects. If
  // it throws Error, the machine must not run again. An annex must then make a major collection before
  // anything else looks at its bales.
  LoadedHeap load();

 private:
  class Work;
  std::unique_ptr<Work> work_;
};

}  // namespace lazuli::snapshot
