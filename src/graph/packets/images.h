// The packets of tangles that this node has lately sent or received, to be sent again as they are. A tangle
// takes many times longer to pack than to send, and its readers tend to come together. Not thread-safe.
//
// An image is a packet that holds no reference and spells out every peer, so it means the same on any link.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "base/time.h"
#include "graph/address.h"

namespace lazuli::graph {

class Images {
 public:
  struct Image {
    std::vector<Address> addresses;  // All that it gives to objects. The first is its root's.
    std::string bytes;               // Without the packet's number.
    Time used_at;
  };

  explicit Images(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // The oldest make room for it.
  void add(Image image);
  // Gives null if there is none. What it returns lasts until the next call.
  const Image* use(Address root, Time now);
  // Drops those that nobody has asked for lately. Returns when to call it again.
  Time step(Time now);
  void clear() { images_.clear(); }

 private:
  size_t limit_bytes_;
  std::vector<Image> images_;  // The oldest is first.
};

}  // namespace lazuli::graph
