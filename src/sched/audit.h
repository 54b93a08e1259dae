// Keeps a job's ledger (see Note [Ledger]): every node reports its work up the roster's tree, and the root
// tells them all when to rest. Any of these messages may be lost. The loop's; not thread-safe.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "graph/global_heap.h"
#include "sched/ledger.h"
#include "sched/roster.h"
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
  void on_traffic() { has_traffic_ = true; }
  void on_peer_lost() { ledger_.forgive(); }
  // Returns when to call it again.
  Time step(Time now);

  // Until then the root lends nothing, and no other node steals.
  [[nodiscard]] Time rests_until() const { return rests_until_; }
  // Whether this is the root, and the others have been silent for a while, so none has any work.
  [[nodiscard]] bool has_all_work(Time now) const { return is_root_ && now >= silent_from_; }
  // Likewise, and it is resting. It then runs as if it had no peers.
  [[nodiscard]] bool is_alone(Time now) const { return has_all_work(now) && now < rests_until_; }
  // The node has lent something.
  void on_grant() { has_news_ = true; }
  [[nodiscard]] bool is_root() const { return is_root_; }
  [[nodiscard]] uint64_t rests() const { return ledger_.rests(); }

 private:
  [[nodiscard]] Duration report_interval(Time now) const;
  Time report(Duration work, Time now);
  void book(Duration loss, Duration served, Time now);
  // The root's evaluators over the tasks that the job has lately had for them, in per cent. At least 100.
  int64_t shortfall(Time now);
  Duration pending(Time now);
  Time decide(Time now);
  void announce(Time rests_until, Time now);

  Scheduler& scheduler_;
  graph::GlobalHeap& heap_;
  Send send_;
  Time start_;
  bool is_root_ = false;
  int64_t nodes_ = 1;
  std::optional<net::Peer> parent_;
  std::vector<net::Peer> children_;
  Time rests_until_;

  // As they were at the last step.
  Time last_step_;
  Duration served_{};
  Duration repeated_{};
  Duration collected_{};
  int64_t busy_ = 0;
  int64_t wanted_ = 0;  // How many evaluators would have been busy, had the job stayed here.
  bool has_traffic_ = false;

  bool has_news_ = false;
  Duration unreported_{};
  Duration unreported_repeated_{};
  Duration unreported_wanted_{};  // At the root: since the period began, with its own work.
  Time next_report_;

  Ledger ledger_;
  Duration reported_{};
  Duration worked_{};  // By the root.
  Time period_began_ = start_;
  int64_t shortfall_ = 100;
  Duration pending_{};
  Time next_guess_;  // At the work that waits.
  Time silent_from_;
  Time quiet_from_;
  Duration quiet_wait_{};
};

}  // namespace lazuli::sched
