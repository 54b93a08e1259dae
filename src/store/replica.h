// One replica's protocol logic: it routes each request to the service that answers it. It runs unchanged over
// sockets and under the simulator. One thread.
#pragma once

#include <random>
#include <vector>

#include "store/records/kinship.h"
#include "store/replica_counters.h"
#include "store/services/job_service.h"
#include "store/services/snapshot_service.h"
#include "store/services/submit_service.h"
#include "store/services/usage_service.h"

namespace lazuli::store {

struct ReplicaSettings {
  std::vector<net::Address> replicas;
  std::function<Duration()> unix_offset;  // As in WallClock.
  Rule broken = Rule::kNone;
  Hash cluster;                               // Its id.
  std::function<Time()> fresh_now;            // As in Vetting. Without it, the time of the step.
  std::function<bool(Time)> has_stood_still;  // As in Vetting.
  // Called at each step once the folder has been set aside. What the services remember is then of another
  // history, so the replica must be destroyed, and made anew with a new transport.
  std::function<void()> on_set_aside;
};

class Replica : public net::Process {
 public:
  // Throws Error unless the transport listens at one of the three replicas' addresses, and the disk is this
  // cluster's.
  Replica(net::Transport& transport, const ReplicaSettings& settings, Disk& disk, Compiler& compiler);
  ~Replica() override { executor_.clear(); }

  void on_message(net::Message message, Time now) override;
  void on_peer_lost(const net::Peer& peer, Time now) override;
  Time step(Time now) override;

  // Before a planned stop: see Note [Handing over]. Step it until it has.
  void retire();
  [[nodiscard]] bool has_retired() const { return has_retired_; }

  [[nodiscard]] bool serving() const { return merger_.serving(); }
  [[nodiscard]] bool merged() const { return merger_.merged(); }
  [[nodiscard]] ReplicaCounters counters() const;

 private:
  void watch_clock();
  Task<> hand_over();
  [[nodiscard]] Reply list_nodes() const;
  Reply find_gone_data(const Keys& folders);
  Task<> handle(Incoming incoming);
  Task<Reply> answer_user(const net::Peer& from, const net::Identity& identity, Request& request);
  Task<Reply> commit(const net::Identity& identity, const Commit& request);
  Task<Reply> answer_about_data(const net::Identity& identity, const DataRequest& request);
  void require_own_epoch(const net::Peer& from, const Request& request);
  Task<Reply> answer_member(const net::Peer& from, Request& request);
  Task<Reply> answer_backup(const BackUp& request);
  Task<Reply> answer_when_serving(Request& request);

  Disk& disk_;
  Compiler& compiler_;
  const Hash cluster_;
  const std::function<void()> on_set_aside_;
  std::mt19937_64 random_;
  Executor executor_;
  const WallClock clock_;
  Rpc rpc_;
  Peers peers_;
  Ledger ledger_;
  Vetting vetting_;
  Kinship kinship_;
  Epochs epochs_;
  LossAlarm loss_alarm_;
  Merger merger_;
  Quorum quorum_;
  Roster roster_;
  Allowances allowances_{executor_, ledger_, roster_, clock_};
  DiskShares shares_;
  JobIndex index_{executor_, ledger_, quorum_};
  WitnessService witnesses_{executor_, ledger_, quorum_, loss_alarm_};
  CodeService code_;
  Feeder feeder_{executor_,
                 peers_,
                 ledger_,
                 merger_,
                 quorum_,
                 shares_,
                 [this](const Hash& job) { dispatcher_.on_hold(job); }};
  Dispatcher dispatcher_;
  ModuleService modules_;
  PushService pushes_;
  DataService data_{ledger_, merger_, quorum_, {quorum_, executor_, random_}, clock_};
  UserService users_;
  SubmitService submissions_;
  JobService jobs_;
  UsageService usage_{executor_, ledger_, merger_, index_, jobs_};
  SnapshotService snapshots_{executor_, ledger_, merger_, quorum_, shares_, clock_};

  std::map<std::string, size_t> user_requests_;  // In hand, by user.
  ReplicaCounters counters_;
  bool has_retired_ = false;
};

}  // namespace lazuli::store
