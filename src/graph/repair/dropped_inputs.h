// The values that have lost their addresses at the root, since only recipes reach them. Not thread-safe. Its
// references are weak.
//
// A borrower takes the root to have its own input still. So it may send a copy of a thunk with only the
// address of a variable, to which no path leads. The value that the recipe keeps is then that placeholder's
// route.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <utility>
#include <vector>

#include "graph/names/address.h"
#include "heap/collector.h"

namespace lazuli::graph {

class DroppedInputs {
 public:
  [[nodiscard]] std::optional<Value> find(Address address) const {
    for (const Values* values : {&young_, &old_}) {
      if (const auto found = values->find(address); found != values->end()) return found->second;
    }
    return std::nullopt;
  }
  void clear() {
    Values().swap(young_);
    Values().swap(old_);
  }
  [[nodiscard]] size_t bytes() const {
    return (young_.capacity() + old_.capacity()) * sizeof(Values::value_type);
  }

  // The steps of a collection: before recipes are traced, and after.
  void add(Address address, Value unreached) { unreached_.emplace_back(address, unreached); }
  void sweep(const heap::Collector& collector) {
    std::vector<std::pair<Address, Value>> all = std::exchange(unreached_, {});
    all.insert(all.end(), young_.begin(), young_.end());
    young_.clear();
    if (collector.is_major()) {
      all.insert(all.end(), old_.begin(), old_.end());
      clear();
    }
    for (auto [address, value] : all) {
      if (collector.survives(value) && value.is_evaluated() && !value.is_immediate())
        (collector.is_young(value) ? young_ : old_)[address] = value;
    }
  }

 private:
  using Values = absl::flat_hash_map<Address, Value>;

  Values young_;
  Values old_;
  std::vector<std::pair<Address, Value>> unreached_;
};

}  // namespace lazuli::graph
