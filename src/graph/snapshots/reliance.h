// What one part of a snapshot counts on other parts for. See Note [Doubts]. It changes nothing.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "graph/names/address.h"
#include "graph/snapshots/innards.h"
#include "heap/heap.h"
#include "net/peer.h"

namespace lazuli::graph {

struct Placeholder;

class Reliance {
 public:
  // `remotes` are those that the part reaches other than through a recipe.
  Reliance(const Innards& heap, std::span<const Value> remotes);

  // Whether some value is known to be on no node, and can at best be repaired.
  [[nodiscard]] bool has_gap() const { return sources_.contains(kNoPeer); }
  // The nodes that have the other values, or keep them alive.
  [[nodiscard]] std::vector<net::Peer> sources() const;
  // The nodes that may count on this one for values which it no longer keeps for them.
  [[nodiscard]] std::vector<net::Peer> deserted() const;

 private:
  void add_placeholder(const Placeholder& record);
  void add_region(Value card);

  Tables& tables_;
  const Severances& severances_;
  std::set<PeerId> sources_;
};

}  // namespace lazuli::graph
