// Remembers which objects of this heap the links of long routes have led to. The elements of a lost list
// share most of their routes, so each then needs a path only from the last such object. Not thread-safe. Its
// references are weak.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>

#include "graph/names/tables.h"

namespace lazuli::graph {

class Waypoints : private heap::Roots {
 public:
  explicit Waypoints(Tables& tables) : tables_(tables) { tables_.heap.add_roots(this); }
  Waypoints(const Waypoints&) = delete;
  Waypoints& operator=(const Waypoints&) = delete;
  ~Waypoints() override { tables_.heap.remove_roots(this); }

  // As Routes::anchor, but for a first anchor in this heap it may give an evaluated object on the way.
  std::optional<Anchor> anchor(Value route, size_t number);

 private:
  static constexpr size_t kLeastLinksPerPlace = 8;

  struct Place {
    Value value;
    size_t way = 0;
  };

  void cut(Value route);
  void make_room();
  void sweep(heap::Collector& collector) override;

  Tables& tables_;
  absl::flat_hash_map<uint64_t, Place> places_;  // By the bits of a link.
  size_t links_per_place_ = kLeastLinksPerPlace;
};

}  // namespace lazuli::graph
