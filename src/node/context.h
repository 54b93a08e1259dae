// What the jobs of one node share.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "net/transport.h"
#include "node/blobs/keeper.h"
#include "node/block_exchange.h"
#include "node/core_shares.h"
#include "node/data_cache.h"
#include "node/disk_room.h"
#include "node/free_memory.h"
#include "node/worker_link.h"
#include "policy/waves.h"
#include "sched/clock.h"
#include "sched/members/members.h"
#include "sched/members/roster.h"
#include "store/node_link.h"

namespace lazuli::node {

class DataShelf;

struct SnapshotSettings {
  Vault::Options vault;
  Vault::Options spare_vault;  // The machine's own, if that one is shared.
  // These two are unset except in tests.
  std::optional<Duration> interval;
  std::optional<size_t> small_part_bytes;
};

struct Settings {
  std::string name;
  std::vector<net::Address> replicas;
  Hash cluster;                    // Its id.
  std::filesystem::path data_dir;  // Empty for none.
  size_t evaluators = 1;
  bool is_preemptible = false;
  size_t memory_limit_bytes = size_t{1} << 30;
  size_t disk_bytes = 0;  // For each run.
  // Other processes share the machine. Unset if it is not known.
  std::function<FreeMemory()> free_memory;
  std::function<size_t()> resident_bytes;                  // With its workers. Likewise.
  std::function<size_t(Duration most_age)> lacking_bytes;  // As in FreeMemory. Likewise.
  DiskRoom::Gauge spare_disk;                              // Likewise.
  uint64_t machine_id = 0;                                 // The same for all nodes under one kernel.
  size_t machine_cores = SIZE_MAX;                         // Divided by the number of evaluators.
  size_t large_job_nodes = sched::Roster::kLarge;          // Above it, common values go along open links.
  policy::Waves waves;
  store::Crash previous_crash;
  std::optional<store::MemoryKills> kills_at_start;
  SnapshotSettings snapshots;
  // These three are 0 except in tests.
  size_t nursery_bytes = 0;
  size_t packet_bytes = 0;
  uint64_t safe_points_per_run = 0;
};

struct Context {
  const Settings& settings;
  net::Transport& transport;
  store::NodeLink& store;
  const sched::Members& members;
  BlockExchange& blocks;
  DataCache& data;
  DataShelf& shelf;
  const Vault& vault;
  Partners& partners;
  Keeper& keeper;
  sched::Clock& clock;
  CoreShares& cores;
  Workshop& workshop;
  DiskRoom& disk_room;
  // What other jobs leave a run of the node's memory.
  std::function<size_t(RunId)> room_bytes;
  // Has the jobs that are older than a run measure themselves, and tells whether all have. See Note
  // [Appeals].
  std::function<void(RunId, Time)> measure_older;
  std::function<bool(RunId)> are_older_measured;
  // What all jobs leave a copy that uses so much. See Note [The race].
  std::function<size_t(size_t used_bytes)> room_for_copy;
  // The worker of a root has ended by the job's own doing.
  std::function<void(const store::Crash&)> on_crash;
};

// What a job may spill on a node. One that sets its own limit wants to end there.
inline size_t disk_allowance(size_t job_bytes, size_t memory_bytes, size_t disk_bytes) {
  return job_bytes == 0 ? disk_bytes : std::min(disk_bytes, job_bytes - std::min(job_bytes, memory_bytes));
}

}  // namespace lazuli::node
