// Where a region that is being sealed leads outwards: its bases, its exits, and an outbox's stand-ins. Its
// sealer traces it. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "graph/codec/regions/origins.h"

namespace lazuli::graph {

class WaysOut {
 public:
  // Both return the number that a piece has for it. `value` is what the mention stands for.
  uint32_t add_mention(const Region& sealed, Value value, Origin origin, uint32_t span);
  uint32_t add_exit(Value value);

  [[nodiscard]] size_t exits() const { return exits_.size(); }
  // Those that are no placeholders, and were met once, or more often.
  [[nodiscard]] size_t private_exits() const { return private_exits_; }
  [[nodiscard]] size_t shared_exits() const { return shared_exits_; }

  // Gives them to the region and its card, and completes the manifest, whose bytes have been counted.
  void hand_to(Region& region, Manifest& manifest, heap::Heap& heap);
  void trace(heap::Collector& collector);

 private:
  struct Base {
    Value card;
    uint64_t pieces = 0;  // That are mentioned.
  };
  struct Exit {
    Value value;
    bool is_private = false;
  };

  std::vector<Base> bases_;
  absl::flat_hash_map<const Region*, uint32_t> base_numbers_;
  std::vector<Exit> exits_;
  size_t private_exits_ = 0;
  size_t shared_exits_ = 0;
  std::vector<Value> stand_ins_;
  Region::StandIns places_;  // Of those.
  bool is_self_contained_ = true;
};

}  // namespace lazuli::graph
