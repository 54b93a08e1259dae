// Gives objects digests for names, and holds them weakly. A name passes from a thunk to its value, but not to
// a failure, which may stand for many different values. Its owner is a Roots. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "heap/heap.h"
#include "machine/failure.h"
#include "memo/digest.h"

namespace lazuli::graph {

using memo::Digest;

class ObjectNames {
 public:
  explicit ObjectNames(const heap::Heap& heap) : heap_(heap) {}

  [[nodiscard]] const Digest* find(Value object) const {
    const Map& map = heap_.is_young(object) ? young_ : old_;
    const auto found = map.empty() ? map.end() : map.find(object.bits);
    return found == map.end() || machine::is_failure(object) ? nullptr : &found->second;
  }
  // Of two names it keeps the lesser, as every node does.
  void add(Value object, Digest name) { add(heap_.is_young(object) ? young_ : old_, object, name); }
  // Calls `visit` with each object and its name, in no order.
  template <typename Visit>
  void for_each(const Visit& visit) const {
    for (const Map* map : {&young_, &old_}) {
      for (const auto& [bits, name] : *map) visit(Value{bits}, name);
    }
  }
  void clear() {
    Map().swap(young_);
    Map().swap(old_);
  }
  // A map is about half full. Its capacity depends on its hash's seed, so a simulation would not repeat.
  [[nodiscard]] size_t bytes() const { return 2 * (young_.size() + old_.size()) * sizeof(Map::value_type); }

  // Calls `moved` for each name whose object has moved or died, in no order.
  template <typename Moved>
  void sweep(const heap::Collector& collector, const Moved& moved) {
    std::vector<std::pair<Value, Digest>> movers;
    const auto leaves = [&](const Map::value_type& each) {
      Value object{each.first};
      const bool lives = collector.survives(object) && !object.is_immediate();
      if (lives && object.bits == each.first) return false;
      if (lives) movers.emplace_back(object, each.second);
      moved(each.second);
      return true;
    };
    absl::erase_if(young_, leaves);
    if (young_.empty()) Map().swap(young_);
    if (collector.is_major()) absl::erase_if(old_, leaves);
    for (const auto& [object, name] : movers) add(collector.is_young(object) ? young_ : old_, object, name);
    if (collector.is_major() && old_.size() < old_.capacity() / 4) old_.rehash(0);
  }

 private:
  using Map = absl::flat_hash_map<uint64_t, Digest>;

  static void add(Map& map, Value object, Digest name) {
    Digest& kept = map.try_emplace(object.bits, name).first->second;
    kept = std::min(kept, name);
  }

  const heap::Heap& heap_;
  Map young_;
  Map old_;
};

}  // namespace lazuli::graph
