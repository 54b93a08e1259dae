// The program `lazuli replica`: one of the store's three replicas, with the compile service beside it.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "net/config.h"
#include "net/socket_transport.h"
#include "store/replica_counters.h"

namespace lazuli::replica {

struct ReplicaOptions {
  net::ClusterConfig config;
  std::string name;
  std::filesystem::path data_dir;  // It must exist.
  // One of config.replicas: it says which replica this is.
  net::Address listen;
  std::optional<net::Address> advertise;
  net::LinkEmulation emulation;
  // Called once, when the replica begins to answer clients. That needs one of its peers to be up.
  std::function<void(net::Address)> on_ready;
  // If set, called about once a second.
  std::function<void(const store::ReplicaCounters&, const net::TransportCounters&)> on_counters;
};

// Runs until SIGTERM or SIGINT. Throws Error if it cannot start.
void run_replica(const ReplicaOptions& options);

}  // namespace lazuli::replica
