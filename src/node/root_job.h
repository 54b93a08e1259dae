// The part of the node that evaluates a job's `main`: it streams the output to the store, spreads the job
// once there are sparks to share, ends it everywhere and hands the outcome to the
// store.
#pragma once

#include <optional>
#include <set>
#include <span>

#include "code/executable.h"
#include "node/job.h"
#include "node/lost_workers.h"
#include "node/quarantine.h"
#include "node/race.h"
#include "node/snapshots/director.h"
#include "policy/forecast.h"
#include "policy/outlook.h"

namespace lazuli::node {

class RootJob : public Job {
 public:
  // The executable has only the names of its blocks.
  RootJob(const Context& context, RunId run, const store::RootOrder& order,
          std::shared_ptr<const code::Executable> executable, Time now);

  Time serve(Time& now) override;
  void drain(Time now) override;
  [[nodiscard]] bool owes_snapshot() const override { return is_handing_over_ && !is_over(); }

  void on_members(std::span<const net::Peer> members, Time now);
  // See Note [Room].
  void on_node_freed(const net::Peer& node, Time now);
  void on_result_room(Time now);
  void on_limit(const std::string& message, Time now);
  void on_snapshot_wanted() { director_.part(); }
  // For tests.
  [[nodiscard]] const Director& director() const { return director_; }
  void on_trace_wanted();
  // Ends the run without an outcome.
  void cancel(Time now);

 private:
  void end_run(Time now);
  bool is_prepared() override { return director_.has_chosen() && Job::is_prepared(); }
  void on_loaded(Time now) override;
  void on_cannot_load(const std::string& reason, Time now) override;
  void on_notice(wire::Notice& notice, Time now) override;
  void on_counted(Time now) override;
  void on_death(const Death& death, Time now) override;
  void on_ending(const Ending& ending, Time now) override;
  void on_tree_ended(Time now) override;
  void on_copy_news(const net::Peer& from, const wire::CopyNews& news, Time now) override;
  // `output` ends at byte `end` of the job's. The store gets whatever of it is new, and may end the run.
  void write_output(std::string_view output, uint64_t end, Time now);
  bool is_smaller_than(uint64_t node_bytes);
  // These three return whether they have given the job back. The first is for a run that ended for memory,
  // and the second looks at its snapshot and its repairs.
  bool reprieve(wire::Tally& tally, bool is_hindered);
  bool blame_recovery(wire::Tally& tally, bool is_hindered);
  bool start_again(const wire::Tally& tally);
  // The room that it had, if it may have more later, and otherwise 0.
  uint64_t crowded_bytes(const wire::Tally& tally);
  // Returns when to call it again.
  Time direct_snapshots(Time now);
  // Whether the run has ended in a way that its snapshot may be to blame for. See Note [Troubles].
  [[nodiscard]] bool is_troubled(const store::Stats& stats) const;
  void count_members(size_t members);
  [[nodiscard]] bool has_lacked_nodes(const store::Stats& stats) const;
  // Returns when to call it again.
  Time look_for_spare(Time now);
  // Tells the other nodes of the job.
  void spread(Time now);
  // `main` reads that file of stored data whole.
  void share_data(uint32_t data, Time now);
  void sow(uint64_t tree_bytes, Time now);
  void invite_more(const store::Stats& stats, Time now);
  void pulse(Time now);
  // Says in the log why work has been lost.
  void explain_losses(store::Stats& stats) const;
  wire::Tally total(Time now);

  Hash job_;
  const std::shared_ptr<const code::Executable> shared_executable_;
  const code::Executable& executable_ = *shared_executable_;

  uint64_t largest_node_bytes_;
  std::set<net::Peer> full_nodes_;     // It leaves them out: see Note [Room].
  bool has_taken_full_nodes_ = false;  // After all, since its snapshot did not fit the others.
  // These three are for Note [Nodes that are away].
  store::Capacity usual_;
  bool is_excused_;
  bool has_lacked_members_ = false;
  bool was_narrow_;  // As in store::Lease.
  std::string obstacle_;
  std::string restart_cause_;
  const double earlier_cpu_seconds_;
  Time last_pulse_;
  Duration pulse_interval_;
  int pulses_until_trace_ = 0;
  uint64_t result_bytes_ = 0;
  uint64_t printed_bytes_ = 0;  // The store may have more, from before a snapshot or from the copy.
  uint64_t untaken_bytes_ = 0;  // Of that: the worker has not been told to go on.
  bool looks_for_spare_ = false;
  bool has_spread_only_data_ = false;        // It has had no sparks yet.
  std::optional<std::string> passed_limit_;  // The message.
  Time parted_by_ = kNever;                  // With a last snapshot, after that.
  policy::Forecast forecast_;
  policy::Outlook outlook_;
  std::optional<Ending> ending_;
  LostWorkers lost_workers_;
  Quarantine quarantine_;
  Time next_release_;
  uint64_t most_commits_ =
      UINT64_MAX;  // Of snapshots. It then ends, for those workers' nodes to join the next.
  Director director_;
  Race race_;
  bool is_handing_over_ = false;
  bool has_worker_died_ = false;
  bool was_refused_memory_ = false;
};

}  // namespace lazuli::node
