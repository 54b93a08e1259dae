// A search through all that has grown from a node's copies, which finds the names of thunks that are under
// way. Every node grows the same structure, so a copy's address and a path name a thunk on all of them. See
// Note [Paths].
//
// It is the loop's, with the evaluators stopped, and must not outlast a collection.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "graph/hints/copies/thunk_copies.h"
#include "graph/names/tables.h"
#include "graph/repair/paths.h"

namespace lazuli::graph {

class GrownNames {
 public:
  struct Name {
    ThunkCopies::Copy copy;
    Path path;
  };

  // Goes breadth-first, until it meets `wanted` or has visited so many objects.
  GrownNames(Tables& tables, ThunkCopies& thunks, Value wanted, int64_t most_objects);

  // Of the objects on its paths.
  [[nodiscard]] std::vector<heap::Handle> handles() const;
  // Whether it had met all that there is when it ended.
  [[nodiscard]] bool is_whole() const { return is_whole_; }
  [[nodiscard]] int64_t objects_met() const { return std::ssize(visits_); }
  [[nodiscard]] bool has_met(Value object) const {
    return std::ranges::find(visits_, object, &Visit::object) != visits_.end();
  }
  [[nodiscard]] std::optional<Name> name_of(Value blackhole) const;
  // Whether its path leads through data that has its home here, and which the copy may only have found.
  [[nodiscard]] bool is_below_own_data(Value blackhole) const;

 private:
  struct Visit {
    Value object;
    uint32_t parent;  // Itself, for a copy.
    uint64_t step;
  };

  Tables& tables_;
  ThunkCopies& thunks_;
  std::vector<ThunkCopies::Copy> copies_;  // Their values are the first visits.
  std::deque<Visit> visits_;
  absl::flat_hash_map<uint64_t, Visit> blackholes_;
  bool is_whole_ = false;
};

}  // namespace lazuli::graph
