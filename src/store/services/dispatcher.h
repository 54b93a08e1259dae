// Keeps a root running for every job that the queue has admitted, and cancels those of revoked users. One
// thread.
//
// Every replica watches every root. When one needs attention the replicas take turns: first the one that
// assigned it, then each other that is up, a second apart. So there is no leader to lose. A lease is only for
// efficiency: two roots compute the same bytes, and the one with the lower attempt is stopped when it
// reports.
//
//                 assign                  link broken, or no reports
//     no root -------------> running <-------------------------------> suspected
//        ^                      |          a report, or it answers         | it does not answer a probe,
//        |                      | an outcome is stored                     | or no longer has the job
//        |                      v                                          |
//        |                  finished <-------- too many strikes -----------+
//        +-----------------------------------------------------------------+
//
// A replica reassigns only after reading from a majority, so one that is cut off disturbs nothing.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "store/services/code_service.h"
#include "store/services/job_queue.h"
#include "store/services/job_records.h"
#include "store/services/roster.h"
#include "store/services/user_records.h"

namespace lazuli::store {

// A job fails once its dead roots have earned this many strikes: ten that died young, or a hundred in all.
inline constexpr uint64_t kMaxStrikes = 100;
inline constexpr uint64_t kStrikesForYoungRoot = 10;
inline constexpr Duration kYoungRoot = 60s;
// Or once it has had to give way to other jobs' memory this often.
inline constexpr uint32_t kMaxCrowdings = 20;

inline uint64_t rank_of(const Lease& lease) {
  constexpr int kRevisionBits = 24;
  return (2 * lease.attempt() + (lease.is_over() ? 1 : 0)) << kRevisionBits | lease.revision();
}

class Dispatcher {
 public:
  Dispatcher(Rpc& rpc, const Peers& peers, Ledger& ledger, Merger& merger, Quorum& quorum,
             const Roster& roster, CodeService& code);

  // A job that this replica has just committed.
  void start(const Hash& id, const JobRecord& record);
  void on_stored(const Record& record);
  void on_report(const net::Peer& node, const Attempt& report);
  void on_peer_lost(const net::Peer& peer);

  // Returns once every job that the revocation covers has ended. Throws StoreError.
  Task<> cancel_jobs(User revocation);
  // Returns when this replica has the job's outcome, or after the limit.
  Task<> await_end(Hash id, Duration limit);
  Future<Reply> ask_root(const Lease& lease, const Request& request);
  // Adds what the root last reported.
  void describe(const Hash& id, JobStatus& status) const;
  [[nodiscard]] size_t unfinished_jobs() const { return jobs_.size(); }
  [[nodiscard]] size_t unfinished_jobs(const std::string& user) const { return queue_.size(user); }
  [[nodiscard]] uint64_t assignments() const { return assignments_; }

 private:
  struct Root {
    Lease lease;
    net::Peer node;
    net::Watch watch;
    Time since;
    Time heard;
    bool lost = false;
    bool seen_alive = false;  // By this process. The death of any other is not held against the job.
    bool never_began = false;
    Attempt report;
    JobQueue::Load told;
  };
  struct Job {
    Hash id;
    JobRecord record;
    std::optional<Root> root;
    std::optional<Time> needy_since;
    bool tending = false;
    bool ended = false;
  };
  using JobPointer = std::shared_ptr<Job>;

  Task<> load();
  JobPointer track(const Hash& id, const JobRecord& record);
  void note_user(const Hash& folder);
  void adopt(Job& job, const Lease& lease);
  void requeue(Job& job, uint64_t room_bytes);
  void end(const Hash& id, const std::optional<Stats>& saved = {});
  bool has_ended(const Hash& id);
  void stop(const net::Peer& node, const Hash& id, uint64_t attempt);

  void tell_load(Job& job, const JobQueue::Load& load);
  void store_lease(const Job& job, const Lease& lease);
  void save_spending(Job& job);

  void note_if_alone();
  std::set<Hash> jobs_to_visit();
  Task<> patrol();
  [[nodiscard]] bool is_needy(const Job& job) const;
  [[nodiscard]] Duration wait_for_turn(const Job& job) const;
  Task<> tend(JobPointer job, Task<> (Dispatcher::*care)(Job&));
  [[nodiscard]] bool seems_revoked(const Job& job) const;
  Task<> cancel_if_revoked(Job& job);
  Task<> cancel(JobPointer job);
  Task<> rescue(Job& job);
  Task<bool> root_is_fine(Job& job);
  Task<> assign(Job& job);
  [[nodiscard]] Lease next_lease(const Job& job) const;
  [[nodiscard]] RootOrder order_for(const Job& job, const Lease& lease, const Bundle& bundle) const;
  Task<> give_up(Job& job, std::string reason);
  Task<> await_start(JobPointer job, uint64_t attempt, Future<Reply> call);
  [[nodiscard]] Time now() const { return rpc_.executor().now(); }

  Rpc& rpc_;
  const Peers& peers_;
  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  const Roster& roster_;
  CodeService& code_;

  std::map<Hash, JobPointer> jobs_;
  JobQueue queue_;           // Of the same jobs.
  std::vector<Hash> needy_;  // At the last patrol.
  std::multimap<Hash, Future<bool>> awaiting_end_;
  std::map<net::Peer, Time> shunned_until_;  // Lost roots, which the roster may still list.
  Time alone_at_ = Time::min();              // When both peers were last seen to be down.
  std::map<std::string, User> revoked_;      // Those who have ever been.
  bool is_loaded_ = false;
  Future<bool> resting_;
  uint64_t assignments_ = 0;
};

}  // namespace lazuli::store
