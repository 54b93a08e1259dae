// The last plan that this node has sent to each other node, and had from it. A plan grows with the cluster,
// and goes to all of it, but is mostly the same as the one before. Then one byte stands for it. The loop's.
#pragma once

#include <map>
#include <memory>

#include "sched/shards/shard_plan.h"

namespace lazuli::sched {

class KnownPlans {
 public:
  // The message must be urgent, so that it keeps its order.
  void write(const std::shared_ptr<const ShardPlan>& plan, const net::Peer& to, ByteWriter& out);
  // Null if it stands for one that was lost with a link. Throws Error.
  std::shared_ptr<const ShardPlan> read(const net::Peer& from, ByteReader& in);
  void on_peer_lost(const net::Peer& peer) {
    sent_.erase(peer);
    received_.erase(peer);
  }

 private:
  std::shared_ptr<const ShardPlan> last_given_;
  std::shared_ptr<const ShardPlan> last_distinct_;  // The first that was equal to that.
  ByteWriter last_bytes_;
  std::map<net::Peer, std::shared_ptr<const ShardPlan>> sent_;
  std::map<net::Peer, std::shared_ptr<const ShardPlan>> received_;
};

}  // namespace lazuli::sched
