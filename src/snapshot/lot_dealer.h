// Deals the lots of a part that is spilled as it loads between its host and its annexes. For one thread.
//
// Note [Annexes]
// A part that fits no node, in memory and on disk together, gets *annexes*: other nodes that each keep some
// of its lots, as if they had been deposited there. The host and the annexes all run the same Overflow on the
// same frames, so they agree on the lots with no message. The host makes a stand-in for each lot that is not
// its own, and an annex drops all but its lots. The two are joined like any import and export.
//
// No node could hold all the frames meanwhile. So each reads the files twice. The first time it keeps those
// that are not opaque, which is all that Overflow's survey needs. The second time it keeps the opaque ones
// that it has been dealt.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>
#include <vector>

#include "machine/machine.h"

namespace lazuli::snapshot {

// Keeper 0 is the host, and the annexes follow.
struct Split {
  std::vector<uint64_t> annex_bytes;
  size_t own_keeper = 0;
};

// A Remote that nothing resolves but a CrossingsJoiner.
Value make_stand_in(machine::Machine& machine);

class LotDealer {
 public:
  struct Lot {
    uint64_t name = 0;
    size_t keeper = 0;
    Value value;  // A stand-in at the host, and a receipt at an annex.
  };

  LotDealer(machine::Machine& machine, Split split) : machine_(machine), split_(std::move(split)) {}

  [[nodiscard]] bool is_host() const { return split_.own_keeper == 0; }

  // All keepers must make the same calls. The host gets what no annex has room for.
  void deal(uint64_t name, size_t weight_bytes);
  [[nodiscard]] bool is_own(uint64_t name) const { return keeper_of(name) == split_.own_keeper; }

  // Both give what stands for the lot. The first is for its own.
  Value store(uint64_t name, std::string_view bytes, size_t weight_bytes);
  Value leave(uint64_t name);

  // Those that must be joined. They are valid until the next collection.
  std::vector<Lot> take_shared() { return std::move(shared_); }

 private:
  [[nodiscard]] size_t keeper_of(uint64_t name) const;

  machine::Machine& machine_;
  Split split_;  // With the bytes that are left.
  absl::flat_hash_map<uint64_t, size_t> annexes_;
  std::vector<Lot> shared_;
};

}  // namespace lazuli::snapshot
