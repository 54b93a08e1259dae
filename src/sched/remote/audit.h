// Keeps a job's ledger (see Note [Ledger]): every node reports its effort up the roster's tree, and the root
// tells them all when to rest. Any of these messages may be lost. The loop's; not thread-safe.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "graph/global_heap.h"
#include "policy/ledger.h"
#include "sched/members/roster.h"
#include "sched/scheduler.h"
#include "sched/steal.pb.h"

namespace lazuli::sched {

class Audit {
 public:
  using Send = std::function<void(const net::Peer& to, const wire::Steal& message)>;

  Audit(Scheduler& scheduler, graph::GlobalHeap& heap, Send send, Time now);

  void set_roster(const Roster& roster, size_t place);
  void on_report(const wire::Report& report);
  void on_rest(const wire::Rest& rest, Time now);
  // The node has had a message about the graph.
  void on_traffic() { has_news_ = true; }
  // It has lent something that no rest keeps.
  void on_grant();
  void on_peer_lost() { ledger_.forgive(); }
  // `delay` is what one wait for another node costs. Returns when to call it again.
  Time step(Duration delay, Time now);

  // Whether this is the root, and the others have been silent for a while, so none has any work.
  [[nodiscard]] bool has_all_work(Time now) const { return is_root_ && now >= silent_from_; }
  [[nodiscard]] bool is_root() const { return is_root_; }
  [[nodiscard]] uint64_t rests() const { return rests_; }
  // For how long the root has rested while sparks waited there.
  [[nodiscard]] Duration rested() const { return rested_; }

 private:
  [[nodiscard]] Duration report_interval(Time now) const;
  void measure(Duration delay);
  Duration take_collected();
  Time report(Time now);
  Time decide(Time now);
  void rest(Duration time, Time now);

  Scheduler& scheduler_;
  graph::GlobalHeap& heap_;
  Send send_;
  Time start_;
  bool is_root_ = false;
  std::optional<net::Peer> parent_;
  std::vector<net::Peer> children_;

  // As they were at the last step.
  policy::Effort measured_;
  uint64_t round_trips_ = 0;

  // Of this node's subtree, since the last report or booking.
  policy::Effort effort_;
  bool has_news_ = false;
  bool has_lent_ = false;
  Time next_report_;

  policy::Ledger ledger_;
  Duration all_work_{};
  Duration collected_{};
  Time silent_from_;
  uint64_t rests_ = 0;
  Duration rested_{};
  Time decided_at_;
};

}  // namespace lazuli::sched
