// One node's part in one run of a job, from joining it to the last report. Protocol logic, on one thread.
//
//               it has its blocks          the tree ends,               the worker's
//     loading -------------------> running ---------------> stopping ----------------> stopped --> over
//                                          or the worker does            last counters
//
// A part that fails tells the root, and then waits for the run's end like any other. If it left at once, its
// peers would repair its work, and the root would take those repairs for the cause of the failure.
//
// A part whose worker dies does leave at once, as a lost node does.
//
// RootJob adds what only the root does.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "node/context.h"
#include "node/copy.h"
#include "node/early_messages.h"
#include "node/file_feed.h"
#include "node/input_feed.h"
#include "node/job_tree.h"
#include "node/machine_use.h"
#include "node/relay.h"
#include "node/snapshots/gathering.h"
#include "node/worker_link.h"
#include "worker/ending.h"

namespace lazuli::node {

using worker::Ending;

// The room of a smaller job does not depend on the machine's free memory.
inline constexpr size_t kSmallJobBytes = size_t{32} << 20;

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

  // `crowded_bytes` is `room_bytes` if other jobs hold much of the memory, and otherwise 0.
  void note_neighbours(size_t room_bytes, size_t crowded_bytes, MachineUse::Shortage shortage);

  // These two are for Note [Appeals].
  void measure(Time now);
  [[nodiscard]] bool is_measuring() const { return is_running() && memory_.measures() < measures_ordered_; }

  // Takes no more work from other nodes.
  virtual void drain(Time now);
  // Ends this node's part at once, and tells the nodes that may depend on it.
  void leave(Time now);

  [[nodiscard]] RunId run_id() const { return run_; }
  [[nodiscard]] bool is_over() const { return is_over_; }
  // The root has ended the run, so nobody will speak of it for long.
  [[nodiscard]] bool has_ended_everywhere() const { return has_ended_everywhere_; }
  [[nodiscard]] bool is_idle() const;
  // It is draining, and the root has neither ended the run nor let it go.
  [[nodiscard]] virtual bool owes_snapshot() const;
  // Something has happened since serve() that it must see to.
  [[nodiscard]] bool is_due() const {
    return (worker_ && (has_new_orders_ || input_.has_orders())) || (is_running() && files_.is_due()) ||
           (copy_ && copy_->is_due());
  }
  [[nodiscard]] bool is_root() const { return tree_.is_root(); }
  // The job's id, if this is its root.
  [[nodiscard]] const std::optional<Hash>& root_of() const { return root_of_; }
  [[nodiscard]] const wire::Spec& spec() const { return spec_; }
  [[nodiscard]] Time start() const { return tree_.start(); }
  // As its worker last counted.
  [[nodiscard]] const store::Stats& own_stats() const { return tally_.stats(); }
  // Of all evaluators.
  [[nodiscard]] Duration busy_time() const { return busy_; }
  [[nodiscard]] size_t used_bytes() const { return is_running() ? memory_.used_bytes() : 0; }
  // These two are for Note [The race].
  [[nodiscard]] bool has_copy() const { return copy_ && copy_->is_running(); }
  [[nodiscard]] size_t copy_bytes() const { return copy_ ? copy_->used_bytes() : 0; }
  [[nodiscard]] bool has_been_large() const { return has_been_large_; }
  // Whether the machine lacks more than this run's other processes on it hold. A kill for want of memory is
  // then not the job's doing.
  [[nodiscard]] bool is_crowded_by_other_programs(Duration most_age) const;
  [[nodiscard]] bool is_running() const { return phase_ == Phase::kRunning; }
  // For tests. Null unless it is running in this process.
  worker::Evaluation* evaluation() { return worker_ ? worker_->evaluation() : nullptr; }

 protected:
  // Whether the worker may start, once it has its blocks.
  virtual bool is_prepared() { return gathering_.loading().prepare(); }
  virtual void on_loaded(Time now);
  virtual void on_cannot_load(const std::string& /*reason*/, Time now) { leave(now); }
  // Throws Error if no honest worker would say it.
  virtual void on_notice(wire::Notice& notice, Time now);
  // It answers count().
  virtual void on_counted(Time now);
  virtual void on_death(const Death& death, Time now);
  virtual void on_ending(const Ending& ending, Time now);
  virtual void on_tree_ended(Time now);
  virtual void on_copy_news(const net::Peer& /*from*/, const wire::CopyNews& /*news*/, Time /*now*/) {}

  // It is dropped unless the worker is running.
  void order(const wire::Order& order, Time now);
  // Brings own_tally() up to date, which may take the worker a while.
  void count(Time now);
  void stop_worker(Time now);
  // Lets the thief in this node know of the others.
  void follow_roster(const std::optional<net::Peer>& first_victim, Time now);
  const wire::Tally& own_tally();
  // Adds a line to the job's log, once the worker has ended.
  void append_to_log(const std::string& line);
  void send(const net::Peer& to, const wire::Control& control,
            net::Priority priority = net::Priority::kUrgent);

  const Context& context() { return context_; }
  JobTree& tree() { return tree_; }
  [[nodiscard]] const JobTree& tree() const { return tree_; }
  wire::Spec& mutable_spec() { return spec_; }
  Gathering& gathering() { return gathering_; }

 private:
  enum class Phase : uint8_t { kLoading, kRunning, kStopping, kStopped };
  // As in store::Progress.
  struct Turns {
    double demand = 0;
    double lost_to_own_jobs = 0;
  };

  void load(Time now);
  [[nodiscard]] wire::Order start_order(size_t room_bytes) const;
  void refuse_to_load(const std::string& reason, Time now);
  Time serve_worker(Time& now);
  void hear_worker(Time now);
  void dismiss_worker();
  void tell_loss(const net::Peer& peer, Time now);
  [[nodiscard]] bool is_new_room(size_t room_bytes) const;
  void follow_room(Time now);
  void take_memory(const wire::Notice::Memory& memory, Time now);
  // Returns when to call it again.
  Time answer_appeal(Time now);
  Time serve_copy(Time& now);
  void take_count(wire::Notice::Counted& counted, Time now);
  void send_gone(const net::Peer& to);
  void note_turns(Duration evaluated);
  void forget(const net::Peer& peer, bool has_left, Time now);

  const Context& context_;
  RunId run_;
  wire::Spec spec_;
  JobTree tree_;
  std::optional<Hash> root_of_;
  Relay relay_{context_.transport, run_, tree_.roster(), context_.members};
  std::unique_ptr<WorkerLink> worker_;  // Null unless it is running or stopping.
  Gathering gathering_{context_, run_, spec_, tree_, [this](snapshot::wire::Order inner, Time now) {
                         wire::Order outer;
                         *outer.mutable_snapshot() = std::move(inner);
                         order(outer, now);
                       }};
  Phase phase_ = Phase::kLoading;
  bool has_new_orders_ = false;  // Since the worker was last served.
  bool is_counting_ = false;
  Time stopped_by_ = kNever;
  Time next_room_;
  EarlyMessages early_;
  DataRelay data_relay_{context_, run_, spec_, tree_};
  InputFeed input_{context_, spec_, &data_relay_};
  FileFeed files_{context_, spec_, tree_.is_root()};
  std::optional<Copy> copy_;  // It stays once it has ended, so that it is not begun again.
  std::shared_ptr<void> wait_for_code_;
  std::optional<net::Peer> first_parent_;
  Time leaves_at_ = kNever;  // After a failure, in case the root does not hear of it.
  uint64_t roster_version_ = 0;
  wire::Tally tally_;
  std::map<std::string, double> own_counters_;  // Those that the worker knows nothing of.
  std::set<net::Peer> lost_peers_;              // Each new try to reach one fails again.
  Time last_tally_;
  Duration unjudged_{};  // Evaluated since then.
  std::optional<Turns> turns_;
  Duration evaluated_{};
  Duration busy_{};
  wire::Notice::Memory memory_;
  size_t room_bytes_ = 0;  // As the worker was last told.
  bool has_been_large_ = false;
  size_t crowded_bytes_ = 0;
  size_t ran_short_at_bytes_ = 0;  // What that was when a task or the run last ended here.
  uint64_t rooms_ordered_ = 0;
  uint64_t shortages_seen_ = 0;
  uint64_t measures_ordered_ = 0;
  Time appeal_ends_at_ = kNever;  // Even if an older job has not answered.
  MachineUse machine_use_;
  bool is_draining_ = false;
  bool is_worker_idle_ = false;
  bool is_over_ = false;
  bool has_ended_everywhere_ = false;
};

}  // namespace lazuli::node
