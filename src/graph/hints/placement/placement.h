// Finds the sparks that should go to their data. Not thread-safe.
//
// A spark is smaller than its input, so it goes to the node that has most of that (see Inputs). What is here
// is counted, and what is elsewhere weighs as much as its references say. A thunk that was lent, and any
// other placeholder that the spark holds directly, may be of any size.
//
// An input that two unfinished sparks of one code use is shared, and draws no more, since it is better copied
// once than made the place of all the work. For the same reason a chain of unfinished sparks draws only its
// first link.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "graph/codec/regions/regions.h"
#include "graph/hints/placement/inputs.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

class Placement {
 public:
  Placement(Tables& tables, Regions& regions) : tables_(tables), regions_(regions) {}

  // Gives kNoPeer if the spark may as well run here. `sibling` is another spark of its list, or an immediate.
  // `sender` has just sent the spark here for its data, or is kNoPeer.
  PeerId place(Value spark, Value sibling, PeerId sender);
  // This node lends plots. See Note [Sowing].
  void on_sown() { has_sown_ = true; }
  // Whether one of its inputs is being evaluated, here or by a borrower.
  bool would_wait(Value spark, Value sibling);

 private:
  using Name = std::pair<Address, uint32_t>;  // With a piece, if it is a region's.

  // What one node has of a spark's input.
  struct Share {
    PeerId place = kNoPeer;
    size_t bytes = 0;
    Name first;  // Stands for all of it.
  };
  struct Use {
    Address spark;
    bool is_shared = false;
  };

  // The thunk that this node has lent, if the only input here has nothing else of any size.
  [[nodiscard]] std::optional<Value> lone_seed() const;
  // The node that has the rest, if the only input here is the top of a sown spark's result. Or kNoPeer.
  [[nodiscard]] PeerId maker_of_input() const;
  [[nodiscard]] bool may_follow(PeerId home, bool is_lent) const;
  // Returns the bytes that are here. A placeholder of no known size weighs `unknown_bytes`.
  size_t count(Value remote, size_t unknown_bytes);
  // Returns whether the object stands for a piece of another node's region.
  bool count_decoded(Value object);
  void add(PeerId home, size_t bytes, Name name);
  // Goes on through `pending_`, and returns the bytes that it found here.
  size_t weigh(size_t objects);
  bool draws(Name input, Value spark);

  Tables& tables_;
  Regions& regions_;
  Inputs inputs_{tables_.heap};
  bool has_sown_ = false;
  // Of the spark in hand.
  bool is_borrowed_ = false;
  PeerId sender_ = kNoPeer;
  uint32_t code_ = 0;     // Its number.
  bool is_link_ = false;  // It reads an unfinished spark of its own code.
  absl::InlinedVector<Share, 4> shares_;
  std::vector<Value> pending_;
  size_t next_pending_ = 0;

  absl::flat_hash_map<std::pair<Name, uint32_t>, Use> uses_;  // By the input's name and the spark's code.
  absl::flat_hash_set<Address> links_;                        // Those that have been sent after another.
  size_t prune_at_ = 0;
};

}  // namespace lazuli::graph
