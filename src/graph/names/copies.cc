#include "graph/names/copies.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace lazuli::graph {

// The placeholder of an overrun or a recall has no address, but holds the thunk's.
void Copies::add(Value copy, const Placeholder& record, Value route) {
  young_.push_back({copy,
                    {.address = record.address ? record.address : record.hold.address,
                     .source = record.source,
                     .was_dropped = true,
                     .hold = {.peer = record.hold.peer, .address = record.hold.address}},
                    {heap_, route}});
}

void Copies::evict(const absl::flat_hash_set<uint64_t>& spared,
                   std::vector<heap::Heap::Substitution> substitutions) {
  const auto take = [&](const Copy& copy) {
    if (spared.contains(copy.value.bits)) return false;
    substitutions.push_back({copy.value, placeholders_.make(copy.record, copy.route.get()).remote});
    return true;
  };
  std::erase_if(old_, take);
  std::erase_if(young_, take);
  if (substitutions.empty()) return;
  heap_.substitute(substitutions);
  placeholders_.remove_empty_tripwires();
}

void Copies::on_peer_lost(PeerId peer) {
  const auto is_orphan = [&](const Copy& copy) { return copy.record.hold.peer == peer; };
  std::erase_if(young_, is_orphan);
  std::erase_if(old_, is_orphan);
}

void Copies::sweep(const heap::Collector& collector) {
  std::vector<Copy> copies = std::exchange(young_, {});
  if (collector.is_major()) std::ranges::move(std::exchange(old_, {}), std::back_inserter(copies));
  for (Copy& copy : copies) {
    if (collector.survives(copy.value)) {
      (collector.is_young(copy.value) ? young_ : old_).push_back(std::move(copy));
    } else {
      placeholders_.release(copy.record.hold.peer, copy.record.hold.address);
    }
  }
}

}  // namespace lazuli::graph
