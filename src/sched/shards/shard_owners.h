// The nodes that can be lent shards, and how many each should have, as one node sees them. The loop's; not
// thread-safe.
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

#include "policy/owner_speeds.h"
#include "sched/members/roster.h"
#include "sched/shards/shard_messages.h"
#include "sched/shards/shard_plan.h"

namespace lazuli::sched {

class ShardOwners {
 public:
  // `memory_bytes` is the job's limit on this node.
  ShardOwners(const net::Peer& self, ShardLinks& links, size_t threads, size_t memory_bytes);

  void set_roster(const Roster& roster) { roster_ = roster; }
  [[nodiscard]] bool has_roster() const { return roster_.has_value(); }
  [[nodiscard]] const net::Peer& root() const { return roster_ ? roster_->root() : self_; }
  void on_roll_call(const net::Peer& from);
  // Throws Error.
  void on_present(const net::Peer& peer, ByteReader& in);
  void on_peer_lost(const net::Peer& peer, Time now);

  // Calls those that are not present. Returns until when a round should wait for them, which only the first
  // does.
  Time call(Time now);
  [[nodiscard]] bool is_able(const net::Peer& peer) const;
  // One for each shard.
  std::vector<net::Peer> assign(size_t shards);
  // After an exchange that this node has made. There is a delivery for each node of the plan, without its
  // share. `bytes` is what this node holds.
  void learn(const ShardPlan& plan, size_t shards, std::vector<policy::Delivery> deliveries, size_t bytes,
             Time now);

 private:
  struct Node {
    bool is_present = false;
    Time next_call{};
    Duration gap = 10ms;
    size_t threads = 0;
    size_t memory_bytes = 0;
    double speed = 0;
    std::vector<double> lateness;  // Since the last judgement.
    Time retrial = kNever;
    int trials = 0;
  };

  void judge(policy::Evidence evidence);

  net::Peer self_;
  ShardLinks& links_;
  std::optional<Roster> roster_;
  std::map<net::Peer, Node> nodes_;
  std::optional<Time> patient_until_;
  std::map<size_t, std::vector<size_t>> places_;  // The last answer for each number of shards.
  std::vector<double> shares_;                    // Likewise, by place.
  double table_bytes_ = 0;
  size_t unjudged_exchanges_ = 0;
  Duration unjudged_time_{};
};

}  // namespace lazuli::sched
