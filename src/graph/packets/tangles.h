// Tells a dense graph from a list or a tree, by a look at a few of its objects. Not thread-safe.
//
// Note [Tangles]
// A depth-first packet of a list or a tree is cut in few places. One of a dense graph leaves about a
// reference for each object, and a reference costs both nodes as much as fifty copies. Its pieces also point
// into each other, so each object would need an address. So a tangle is not cut: whoever fetches any part
// gets all that this reaches, in one packet.
#pragma once

#include "graph/packets/walk.h"
#include "graph/tables/directory.h"

namespace lazuli::graph {

class Tangles {
 public:
  explicit Tangles(const Directory& directory) : directory_(directory) {}

  // Whether a depth-first walk from here soon has hundreds of objects unfinished. It must meet no thunk or
  // placeholder, and nothing that the reader has: it may have the rest too, without addresses.
  bool starts_at(Value root, PeerId reader);

 private:
  const Directory& directory_;
  Walk walk_;
};

}  // namespace lazuli::graph
