// One node's part in one run of a job, from joining it to the last report. Protocol logic, on the loop's
// thread.
//
//                        its blocks are mapped             the tree ends, or the evaluation does
//     (joined) loading -------------------------> running ----------------------------------> ending --> over
//
// A part that fails tells the root, and then waits for the run's end like any other. If it left at once, its
// peers would repair its work, and the root would take those repairs for the cause of the failure.
//
// RootJob adds what only the root does.
#pragma once

#include <cstdint>
#include <exception>
#include <memory>
#include <string>
#include <vector>

#include "node/context.h"
#include "node/early_messages.h"
#include "node/evaluation.h"
#include "node/job_tree.h"
#include "node/kept_exchange.h"
#include "node/machine_use.h"
#include "node/root_work_exchange.h"
#include "node/timeline.h"

namespace lazuli::node {

class Job {
 public:
  // Joins the run that a first pulse announces. Throws Error on a malformed one.
  static std::unique_ptr<Job> join(const Context& context, RunId run, const net::Peer& parent,
                                   const wire::Pulse& pulse, sched::Roster roster, Time now);
  Job(const Context& context, RunId run, wire::Spec spec, sched::Roster roster, Time start);
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  virtual ~Job();

  // These two throw Error on a malformed message.
  void on_control(const net::Peer& from, wire::Control control, Time now);
  void on_message(net::Message message, Time now);
  void on_peer_lost(const net::Peer& peer, Time now);

  // All but evaluation. Advances `now`, and returns when to call it again.
  virtual Time serve(Time& now);

  // `crowded_bytes` is its room on this node if other jobs hold much of the memory, and otherwise 0.
  void note_neighbours(size_t crowded_bytes, MachineUse::Shortage shortage);

  // Takes no more work from other nodes.
  void drain();
  // Ends this node's part at once, and tells the nodes that may depend on it.
  void leave();
  // Fails the run after an exception from one of these calls. It must be running.
  void break_off(const std::exception& error, Time now);

  [[nodiscard]] RunId run_id() const { return run_; }
  [[nodiscard]] bool is_over() const { return is_over_; }
  // The root has ended the run, so nobody will speak of it for long.
  [[nodiscard]] bool has_ended_everywhere() const { return has_ended_everywhere_; }
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] bool is_root() const { return tree_.is_root(); }
  // The job's id, if this is its root.
  [[nodiscard]] const std::optional<Hash>& root_of() const { return root_of_; }
  [[nodiscard]] const wire::Spec& spec() const { return spec_; }
  [[nodiscard]] Time start() const { return tree_.start(); }
  // Of all evaluators, and of the loop alone.
  [[nodiscard]] Duration busy_time() const { return timeline_.totals().busy(); }
  [[nodiscard]] Duration loop_time() const { return timeline_.own_totals().busy(); }
  [[nodiscard]] size_t used_bytes() const { return evaluation_ ? evaluation_->used_bytes() : 0; }
  // Null unless it is running.
  Evaluation* evaluation() { return evaluation_.get(); }

 protected:
  // It may throw Error.
  virtual void on_loaded();
  virtual void on_cannot_load(const std::string& /*reason*/, Time /*now*/) { leave(); }
  // Its evaluation has been served, and may have ended.
  virtual void on_served() {}
  virtual void on_ending(const Ending& ending, Time now);
  virtual void on_tree_ended(Time now);

  // The heap stays until the job is destroyed, since freeing it takes time.
  void stop_evaluation();
  // Lets the thief in this node know of the others.
  void follow_roster(const std::optional<net::Peer>& first_victim);
  const wire::Tally& own_tally();
  void send(const net::Peer& to, const wire::Control& control,
            net::Priority priority = net::Priority::kUrgent);

  const Context& context() { return context_; }
  const KeptExchange& kept() { return kept_; }
  const RootWorkExchange& root_work() { return root_work_; }
  JobTree& tree() { return tree_; }

 private:
  void load(Time now);
  void send_gone(const net::Peer& to);
  void note_turns(Duration evaluated);
  Time spread_board_news(Time now);
  void forget(const net::Peer& peer, Time now);
  void send_kept_work(const net::Peer& to, std::string_view records);
  void send_root_work(const net::Peer& to, const wire::RootWork& message);

  const Context& context_;
  RunId run_;
  wire::Spec spec_;
  JobTree tree_;
  std::optional<Hash> root_of_;
  Timeline timeline_;
  KeptExchange kept_;
  RootWorkExchange root_work_;
  std::unique_ptr<Evaluation> evaluation_;
  std::unique_ptr<Evaluation> stopped_;
  EarlyMessages early_;
  std::optional<net::Peer> first_parent_;
  Time next_board_news_;
  Time leaves_at_ = kNever;  // After a failure, in case the root does not hear of it.
  uint64_t roster_version_ = 0;
  wire::Tally tally_;
  Time last_tally_;
  Duration evaluated_at_last_tally_{};
  Duration processor_time_at_last_tally_;
  Duration node_busy_at_last_tally_;
  size_t crowded_bytes_ = 0;
  size_t ran_short_at_bytes_ = 0;  // What that was when a task or the run last ended here.
  uint64_t shortages_seen_ = 0;
  MachineUse machine_use_;
  bool is_loading_ = true;
  bool is_draining_ = false;
  bool is_over_ = false;
  bool has_ended_everywhere_ = false;
};

}  // namespace lazuli::node
