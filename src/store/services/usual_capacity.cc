#include "store/services/usual_capacity.h"

#include <algorithm>

namespace lazuli::store {

void UsualCapacity::note(const Capacity& capacity, Time now) {
  std::erase_if(past_, [&](const auto& entry) {
    const auto& [earlier, ended] = entry;
    return now >= ended + kLongestAbsence ||
           (earlier.nodes() <= capacity.nodes() && earlier.node_bytes() <= capacity.node_bytes());
  });
  past_.emplace_back(capacity, now);
}

Capacity UsualCapacity::at(Time now, Capacity present) const {
  for (const auto& [earlier, ended] : past_) {
    if (now >= ended + kLongestAbsence) continue;
    present.set_nodes(std::max(present.nodes(), earlier.nodes()));
    present.set_node_bytes(std::max(present.node_bytes(), earlier.node_bytes()));
  }
  return present;
}

}  // namespace lazuli::store
