// The program `lazuli node`: one node over real sockets.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "net/config.h"
#include "net/socket_transport.h"
#include "node/zygote.h"

namespace lazuli::node {

inline constexpr Duration kDefaultNotice = 30s;

struct NodeCounters {
  size_t jobs = 0;
  size_t roots = 0;
  size_t used_bytes = 0;
  bool is_in_cluster = false;
};

struct NodeOptions {
  net::ClusterConfig config;
  std::string name;
  // Holds only what can be made again: the block cache.
  std::filesystem::path data_dir;
  // For large snapshots. All nodes of the machine have the same, whatever their number and their names.
  std::filesystem::path machine_dir;
  // Shared by all machines, for large snapshots. Empty for none.
  std::filesystem::path snapshots_dir;
  bool is_preemptible = false;
  // From SIGTERM until it must have ended.
  Duration notice = kDefaultNotice;
  // Port 0 picks a free port.
  net::Address listen;
  std::optional<net::Address> advertise;
  net::LinkEmulation emulation;
  size_t threads = 1;
  // For all jobs together. 0 means the machine's memory.
  size_t memory_limit_bytes = 0;
  // For each job, in `data_dir`. By default twice the memory.
  std::optional<size_t> disk_bytes;
  size_t usable_cores = SIZE_MAX;  // For all of this machine's nodes together.
  // Called once, when the node has joined the cluster.
  std::function<void(net::Address)> on_ready;
  // If set, called about once a second from then on.
  std::function<void(const NodeCounters&, const net::TransportCounters&)> on_counters;
};

// Runs until SIGTERM or SIGINT, then hands its work back and returns. Throws Error if it cannot start.
//
// For tests, LAZULI_NURSERY_BYTES fixes the size of every nursery, and LAZULI_PACKET_BYTES bounds packets.
void run_node(const NodeOptions& options, Zygote& zygote);

}  // namespace lazuli::node
