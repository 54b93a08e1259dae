// One node's part in a census: finds which of the holds that it has on other nodes are still of use. A hold
// is of use if its placeholder or copy can be reached without passing a doubted hold. Not thread-safe.
//
// Only a major collection sees all the roots, so only that is exact. Between collections, walks from newly
// confirmed holds find most of what the next one would, at the cost of what they reach for the first time.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <bitset>
#include <cstdint>
#include <map>
#include <tuple>
#include <vector>

#include "graph/hints/copies/thunk_copies.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

class Claims {
 public:
  using ByHolder = std::map<PeerId, std::vector<Address>>;

  Claims(Tables& tables, ThunkCopies& thunks) : tables_(tables), thunks_(thunks) {}

  // Forgets all, at the end of a census.
  void reset();
  // A step of a major collection, before any doubted hold is traced.
  void note_unreached(const heap::Collector& collector);
  void walk_from(Value value);
  // The holds of use that have not been claimed yet. Every holder is listed, if only with none.
  ByHolder take();
  // Whether this node may hold anything on another.
  [[nodiscard]] bool has_holds() const {
    return tables_.placeholders.size() + tables_.copies.size() + thunks_.size() > 0;
  }
  // Whether any hold may yet be claimed.
  [[nodiscard]] bool has_unreached() const { return !unreached_.empty(); }

 private:
  using Key = std::tuple<PeerId, PeerId, uint64_t>;  // The holder and the address.

  static constexpr int kPageShift = 12;
  using Marks = std::bitset<(size_t{1} << kPageShift) / sizeof(uint64_t)>;

  template <typename Visit>
  void for_each_hold(const Visit& visit) const;
  [[nodiscard]] bool is_marked(Value object) const;

  Tables& tables_;
  ThunkCopies& thunks_;
  absl::flat_hash_set<Key> unreached_;
  absl::flat_hash_set<Key> claimed_;
  // By place in memory. A young object may inherit a mark, which only leads to a needless claim.
  absl::flat_hash_map<uint64_t, Marks> marks_;
};

}  // namespace lazuli::graph
