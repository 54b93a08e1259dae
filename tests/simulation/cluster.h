// Real nodes and real replicas on a simulated network, and one job on them.
#pragma once

#include <map>
#include <optional>

#include "simulation/program.h"
#include "simulation/sim_node.h"
#include "store/encoding.h"
#include "store/sim/sim_cluster.h"

namespace lazuli::simulation {

// How often the job has been given a new root, from `main` or from a snapshot.
inline uint64_t later_runs(const store::Stats& stats) {
  return stats.restarts() + static_cast<uint64_t>(store::counter(stats, "rollbacks"));
}

struct ClusterOptions {
  size_t nodes = 1;
  size_t nodes_per_machine = 1;
  net::SimOptions network;
  node::Settings settings;
  std::vector<size_t> evaluators;  // Of the first nodes, in place of that in the settings.
  std::optional<Duration> slice;   // As for SimNode.
  std::function<void(size_t node, node::Settings&)> adjust;  // For each that starts, if it is set.
};

class Cluster {
 public:
  // Returns once the nodes know of each other.
  Cluster(uint64_t seed, ClusterOptions options, const Program& program);

  [[nodiscard]] net::Address address(size_t node) const;
  [[nodiscard]] const std::vector<net::Address>& replicas() const { return store_.addresses(); }
  // A new incarnation, with the usual memory unless it is given some.
  void start_node(size_t node, size_t memory_limit_bytes = 0);
  // Null if it is dead.
  SimNode* node(size_t node);
  // Those of the runs that it is evaluating.
  std::vector<graph::GlobalHeap*> heaps(size_t node);
  [[nodiscard]] size_t size() const { return nodes_.size(); }
  // A live node that runs a root.
  std::optional<size_t> root();

  // How many snapshots that root has committed.
  uint64_t snapshots();
  // What the nodes say that the job waits for.
  std::string standstills();

  // Returns once the job is acknowledged.
  void submit(const store::JobLimits& limits = {});
  // It takes effect as the network runs.
  void cancel();
  // Runs the network until the job has ended and its answer has been read, or the deadline.
  // `must_stop` is asked after every event.
  bool run_until_answered(Time deadline, const std::function<bool()>& must_stop = {});
  [[nodiscard]] const store::JobStatus& status() const { return status_; }
  [[nodiscard]] const Answer& answer() const { return answer_; }

  // The timeline of a job that has ended.
  std::string trace();

  [[nodiscard]] const Program& program() const { return program_; }
  net::SimNetwork& network() { return network_; }
  store::SimCluster& store() { return store_; }

 private:
  store::Task<> follow_job(store::Session& session, store::JobLimits limits);

  store::Task<> read_trace(store::Session& session, std::optional<std::string>& trace) const;

  uint64_t seed_;
  ClusterOptions options_;
  const Program& program_;
  net::SimNetwork network_;
  store::SimCluster store_;
  std::map<size_t, SimNode*> nodes_;
  Hash job_;
  bool is_submitted_ = false;
  bool is_answered_ = false;
  store::JobStatus status_;
  Answer answer_;
};

}  // namespace lazuli::simulation
