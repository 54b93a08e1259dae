// The anchors and paths that this node's repairs are waiting for. Not thread-safe.
//
// Probes find a cycle of waits only if it comes back to the same placeholder. But a full node drops the
// copies that a walk has passed, and each new mention of a lost value has a new address. So a cycle of
// repairs can meet a new placeholder each time round, and never close. Those placeholders all try the same
// way, and it counts as failed for any beyond the first few.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "graph/names/placeholders.h"
#include "graph/names/routes.h"

namespace lazuli::graph {

class OpenWays {
 public:
  explicit OpenWays(Placeholders& placeholders) : placeholders_(placeholders) {}

  // Returns whether the record may ask the anchor, which it must then do at once.
  bool try_open(const Placeholder& record, const Anchor& anchor);

 private:
  struct Asker {
    Id id = 0;
    uint64_t failures = 0;  // More, once it has gone on to another way.
  };
  using Askers = absl::InlinedVector<Asker, 1>;

  void drop_finished(Askers& askers);

  Placeholders& placeholders_;
  absl::flat_hash_map<size_t, Askers> askers_;  // By a hash of the way. A collision costs only that way.
  size_t sweep_size_ = 0;
};

}  // namespace lazuli::graph
