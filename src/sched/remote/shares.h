// Says which node gets each spark of a round. The loop's; not thread-safe.
//
// Note [Shares]
// A *round* is a list of sparks that is as long as the last one of its code, in a job that moves large
// values. Its maker does not wait for thieves. It cuts the list into one range for each node, its *share*,
// and sends each as one loan. Every node would cut it alike, so the same sparks go to the same node in each
// round, whoever makes it. That node then has their shards, and knows which parts of the others' results they
// read. A node that runs out of work steals from the shares of others, as from any list.
//
// A node that is draining or slow *declines* shares, until it next asks for work.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "net/peer.h"

namespace lazuli::sched {

class Shares {
 public:
  using Node = std::optional<net::Peer>;  // Nothing stands for this one.

  // The nodes that take the job's work. One that has not said how wide it is counts as wide as this one.
  void set_nodes(const std::vector<net::Peer>& nodes, const net::Peer& self, size_t own_width);
  // A width of 0 declines.
  void set_width(const net::Peer& node, size_t width);

  // Of all the nodes together.
  [[nodiscard]] size_t width() const;
  // A node for each spark of a round. There must be some width.
  std::vector<Node> cut(size_t length);
  [[nodiscard]] uint64_t rounds() const { return rounds_; }

 private:
  net::Peer self_;
  std::map<net::Peer, size_t> widths_;
  uint64_t rounds_ = 0;
};

}  // namespace lazuli::sched
