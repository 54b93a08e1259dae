#include "graph/repair/positions.h"

#include <utility>

namespace lazuli::graph {

void Positions::start(Value root_route) {
  positions_.clear();
  known_.assign(1, root_route);
}

void Positions::set_route(uint32_t position, Value route) {
  positions_[position].route = known_.size();
  known_.push_back(route);
}

Value Positions::route_to(uint32_t parent, uint32_t field) {
  // Along a run of one field, only some positions keep their route.
  constexpr size_t kMaxUnkept = 16;
  if (parent == kRoot) return root_route();
  uint32_t index = parent;
  for (; positions_[index].route == kUnknown; index = positions_[index].parent) unrouted_.push_back(index);
  Value route = known_[positions_[index].route];
  Run run;
  for (size_t i = unrouted_.size(); i > 0; --i) {
    const Position& position = positions_[unrouted_[i - 1]];
    run = {position.field, run.count + position.count};
    // A step out of a function is a run by itself.
    if (const uint64_t first = step(position.parent, position.field); first != position.field) {
      route = routes_.extend(route, {first, 1});
      --run.count;
    }
    const bool goes_on = i > 1 && step(unrouted_[i - 1], positions_[unrouted_[i - 2]].field) == run.field;
    if (goes_on && i % kMaxUnkept != 0) continue;
    if (run.count > 0) route = routes_.extend(route, std::exchange(run, {}));
    set_route(unrouted_[i - 1], route);
  }
  unrouted_.clear();
  return routes_.extend(route, {step(parent, field), 1});
}

}  // namespace lazuli::graph
