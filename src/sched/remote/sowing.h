// Spreads a tree that is kept over all nodes, finely, as it first grows. The loop's; not thread-safe.
//
// Note [Sowing]
// Thieves take large subtrees, and each later walk goes where they grew. So a busy part of a tree would lie
// on a few nodes, and every walk would wait for those. Instead, sparks' weights (see Note [Weights]) cut the
// tree into equal *plots*, many for each node, and the nodes get them in turn. Any part that has a plot for
// each node then lies on all of them alike. No data moves, and nobody needs to know which parts are busy.
//
// Only the root can tell that a tree is kept: what other nodes have grown lives until its lenders next
// collect, needed or not. Once its heap grows by its own work, and keeps that, it tells all nodes through the
// roster, which invites them. Each then sends every waiting spark that weighs a plot or more, and has no
// input to speak of, to the node of its first plot. The rank carries the plot's size and number, so that node
// sows the spark's own sparks in turn, and keeps one plot. In a binary tree a node so sends to one other for
// each level. From then on a node also sows when it sees such growth itself, as it does where a lost part
// grows again.
//
// A sown spark is an ordinary loan. It may be stolen, which gives fast nodes more of the tree, and it comes
// back if its node is lost. The plots of a node that declines, as a full or slow one does, stay with their
// sender. A snapshot forgets which ranks were sown, and the restored nodes find out again.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "net/peer.h"
#include "sched/local/spark_queue.h"
#include "sched/members/roster.h"
#include "sched/remote/growth_meter.h"

namespace lazuli::sched {

class Scheduler;

class Sowing {
 public:
  explicit Sowing(Scheduler& scheduler) : scheduler_(scheduler) {}

  // `nodes` are those of it that take work.
  void set_roster(const Roster& roster, std::vector<net::Peer> nodes, const net::Peer& self);
  void set_declines(const net::Peer& node, bool declines);
  void on_data_received(size_t bytes) { meter_.on_received(bytes); }
  // From any evaluator: sparks of a sown rank wait for step().
  void on_made() { is_due_ = true; }
  // Siblings that have been sown here, with the rank of the first. It sends on all but the first plot.
  void receive(const Rank& rank, std::span<const Value> thunks, Time now);
  void step(Time now);

  // On the root: the size of a tree that the roster should tell of.
  std::optional<uint64_t> take_news() { return std::exchange(news_, {}); }
  // What plots have added to the live heap, that no major collection has counted.
  [[nodiscard]] size_t untraced_bytes() const { return untraced_bytes_; }
  [[nodiscard]] uint64_t sparks_sown() const { return sparks_sown_; }

 private:
  using Group = SparkQueue::Group;

  // Of what each of the group's sparks will keep.
  [[nodiscard]] double likely_bytes(const Group& group) const;
  void believe(double tree_bytes);
  void estimate_plot();
  [[nodiscard]] bool is_growing_plot() const;
  // Returns whether it has just seen the heap keep more.
  bool watch_heap(Time now);
  // The rank of its first spark, if the group should be sown.
  std::optional<Rank> plan(const Group& group, bool has_measured);
  void sow(const Rank& rank, std::span<const Value> thunks, Time now);
  void deal(const Rank& rank, std::span<const Value> thunks, bool keeps_first, Time now);
  void keep(const Rank& rank, std::span<const Value> thunks, Time now);
  // Null for this one.
  [[nodiscard]] const net::Peer* node_of(const Rank& rank) const;

  Scheduler& scheduler_;
  GrowthMeter meter_;
  std::vector<net::Peer> nodes_;
  net::Peer self_;
  bool is_root_ = false;
  size_t all_nodes_ = 1;  // With those that have not been invited.
  Roster::Sown sown_;
  absl::flat_hash_set<net::Peer> declining_;
  std::atomic<bool> is_due_ = false;

  // The weight of a plot, for ranks that have none. These two times are by Scheduler::worked().
  float plot_ = 0;
  Duration believes_until_{};
  Duration is_same_tree_until_{};

  std::optional<uint64_t> news_;
  size_t untraced_bytes_ = 0;
  uint64_t sparks_sown_ = 0;
};

}  // namespace lazuli::sched
