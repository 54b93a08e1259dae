// Keeps a root running for every job that the queue has admitted, and cancels those of revoked users. One
// thread.
//
// Every replica watches every root. When one needs attention the replicas take turns: first the one that
// assigned it, then each other that is up, a second apart. So there is no leader to lose. A lease is only for
// efficiency: two roots compute the same bytes, and the one with the lower attempt is stopped when it
// reports.
//
//            a node accepts an order            link broken, or no reports
//     no root ----------------------> running <----------------------------> suspected
//        ^                             |   |     any replica reaches it          |
//        |    an outcome is stored     |   | it gives the job back               | its node no longer has the
//        job, |    finished <---------------+   |                                     | or no replica reaches
//        that
//        +---------------------------------+-------------------------------------+
//
// A lease exists only once its root has begun. So a live root is stopped only at its own request, for a
// successor that runs, or for what a majority holds, and a replica that is cut off from its peers or from the
// nodes disturbs nothing. restart_rules.h says when a job is given up.
//
// Of a sweep, it tracks as jobs only the rows that have had a root, and the next few: see dispatcher_rows.cc.
// Short rows run in batches, which are no jobs: see dispatcher_batches.cc.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "store/services/code_service.h"
#include "store/services/feeder.h"
#include "store/services/job_queue.h"
#include "store/services/job_records.h"
#include "store/services/kill_warnings.h"
#include "store/services/page_cache.h"
#include "store/services/restart_rules.h"
#include "store/services/roster.h"
#include "store/services/row_pool.h"
#include "store/services/turns.h"
#include "store/services/user_records.h"
#include "store/services/wall_clock.h"

namespace lazuli::store {

class Dispatcher {
 public:
  Dispatcher(Rpc& rpc, const Peers& peers, Ledger& ledger, Merger& merger, Quorum& quorum,
             const Roster& roster, CodeService& code, Feeder& feeder, const WallClock& clock);

  // A job that this replica has just committed.
  void start(const Hash& id, const JobRecord& record);
  void on_stored(const Record& record);
  // A peer has it, and this replica has no room for it.
  void on_left_out(const Record& record);
  // It has been held or released, or has got its feeds.
  void on_hold(const Hash& id);
  void on_report(const net::Peer& node, const Attempt& report);
  // The reply has more rows, if the batch wants some and may have them.
  Reply on_batch_report(const net::Peer& node, const BatchReport& report);
  // Tells a peer whether a root that it suspects seems to be running, from here.
  Task<Reply> witness(Attempt probe);
  void on_peer_lost(const net::Peer& peer);

  // Returns once every job that the revocation covers has ended. Throws StoreError.
  Task<> cancel_jobs(User revocation);
  // Cancels every row that has not ended, each after its last snapshot. Throws StoreError.
  Task<> cancel_sweep(Hash id, std::string reason);
  // As Feeder::is_needed, but for every job that has been acknowledged.
  Task<bool> feeds_another(Hash id);
  // Returns when this replica has the job's outcome, or those of a sweep's rows, or after the limit.
  Task<> await_end(Hash id, Duration limit);
  // Returns at once unless the root of the job, or of one of its rows, has said that one is worth waiting
  // for.
  Task<> await_last_snapshots(Hash id);
  [[nodiscard]] bool lists_node_of(const Lease& lease) const {
    return roster_.nodes().contains(net::Peer::from_bytes(lease.node()));
  }
  Future<Reply> ask_root(const Lease& lease, const Request& request);
  // Whether that many of its rows are held.
  [[nodiscard]] bool holds_rows_singly(const Hash& sweep, uint32_t unended_rows) const;
  // Adds what the root last reported.
  void describe(const Hash& id, JobStatus& status) const;
  [[nodiscard]] bool is_waiting(const Hash& id) const { return jobs_.contains(id) && queue_.is_waiting(id); }
  [[nodiscard]] size_t unfinished_jobs() const { return jobs_.size(); }
  // A sweep counts as one.
  [[nodiscard]] std::vector<Hash> unfinished_jobs(const std::string& user) const;
  [[nodiscard]] uint64_t assignments() const { return assignments_; }

 private:
  // A root that keeps its link but does not report is asked whether it still has the job.
  static constexpr Duration kQuietRoot = 1500ms;
  static constexpr Duration kOrderTimeout = 10s;

  struct Root {
    Lease lease;
    net::Peer node;
    net::Watch watch;
    Time since;
    Time heard;
    bool lost = false;
    bool seen_alive = false;        // By this process.
    bool was_out_of_reach = false;  // So were all other nodes, and it has not been heard since.
    bool is_displaced = false;      // The cluster had no nodes, likewise.
    Attempt report;
    double told_breadth = 0;
    // Those that it may be leaving out, once this replica has looked.
    std::optional<std::set<net::Peer>> full_nodes;
    Time full_nodes_seen;

    // From its last report, unless another replica has heard a later one.
    [[nodiscard]] Stats stats() const;
    // The lease, with what that report adds.
    [[nodiscard]] Lease renewed_lease() const;
    // Whether the next run belongs on the same node.
    [[nodiscard]] bool keeps_room() const;
  };
  struct Job {
    Hash id;
    std::shared_ptr<const JobRecord> record;  // A row has its sweep's.
    std::optional<Root> root;
    std::optional<Time> needy_since;
    uint64_t last_order = 0;  // Its attempt, which a slow node may yet begin.
    std::set<uint64_t> crashes;
    std::string last_crash;
    std::set<net::Peer> late_nodes;  // Passed over since it last got a root.
    bool is_held = false;            // By this replica's records.
    bool is_reading_hold = false;
    bool tending = false;
    bool ended = false;
  };
  using JobPointer = std::shared_ptr<Job>;
  struct Sweep {
    std::shared_ptr<const JobRecord> record;
    RowPool pool;
    std::set<uint32_t> next_rows;     // Those that are tracked, and have never had a root.
    Time defers_until = Time::min();  // A replica whose turn comes first has been dealing its rows.
  };
  // See Note [Batches].
  struct Batch {
    Hash sweep;
    net::Peer node;
    net::Watch watch;
    Time silent_at;
    std::vector<uint32_t> rows;
    uint32_t running = 0;
  };

  Task<> load();
  void note_last_lease();
  JobPointer track(const Hash& id, const JobRecord& record);
  JobPointer track(const Hash& id, std::shared_ptr<const JobRecord> record);
  void note_user(const Hash& folder);
  void adopt(Job& job, const Lease& lease);
  void begin(Job& job, const Lease& lease);
  void tell_queue(const Job& job);
  void requeue(Job& job, const Progress& progress);
  [[nodiscard]] Capacity usual_capacity() const;
  void plan();
  void end(const Hash& id, const std::optional<Stats>& saved = {});
  Task<> await_last_snapshot(Hash id);
  void follow_hold(Job& job);
  void set_aside(Job& job);
  Task<> set_aside_if_held(JobPointer job);
  // Stops its root, and puts it back in the queue with that lease.
  void take_back(Job& job, Lease lease);
  void wake_waiters(const Hash& id);
  void on_outcome(const Hash& id, const Record& outcome);
  // `end` is what a majority holds of a job that has ended.
  void stop(const net::Peer& node, const Hash& id, uint64_t attempt, const JobView& end = {});

  // For a job that this replica does not track.
  void doubt(const net::Peer& node, const Hash& id, uint64_t attempt);
  Task<> stop_if_over(net::Peer node, Hash id, uint64_t attempt);

  // In dispatcher_rows.cc.
  Sweep* sweep_of(const Hash& row);
  void track_sweep(const Hash& id, const JobRecord& record);
  // Likewise a row that is not tracked yet. Null if the job is unknown or has ended.
  JobPointer find_or_track(const Hash& id);
  void queue_next_rows();
  void end_row(const Hash& id, const std::optional<Stats>& saved);
  void end_sweep(const Hash& id);
  [[nodiscard]] std::vector<JobPointer> rows_of(const Hash& sweep) const;
  void describe_sweep(const Hash& id, JobStatus& status) const;
  Task<> add_words(Job& job, RootOrder& order);

  // In dispatcher_batches.cc.
  [[nodiscard]] bool starts_batch(const Job& job);
  Task<> order_batch(Job& job, net::Peer node, Lease lease, CodeService::Code code);
  Batch& add_batch(const Hash& id, const Hash& sweep, const net::Peer& node, size_t lanes);
  // Whether the row was to be had. It is then in a batch.
  bool claim(const Hash& id, Sweep& sweep, uint32_t row);
  bool deal_row(Batch& batch, uint32_t number, Followers& dealt);
  void deal(Batch& batch, size_t count, RootOrder& order);
  [[nodiscard]] bool may_deal(const Hash& batch, const Hash& id, const Sweep& sweep) const;
  void take_rows(Batch& batch, const BatchReport& report, bool is_new);
  void drop_batches(const std::function<bool(const Hash&, const Batch&)>& is_lost, Duration grace);
  void close_batch_with(const Hash& row);
  void doubt_batches(const Hash& sweep);
  void doubt_batch(const Hash& sweep, const net::Peer& node);
  Task<> close_batches_if_stopped(Hash sweep);

  // In dispatcher_room.cc.
  uint64_t next_first_start();
  void tell_of_freed_nodes(Job& job);
  void limit_wait_for_full_nodes(const Hash& id, const Lease& lease);
  void note_end_of_wait(const Hash& id, Lease& next) const;
  Task<> end_turn(JobPointer job);

  void tell_breadth(Job& job, double breadth);
  void store_lease(const Job& job, const Lease& lease);
  void save_spending(Job& job);

  void note_if_alone();
  static void note_out_of_reach(Root& root) { root.was_out_of_reach = root.seen_alive; }
  void note_crash(const std::string& node_name, const Crash& crash);
  void follow_roster();
  void shun(const net::Peer& node);
  std::set<Hash> jobs_to_visit();
  Task<> patrol();
  [[nodiscard]] bool awaits_evidence(const Job& job) const;
  [[nodiscard]] bool is_needy(const Job& job) const;
  [[nodiscard]] Duration wait_for_turn(const Job& job) const;
  Task<> tend(JobPointer job, Task<> (Dispatcher::*care)(Job&));
  [[nodiscard]] bool seems_revoked(const Job& job) const;
  Task<> cancel_if_revoked(Job& job);
  Task<> cancel(JobPointer job);
  Task<> rescue(Job& job);
  Task<bool> answers(const Job& job, net::Peer node);
  Task<bool> answers_in_time(Job& job, JobQueue::Choice choice);
  Task<bool> reaches_a_node(Job& job);
  Task<bool> root_is_gone(Job& job);
  std::optional<JobQueue::Choice> choose_node(Job& job);
  Task<bool> may_compile_elsewhere(Hash id);
  Task<> assign(Job& job);
  Task<> order_root(Job& job, JobQueue::Choice choice, Lease lease, CodeService::Code code);
  bool has_snapshot(const Hash& id);
  [[nodiscard]] Lease next_lease(const Job& job) const;
  [[nodiscard]] RootOrder order_for(const Job& job, const Lease& lease, const Bundle& bundle) const;
  Task<> give_up(Job& job, std::string reason);
  Task<> give_up_after_crashes(Job& job);
  [[nodiscard]] Time now() const { return rpc_.executor().now(); }

  Rpc& rpc_;
  const Peers& peers_;
  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  const Roster& roster_;
  CodeService& code_;
  Feeder& feeder_;
  const WallClock& clock_;

  std::map<Hash, JobPointer> jobs_;
  std::map<Hash, Sweep> sweeps_;
  std::map<Hash, Batch> batches_;
  std::map<Hash, std::set<net::Peer>> doubted_batches_;  // By sweep, while that is being looked up.
  PageCache pages_{ledger_};
  JobQueue queue_;           // Of the same jobs and batches.
  std::vector<Hash> needy_;  // At the last patrol.
  std::set<Hash> strays_;    // Untracked jobs that have roots, while they are being looked up.
  std::multimap<Hash, Future<bool>> awaiting_end_;
  std::map<net::Peer, Time> shunned_until_;  // Lost roots, which the roster may still list.
  Time alone_at_ = Time::min();              // When both peers were last seen to be down.
  std::map<std::string, User> revoked_;      // Those who have ever been.
  // After a time without nodes, those that had roots come back one by one. For a while, displaced jobs wait
  // for them rather than share a thread.
  std::set<std::string> awaited_nodes_;
  Time awaits_nodes_until_ = Time::min();
  UsualCapacity before_start_;  // What the leases say of the time before this process.
  bool is_loaded_ = false;
  // A job is dropped for good only for an end that this replica holds, since another's may be the only copy.
  // The others are loaded again once there is room to end them.
  bool has_unstored_ends_ = false;
  Future<bool> resting_;
  KillWarnings kill_warnings_;
  Turns turns_;
  Duration usual_answer_{};  // How long the chosen nodes have lately taken.
  uint64_t assignments_ = 0;
  uint64_t last_first_start_ = 0;
};

}  // namespace lazuli::store
