// Starts the shards that one node has been lent, and evens out an exchange's sources. The loop's.
//
// A target must run where its mail is, but a source can run on any node that has the plan. So a node whose
// sources have ended offers help. The offer goes from node to node, until one lends sources that it has not
// begun.
//
//     helper --Offer--> a node with none to spare --Offer--> a node that lags --Share--> helper
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "graph/global_heap.h"
#include "policy/owner_speeds.h"
#include "sched/scheduler.h"
#include "sched/shards/shard_messages.h"
#include "sched/shards/shard_plan.h"
#include "table/courier.h"

namespace lazuli::sched {

// What one node knows of an exchange. Evaluators count its sources down.
struct OpenExchange {
  const uint64_t number;
  const std::shared_ptr<const ShardPlan> plan;
  const table::Role role;
  const Rank rank;  // Of its maker.
  const Time opened_at;
  std::atomic<int64_t> unfinished = 0;
  std::set<net::Peer> lost;  // Of its plan's nodes. It changes only while the evaluators are stopped.
  size_t shards = 0;  // On its maker, which keeps these for each node of the plan, under the courier's mutex.
  std::vector<policy::Delivery> deliveries;
  // These two are the loop's.
  std::vector<Stamp> sources;
  size_t shared = 0;
};

class ShardTasks {
 public:
  ShardTasks(machine::Machine& machine, Tasks& tasks, graph::GlobalHeap& heap, ShardLinks& links,
             const net::Peer& self)
      : machine_(machine), tasks_(tasks), heap_(heap), links_(links), self_(self) {}

  // These three need the evaluators stopped.
  std::vector<Stamp> start(std::span<const Value> thunks, table::Role role, const Rank& maker);
  void start_sources(std::span<const Value> thunks, OpenExchange& exchange);
  void answer_offers(Time now);

  void on_sources_ended(const std::shared_ptr<OpenExchange>& exchange, Time now);
  // Returns whether answer_offers() is due. Throws Error.
  bool on_offer(const std::shared_ptr<OpenExchange>& exchange, ByteReader& in);

  [[nodiscard]] uint64_t shared() const { return shared_; }

 private:
  struct Offer {
    std::shared_ptr<OpenExchange> exchange;
    uint64_t helper = 0;  // Its index among the plan's nodes.
    uint64_t hops = 0;
  };

  void pass_on(const Offer& offer);
  bool share(const Offer& offer, Time now);

  machine::Machine& machine_;
  Tasks& tasks_;
  graph::GlobalHeap& heap_;
  ShardLinks& links_;
  const net::Peer self_;
  std::vector<Offer> offers_;
  uint64_t started_ = 0;
  uint64_t shared_ = 0;
};

}  // namespace lazuli::sched
