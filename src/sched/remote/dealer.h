// Evens out the shards of a program that works in rounds. The loop's; not thread-safe.
//
// Note [Dealing]
// Each spark of a round goes to the node that has its shard, and a thief seldom gains by taking one, since
// the shard is dearer to move than one spark to run. But a shard that has moved stays, and saves as much in
// every later round. So the maker of a list counts where its shards are. If a node has far more than its
// share, the surplus moves with the sparks of the next such list. If the one after is as uneven, the sparks
// only read their shards, and it tries again ever more seldom.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "net/peer.h"

namespace lazuli::sched {

class Dealer {
 public:
  using Node = std::optional<net::Peer>;  // Nothing stands for this one.

  static constexpr size_t kMostShards = 4096;

  explicit Dealer(size_t evaluators) : widths_{{Node{}, evaluators}} {}

  // Only nodes that have asked for work are given shards.
  void on_thief(const net::Peer& thief, size_t evaluators);
  void keep_only(absl::FunctionRef<bool(const net::Peer&)> takes_work);

  // Where the next spark of a list is to run, whose shard is at `home`.
  Node deal(uint32_t code, const Node& home);
  // Shards move with the next list only if that `is_worthwhile`.
  void end_list(uint32_t code, bool is_worthwhile);

  // Lists that had shards on several nodes.
  [[nodiscard]] uint64_t spread_lists() const { return spread_lists_; }

 private:
  struct Round {
    std::vector<Node> homes;  // Of this list so far.
    std::multimap<Node, Node> moves;
    bool has_moved = false;
    uint64_t uneven = 0;  // Lists in a row, of those with which nothing moved.
  };

  std::map<Node, size_t> widths_;
  uint64_t spread_lists_ = 0;
  absl::flat_hash_map<uint32_t, Round> rounds_;  // By code.
};

}  // namespace lazuli::sched
