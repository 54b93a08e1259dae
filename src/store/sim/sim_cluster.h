// Three real replicas under the simulator, with simulated disks and a compiler that the test supplies.
// Destroy it before the network. One thread.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "net/sim_network.h"
#include "store/replica.h"
#include "store/session.h"
#include "store/sim/sim_disk.h"

namespace lazuli::store {

class SimCluster {
 public:
  using Compile = std::function<Bundle(const Program&)>;

  // Starts all three.
  SimCluster(net::SimNetwork& network, Compile compile, Rule broken = Rule::kNone);
  ~SimCluster();

  [[nodiscard]] const std::vector<net::Address>& addresses() const { return settings_.replicas; }
  [[nodiscard]] bool alive(size_t replica) const { return replicas_.at(replica) != nullptr; }
  // Of a live replica.
  [[nodiscard]] Replica& replica(size_t replica) const { return *replicas_.at(replica); }
  [[nodiscard]] SimDisk& disk(size_t replica) const { return *disks_.at(replica); }

  // Does nothing to one that is alive.
  void start(size_t replica);
  // The peers notice a kill at once, and a loss of power only by the silence.
  void kill(size_t replica);
  void power_off(size_t replica);

  // Sets a replica's time of day this far ahead of the true one.
  void set_clock(size_t replica, Duration skew) { skews_.at(replica) = skew; }
  // Puts a replica's steady clock back, as resuming its machine from a snapshot does.
  void lose_time(size_t replica, Duration lost) { lost_.at(replica) += lost; }

  // A new client, which the network owns. After spawning a task on its executor, wake its transport.
  Session& connect(const net::Identity& identity = {});
  [[nodiscard]] net::Address last_client() const;

 private:
  class SimCompiler;

  net::SimNetwork& network_;
  const Compile compile_;
  ReplicaSettings settings_;
  std::array<std::unique_ptr<SimDisk>, kReplicas> disks_;
  std::array<std::unique_ptr<SimCompiler>, kReplicas> compilers_;
  std::array<Replica*, kReplicas> replicas_{};
  std::array<Duration, kReplicas> skews_{};
  std::array<Duration, kReplicas> lost_{};
  std::array<uint64_t, kReplicas> starts_{};
  uint32_t clients_ = 0;
};

}  // namespace lazuli::store
