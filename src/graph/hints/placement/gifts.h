// Moves a spark's input to another node for good, so that later sparks which read it go there too. Not
// thread-safe.
//
// Note [Gifts]
// The input leaves as one cutting (see Note [Cuttings]), as if its thunk had been lent. But nothing says what
// points to it. So its top object stays, as a *husk* whose fields are placeholders. A table gives the
// placeholder for the whole, which takes the husk's place in each later spark. Placement follows that.
//
//     giver:  placeholder --> route --> entry --> tag: [ bytes, exit, ... ]
//                  | holds
//     taker:     entry --> tag: [ placeholder for the bytes, placeholder or copy, ... ]
//
// The taker fetches the bytes like any value, and opens the bale. The giver's own bale is the recipe of its
// placeholders. So if the taker is lost, the giver opens that; and if the giver is full, the recipe yields or
// is spilled. Snapshots and censuses see only loans and bales. Without the table, a spark that reads a husk
// fetches a little, and its own sparks go to the taker.
//
// Cells, blackholes and whatever has a name are exits. So are the reports of `minimise` and tables' shards.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <optional>
#include <vector>

#include "graph/codec/packets/packer.h"
#include "graph/codec/packets/unpacker.h"
#include "graph/collection/census.h"
#include "graph/hints/placement/inputs.h"
#include "graph/protocol/fetcher.h"
#include "machine/spill/cutter.h"

namespace lazuli::graph {

class Gifts final : public Component {
 public:
  Gifts(Tables& tables, Regions& regions, Copying& copying, Packer& packer, Unpacker& unpacker,
        Fetcher& fetcher, const Census& census)
      : tables_(tables),
        regions_(regions),
        copying_(copying),
        packer_(packer),
        unpacker_(unpacker),
        fetcher_(fetcher),
        census_(census) {}

  // Returns how many bytes of the heap have left, which is 0 if none could. The spark's loan should follow.
  size_t give(Value spark, Value sibling, PeerId to, size_t most_bytes);
  // Puts placeholders in place of the husks that a spark reads.
  void redirect(Value spark, int depth = 0);
  // Forgets the husks that have been collected.
  void step();
  // Throws Error on malformed input.
  void on_item(ByteReader& in, PeerId from);
  // For the next one. It is 0 until the last has been opened.
  size_t room_bytes();

  void on_peer_lost(PeerId /*peer*/) override {}
  void shed() override;
  void save(Exports& /*exports*/) override {}

 private:
  bool stays(Value object, Header top);
  // The placeholder for a husk, or else the value itself.
  [[nodiscard]] Value whole_of(Value value) const;
  // Gives a placeholder for each of its entries.
  std::vector<Value> send(const machine::Cutting& cutting, PeerId to);

  Tables& tables_;
  Regions& regions_;
  Copying& copying_;
  Packer& packer_;
  Unpacker& unpacker_;
  Fetcher& fetcher_;
  const Census& census_;
  Inputs inputs_{tables_.heap};
  SizeEstimate estimate_;
  std::optional<machine::Cutter> cutter_;              // It keeps its buffers.
  absl::flat_hash_map<Address, heap::Handle> wholes_;  // By their husks' addresses.
  uint64_t collections_ = 0;                           // The major ones, at the last step.
  heap::Handle arriving_;
};

}  // namespace lazuli::graph
