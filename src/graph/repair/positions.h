// Where each object of a packet lies from its root, and so what the route to it is. Few objects lead to a
// placeholder, so routes are made on demand. What it holds lasts until a collection. Not thread-safe.
#pragma once

#include <cstdint>
#include <vector>

#include "graph/names/routes.h"
#include "graph/names/scratch.h"
#include "graph/repair/paths.h"

namespace lazuli::graph {

class Positions {
 public:
  static constexpr uint32_t kRoot = UINT32_MAX;  // As a parent.

  Positions(Routes& routes, const CodeTable& code) : routes_(routes), code_(code) {}

  // For the roots that follow.
  void start(Value root_route);
  void set_root_route(Value route) { known_.front() = route; }
  [[nodiscard]] Value root_route() const { return known_.front(); }

  // For an object with this header, `count` steps below the parent. Those in between are no functions.
  uint32_t add(Header header, uint32_t parent, uint32_t field, uint32_t count = 1) {
    Position& position = positions_.push();
    position.header = header;
    position.parent = parent;
    position.field = field;
    position.count = count;
    position.route = parent == kRoot ? 0 : kUnknown;
    return positions_.size() - 1;
  }
  // Overrides the route that the position would give.
  void set_route(uint32_t position, Value route);
  Value route_to(uint32_t parent, uint32_t field);

 private:
  static constexpr uint32_t kUnknown = UINT32_MAX;

  struct Position {
    Header header;
    uint32_t parent;
    uint32_t field;
    uint32_t count;
    uint32_t route;  // In known_.
  };

  [[nodiscard]] uint64_t step(uint32_t parent, uint32_t field) const {
    return step_from(positions_[parent].header, field, code_);
  }

  Routes& routes_;
  const CodeTable& code_;
  Scratch<Position> positions_;
  std::vector<Value> known_;
  std::vector<uint32_t> unrouted_;
};

}  // namespace lazuli::graph
