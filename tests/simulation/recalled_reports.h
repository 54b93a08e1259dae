// Finds the only thunks that may have two values: the sparks of `minimise` whose loans have been repaired.
//
// Such a spark gives a report of how far it got, which depends on timing, and both its borrower and its
// lender may finish it. Every version is true, only one is ever read, and no program can see it: see
// lib/Lazuli/Search/Pass.hs.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>

#include "code/executable.h"
#include "graph/address.h"
#include "graph/global_heap.h"
#include "graph/tables/slab.h"

namespace lazuli::simulation {

inline uint64_t place_of(uint64_t run, const net::Peer& origin, uint64_t slot) {
  return absl::HashOf(run, origin, slot);
}

class RecalledReports {
 public:
  explicit RecalledReports(const code::Executable& executable);

  [[nodiscard]] bool are_possible() const { return !codes_.empty(); }
  // Call it for every heap, after every event.
  void follow_loans(uint64_t run, graph::GlobalHeap& heap);
  [[nodiscard]] bool has(uint64_t place) const { return recalled_.contains(place); }

 private:
  struct Lender {
    uint64_t repairs = 0;
    absl::flat_hash_map<graph::Address, graph::Id> awaited;  // With the placeholder that each last had.
  };

  bool is_report(Value recipe);

  absl::flat_hash_set<uint64_t> codes_;           // Hashes of a block and an offset.
  absl::flat_hash_map<uint32_t, bool> verdicts_;  // By the address of a code.
  absl::flat_hash_map<uint64_t, Lender> lenders_;
  absl::flat_hash_set<uint64_t> recalled_;
};

}  // namespace lazuli::simulation
