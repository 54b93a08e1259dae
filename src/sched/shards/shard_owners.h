// The nodes that can be lent shards, as one node sees them. The loop's; not thread-safe.
//
// A loan must not overtake the run itself, so a node owns nothing until it has answered a roll call:
//
//     unknown --a round needs owners--> called --Present--> present
//                                         ^                    |
//                                         '-------- lost ------'      a call is repeated, ever less often
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <vector>

#include "sched/members/roster.h"
#include "sched/shards/shard_messages.h"

namespace lazuli::sched {

class ShardOwners {
 public:
  ShardOwners(const net::Peer& self, ShardLinks& links) : self_(self), links_(links) {}

  void set_roster(const Roster& roster) { roster_ = roster; }
  [[nodiscard]] bool has_roster() const { return roster_.has_value(); }
  void on_present(const net::Peer& peer) { nodes_[peer] = {.is_present = true}; }
  void on_peer_lost(const net::Peer& peer, Time now);

  // Calls those that are not present. Returns until when a round should wait for them, which only the first
  // does.
  Time call(Time now);
  [[nodiscard]] bool is_able(const net::Peer& peer) const;
  // One for each shard.
  [[nodiscard]] std::vector<net::Peer> assign(size_t shards) const;

 private:
  struct Node {
    bool is_present = false;
    Time next_call{};
    Duration gap = 10ms;
  };

  net::Peer self_;
  ShardLinks& links_;
  std::optional<Roster> roster_;
  std::map<net::Peer, Node> nodes_;
  std::optional<Time> patient_until_;
};

}  // namespace lazuli::sched
