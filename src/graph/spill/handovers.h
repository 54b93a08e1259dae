// Gives unopened bales to the node whose sparks ask for them, so that a heap which one task has built spreads
// over the cluster as it is searched. Not thread-safe.
//
// Only entries and exits are sent, and each body is one more exit, which its new owner fetches from wherever
// it lies. An entry keeps its address, as a lent thunk does. At the giver it becomes:
//
//              handed                                      received
//     entry -----------> a loan, whose recipe is the bale ----------> a plain placeholder
//
// So a snapshot has a bale that is on its way. Afterwards it is lost with its new owner, like a deposit.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "graph/packets/packer.h"
#include "graph/packets/unpacker.h"
#include "graph/tables.h"
#include "machine/spill/bales.h"

namespace lazuli::graph {

class Handovers {
 public:
  Handovers(Tables& tables, Packer& packer, Unpacker& unpacker);

  // Throws Error on malformed input.
  void on_item(ByteReader& in, PeerId from);

 private:
  enum class Kind : uint8_t { Handed, Received };

  // What a reader last got.
  struct Run {
    uint64_t end = 0;  // The number after its last bale's.
    size_t bales = 0;
  };

  // Returns whether the entry has gone. That answers the reader's fetch.
  bool hand(Value entry, Address address, PeerId reader);
  std::vector<uint64_t> choose(Value entry, PeerId reader);
  bool may_go(uint64_t number);
  void lend(Value& entry, PeerId reader, ByteWriter& out);
  void on_handed(ByteReader& in, PeerId from);
  void on_received(ByteReader& in, PeerId from);

  Tables& tables_;
  Packer& packer_;
  Unpacker& unpacker_;
  machine::Bales& bales_ = tables_.machine.bales();
  absl::flat_hash_map<PeerId, Run> runs_;
};

}  // namespace lazuli::graph
