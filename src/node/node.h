// A node: its link to the store, its code, and its part in every run, between which it shares its cores and
// its memory. It runs no job's code: each run has a worker for that. Protocol logic, on one thread. It runs
// alike over sockets and in a simulation.
//
// A node never joins the same run twice, because its old addresses would name new objects.
//
// A malformed message only costs its link. Any other exception ends the process, so no allocation may
// fail: see base/memory_reserve.h.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "node/blobs/hand_over.h"
#include "node/blobs/sweeper.h"
#include "node/context.h"
#include "node/data_shelf.h"
#include "node/job.h"
#include "node/root_job.h"
#include "node/strays.h"

namespace lazuli::node {

class Node : public net::Process, private store::NodeLink::Listener {
 public:
  Node(net::Transport& transport, Settings settings, sched::Clock& clock, Workshop& workshop);

  void on_message(net::Message message, Time now) override;
  void on_peer_lost(const net::Peer& peer, Time now) override;
  Time step(Time now) override;

  // Leaves the cluster and takes no more work, but goes on with what it has.
  void drain(Time now);
  [[nodiscard]] bool is_drained() const;
  // Whether a last snapshot still waits for this node, or its files for their heirs.
  [[nodiscard]] bool owes_snapshot() const;
  // Gives up whatever is left.
  void stop(Time now);
  // Or warns of one.
  void tell_of_crash(const store::Crash& crash);

  [[nodiscard]] bool has_joined() const { return has_joined_; }
  [[nodiscard]] bool is_in_cluster() const { return store_.is_in_cluster(); }
  [[nodiscard]] bool is_saving() const { return store_.saving(); }
  [[nodiscard]] const std::map<RunId, std::unique_ptr<Job>>& jobs() const { return jobs_; }
  // For tests.
  Vault& vault() { return vault_; }

 private:
  void on_members(std::span<const net::Peer> joined, std::span<const net::Peer> left, Time now) override;
  void run_root(const store::RootOrder& order, Time now) override;
  void stop_root(const Hash& job, bool has_ended, Time now) override;
  void on_snapshot_wanted(const Hash& job) override;
  void on_limit(const Hash& job, const std::string& message, Time now) override;
  void on_trace_wanted(const Hash& job, Time now) override;
  [[nodiscard]] store::NodeUse use() const override;
  void on_user_breadth(const Hash& job, double breadth) override;
  void on_node_freed(const Hash& job, const net::Peer& node, Time now) override;
  void on_weights(const store::Weights& weights) override { cores_.set_weights(weights); }
  void on_result_room(const Hash& job, Time now) override;

  std::shared_ptr<const code::Executable> parse_executable(const std::string& bytes);
  void on_unknown_run(RunId run, net::Message message, Time now);
  void refuse(RunId run, const net::Peer& sender);
  [[nodiscard]] bool has_ended_everywhere(RunId run) const;
  void join(RunId run, const net::Peer& parent, const wire::Control& control, sched::Roster roster, Time now);
  // Leaves the job's earlier runs. Returns false if there is a later one.
  bool make_way(const std::string& job, uint64_t attempt, Time now);
  Job& add(RunId run, std::unique_ptr<Job> job);
  void remove_finished_jobs(Time now);
  [[nodiscard]] bool does_a_job_owe_snapshot() const;

  // These are in node_room.cc. The first also tells the job whether it is crowded.
  size_t room_for(Job& job) const;
  [[nodiscard]] size_t room_for_copy(size_t used_bytes) const;
  [[nodiscard]] bool has_room_for_data(uint64_t bytes, uint64_t lacking_bytes) const;
  void measure_older(RunId run, Time now);
  [[nodiscard]] bool are_older_measured(RunId run) const;
  [[nodiscard]] std::vector<store::NodeState::Tenant> tenants() const;
  void note_use_of_disk(const Job& ended, Time now);

  Settings settings_;
  net::Transport& transport_;
  store::NodeLink store_;
  sched::Members members_;
  BlockExchange blocks_;
  DataCache data_;
  DataShelf shelf_{transport_, store_, data_, members_, std::bind_front(&Node::has_room_for_data, this)};
  Vault vault_{settings_.snapshots.vault, [this] { transport_.wake(); }};
  Vault spare_vault_{settings_.snapshots.spare_vault, [this] { transport_.wake(); }};
  Partners partners_{transport_, store_, std::bind_front(&Keeper::serve, &keeper_)};
  Keeper keeper_{transport_, partners_, {&vault_, &spare_vault_}};
  Sweeper sweeper_{vault_, store_, transport_.self().incarnation.low};
  Sweeper spare_sweeper_{spare_vault_, store_, transport_.self().incarnation.low};
  HandOver hand_over_{vault_.is_shared() ? spare_vault_ : vault_, partners_};
  CoreShares cores_;
  DiskRoom disk_room_{settings_.spare_disk};
  Context context_;
  std::map<RunId, std::unique_ptr<Job>> jobs_;
  std::map<Hash, RootJob*> roots_;
  absl::flat_hash_set<RunId> left_;  // Runs that this node will not join again.
  std::deque<RunId> ended_;          // Those of left_ that can be forgotten in time, oldest first.
  Strays strays_{std::bind_front(&Node::refuse, this)};
  std::shared_ptr<const code::Executable> last_executable_;
  std::string last_executables_bytes_;
  store::Crash last_crash_;
  Duration busy_in_ended_jobs_{};
  bool has_joined_ = false;
  bool is_draining_ = false;
};

}  // namespace lazuli::node
