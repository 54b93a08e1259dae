// Finds the sparks that should go to their data. Not thread-safe.
//
// A spark goes to another node if that is where its absent inputs are: the thunks that were lent, and the
// values that have come only in part. An input that two unfinished sparks of one code use is
// shared, and draws no more, since it is better copied once than made the place of all the work.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <tuple>

#include "graph/tables.h"

namespace lazuli::graph {

class Placement {
 public:
  explicit Placement(Tables& tables) : tables_(tables) {}

  // Gives kNoPeer if the spark may as well run anywhere. `sibling` is another spark of its list, or an
  // immediate.
  PeerId place(Value spark, Value sibling);

 private:
  struct Input {
    Entry entry = kNoEntry;
    PeerId place = kNoPeer;
  };
  struct Use {
    Address spark;
    bool is_shared = false;
  };

  [[nodiscard]] Input absent(Value value, bool is_borrowed) const;
  bool draws(Entry input, Value spark);

  Tables& tables_;
  absl::flat_hash_map<std::tuple<PeerId, uint64_t, uint32_t>, Use>
      uses_;  // By the input's address and the spark's code.
  size_t prune_at_ = 0;
};

}  // namespace lazuli::graph
