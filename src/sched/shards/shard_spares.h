// Sends spares to their partners, asks for them back, and has them forgotten once their lease has died. See
// Note [Spares]. The calls up to has_tip() come from any evaluator, and the rest from the loop.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "graph/global_heap.h"
#include "machine/machine.h"
#include "sched/shards/letters.h"
#include "sched/shards/shard_owners.h"
#include "sched/shards/shard_plan.h"

namespace lazuli::sched {

class ShardSpares : private heap::Roots {
 public:
  ShardSpares(machine::Machine& machine, graph::GlobalHeap& heap, ShardLinks& links, Letters& letters,
              const net::Peer& self);
  ~ShardSpares() override;

  using Name = table::Spares::Name;
  // With its partner and its exchange.
  using Posted = std::tuple<net::Peer, uint64_t, Name>;

  // Gives nothing unless the spare has been posted to another node.
  std::optional<Posted> keep(const ShardPlan& plan, uint64_t exchange, Name name,
                             std::span<const table::Run> runs);
  // Once for each target of a search, which must post its past if so. See Note [Spares of the past].
  bool wants_past(const ShardPlan& plan, uint64_t exchange, uint64_t exchange_before, table::Zone zone,
                  bool may_post);
  void add_lease(Value lease, uint64_t exchange, std::shared_ptr<const ShardPlan> plan);
  // Has the pieces delivered to this node's mailbox as exchange `reply`, or that closed. Returns whether
  // either may happen.
  bool recall(uint64_t exchange, Name name, uint64_t reply);
  bool has_lease(uint64_t exchange);
  // Whether the node with the lease has said where a spare is. To recall the result uses that up.
  bool has_tip(uint64_t exchange, table::Zone zone);

  // The message that says so.
  std::optional<std::string> tip_for(uint64_t exchange, table::Zone zone, const ShardOwners& owners);
  // If it has one.
  void renew_lease(uint64_t exchange, std::shared_ptr<const ShardPlan> plan);

  // Until its partner has it or is lost, or nothing awaits it.
  bool is_on_its_way(const Posted& spare);
  void stop_awaiting(const Posted& spare);
  void on_peer_lost(const net::Peer& peer);
  // A partner is watched from before a spare leaves for it until that exchange is forgotten.
  void watch_partners();

  [[nodiscard]] bool has_news() const { return has_news_; }
  // These two need the evaluators stopped. The first is GlobalHeap::lend(), under the exchange's lease if it
  // has one by now. See Note [Leased recipes].
  std::string lend(uint64_t exchange, std::span<const Value> thunks, const net::Peer& owner);
  void step(const ShardOwners& owners);
  // These two throw Error. The first is for kSpare and kRecalled, and the second for the other kinds from
  // kSpare on.
  void on_blocks(const net::Peer& from, ShardMessage kind, std::string message);
  void on_message(const net::Peer& from, ShardMessage kind, ByteReader& in);
  [[nodiscard]] uint64_t recalled() const { return recalled_; }
  [[nodiscard]] uint64_t pasts_posted() const { return pasts_posted_; }
  // Those that were needed, and that their partners did not have.
  [[nodiscard]] uint64_t lost() const { return lost_; }

 private:
  struct Lease {
    Value object;  // Weak.
    std::shared_ptr<const ShardPlan> plan;
  };
  struct Recall {
    net::Peer partner;
    uint64_t exchange = 0;
    Name name;
    uint64_t reply = 0;
    bool is_by_tip = false;
  };

  void sweep(heap::Collector& collector) override;
  void forget(uint64_t exchange);
  void unwatch_partners(absl::FunctionRef<bool(uint64_t exchange, const net::Peer& partner)> is_done);
  void deliver(uint64_t reply, Name name, std::string_view letter);
  void on_recalled(uint64_t reply, std::string_view letter);

  machine::Machine& machine_;
  graph::GlobalHeap& heap_;
  ShardLinks& links_;
  Letters& letters_;
  const net::Peer self_;
  std::atomic<bool> has_news_ = false;
  uint64_t recalled_ = 0;
  uint64_t lost_ = 0;
  std::atomic<uint64_t> pasts_posted_ = 0;
  std::map<uint64_t, Recall> unanswered_;  // By their replies. The loop's. It watches their partners.
  std::set<std::pair<uint64_t, net::Peer>> partners_;  // With their exchanges. The loop's, and watched.

  std::mutex mutex_;
  std::map<uint64_t, Lease> leases_;
  std::vector<uint64_t> young_;
  std::vector<std::pair<uint64_t, std::shared_ptr<const ShardPlan>>> expired_;
  std::map<std::pair<uint64_t, uint64_t>, net::Peer> tips_;  // By exchange and zone.
  // Likewise. The partners that each of this node's targets rests on, unless one is lost.
  std::map<std::pair<uint64_t, uint64_t>, std::vector<net::Peer>> chains_;
  std::vector<Recall> recalls_;
  std::set<Posted> on_their_way_;
  std::vector<std::pair<uint64_t, net::Peer>> new_partners_;
};

}  // namespace lazuli::sched
