// Fetched copies that can become placeholders again. Each keeps what its placeholder had: the source, the
// hold and the route. So the source keeps the original for as long as the copy lives. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <vector>

#include "graph/names/placeholders.h"
#include "heap/heap.h"

namespace lazuli::graph {

class Copies {
 public:
  Copies(heap::Heap& heap, Placeholders& placeholders) : heap_(heap), placeholders_(placeholders) {}

  // Takes over the hold that `record` names. `copy` is the root of the packet that answered it.
  void add(Value copy, const Placeholder& record, Value route);
  // Makes every copy a placeholder, with a major collection. What tasks have in hand stays, and so do
  // the `spared`, whose addresses must go on leading to them. It makes the other `substitutions` too.
  void evict(const absl::flat_hash_set<uint64_t>& spared,
             std::vector<heap::Heap::Substitution> substitutions);
  // Those that the peer kept are this node's own from now on.
  void on_peer_lost(PeerId peer);
  [[nodiscard]] size_t size() const { return young_.size() + old_.size(); }
  // Calls `visit` with the record and the value of each.
  template <typename Visit>
  void for_each(const Visit& visit) const {
    for (const Copy& copy : old_) visit(copy.record, copy.value);
    for (const Copy& copy : young_) visit(copy.record, copy.value);
  }

  // A step of a collection, before recipes are traced.
  void sweep(const heap::Collector& collector);

 private:
  struct Copy {
    Value value;  // Weak.
    Placeholder record;
    heap::Handle route;
  };

  heap::Heap& heap_;
  Placeholders& placeholders_;
  std::vector<Copy> young_;
  std::vector<Copy> old_;
};

}  // namespace lazuli::graph
