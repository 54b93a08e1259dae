#include "node/run_node.h"

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <fstream>
#include <functional>

#include "base/freed_pages.h"
#include "base/memory.h"
#include "base/memory_reserve.h"
#include "base/spare_disk.h"
#include "net/stop_signals.h"
#include "node/crash_record.h"
#include "node/disk_gauge.h"
#include "node/node.h"
#include "node/worker_processes.h"
#include "worker/shared_memory.h"

namespace lazuli::node {
namespace {

constexpr size_t kReserveBytes = size_t{32} << 20;
constexpr Duration kShortageInterval = 1s;
// For tasks that are not worth a hand-over to end by themselves.
constexpr Duration kDrainTime = 2s;
// Of the notice, for the farewells and for the process to end.
constexpr Duration kExitTime = 1s;
constexpr Duration kFarewellTime = 200ms;

size_t bytes_from_environment(const char* name) {
  const char* value = std::getenv(name);
  if (value == nullptr) return 0;
  const std::string_view text = value;
  size_t bytes = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), bytes);
  if (error != std::errc{} || end != text.end())
    throw Error("{} must be a number of bytes, not '{}'", name, text);
  return bytes;
}

// The kernel's estimate, read now and then.
class MemoryGauge {
 public:
  explicit MemoryGauge(std::function<size_t()> own_bytes) : own_bytes_(std::move(own_bytes)) { read(); }

  FreeMemory operator()(Duration most_age = 20ms) {
    if (now() >= read_at_ + most_age) read();
    return free_;
  }

 private:
  void read() {
    read_at_ = now();
    free_.note(memory_.free_bytes(), own_bytes_(), now());
  }

  std::function<size_t()> own_bytes_;
  SystemMemory memory_;
  Time read_at_;
  FreeMemory free_;
};

bool is_on_a_disk(const std::filesystem::path& folder) {
  struct statfs system{};
  return statfs(folder.c_str(), &system) == 0 && system.f_type != TMPFS_MAGIC;
}

SnapshotSettings snapshot_settings(const NodeOptions& options) {
  const net::Key& key = options.config.credential.key;
  Vault::Options shared{.key = Hash::of("snapshots " + std::string(key.begin(), key.end())),
                        .cluster = options.config.id.value_or(Hash{})};
  Vault::Options own = shared;
  shared.folder = shared.former_folder = options.snapshots_dir;
  own.is_shared = false;
  own.takes_files = options.disk_bytes != 0 && is_on_a_disk(options.machine_dir);
  own.machine = options.advertise.value_or(options.listen).ip;
  own.folder = options.machine_dir / "snapshots";
  if (!options.data_dir.empty()) own.former_folder = options.data_dir / "snapshots";
  if (std::error_code ignored; !own.takes_files && !std::filesystem::exists(own.folder, ignored))
    own.folder.clear();
  SnapshotSettings settings = shared.folder.empty() ? SnapshotSettings{own} : SnapshotSettings{shared, own};
  if (const size_t count = bytes_from_environment("LAZULI_SNAPSHOT_MILLISECONDS"))
    settings.interval = std::chrono::milliseconds(count);
  if (const size_t bytes = bytes_from_environment("LAZULI_SMALL_PART_BYTES"))
    settings.small_part_bytes = bytes;
  return settings;
}

size_t memory_of(const NodeOptions& options) {
  return options.memory_limit_bytes == 0 ? SystemMemory().limit_bytes() : options.memory_limit_bytes;
}

Settings make_settings(const NodeOptions& options, const store::Crash& previous_crash,
                       const WorkerProcesses& workers) {
  const auto own_bytes = [&] { return resident_bytes(getpid()) + workers.resident_bytes(); };
  const size_t memory_bytes = memory_of(options);
  const store::MemoryKills kills = read_memory_kills();
  return {.name = options.name,
          .replicas = options.config.replicas,
          .cluster = options.config.id.value_or(Hash()),
          .data_dir = options.data_dir,
          .evaluators = options.threads,
          .is_preemptible = options.is_preemptible,
          .memory_limit_bytes = memory_bytes,
          .disk_bytes = options.disk_bytes.value_or(2 * memory_bytes),
          .free_memory = MemoryGauge(own_bytes),
          .resident_bytes = own_bytes,
          .lacking_bytes = [gauge = std::make_shared<MemoryGauge>(own_bytes)](
                               Duration most_age) { return (*gauge)(most_age).lacking_bytes(); },
          .spare_disk = make_disk_gauge(options.data_dir, std::bind_front(spare_bytes, options.data_dir)),
          // Not its address, since containers have their own, and share the memory.
          .machine_id = kills.boot(),
          .machine_cores = std::max<size_t>(options.usable_cores / options.threads, 1),
          .previous_crash = previous_crash,
          .kills_at_start = kills,
          .snapshots = snapshot_settings(options),
          .nursery_bytes = bytes_from_environment("LAZULI_NURSERY_BYTES"),
          .packet_bytes = bytes_from_environment("LAZULI_PACKET_BYTES")};
}

// Nothing, unless it is large, this is its root, and it would be to blame for a want of memory.
std::optional<Hash> largest_job(const Node& node) {
  const auto bytes_of = [](const auto& entry) { return entry.second->used_bytes(); };
  const auto largest = std::ranges::max_element(node.jobs(), {}, bytes_of);
  if (largest == node.jobs().end() || bytes_of(*largest) < kLeastBlamedBytes) return std::nullopt;
  if (largest->second->is_crowded_by_other_programs(kShortageInterval)) return std::nullopt;
  return largest->second->root_of();
}

NodeCounters counters_of(const Node& node) {
  NodeCounters counters{.is_in_cluster = node.is_in_cluster()};
  for (const auto& [run, job] : node.jobs()) {
    ++counters.jobs;
    counters.roots += job->is_root() ? 1 : 0;
    counters.used_bytes += job->used_bytes();
  }
  return counters;
}

}  // namespace

void run_node(const NodeOptions& options, Zygote& zygote) {
  const size_t ring_bytes = worker::SharedMemory::bytes_for(options.threads, memory_of(options));
  keep_freed_pages(2 * ring_bytes);
  MemoryReserve::keep(kReserveBytes, net::StopSignals::is_raised);
  MemoryReserve::share_with_threads();
  WorkerProcesses workers(zygote, ring_bytes, net::kServerStuckAfter, options.data_dir);
  const auto transport = net::SocketTransport::open({.credential = options.config.credential,
                                                     .listen = options.listen,
                                                     .emulation = options.emulation,
                                                     .stuck_after = net::kServerStuckAfter,
                                                     .is_relay = true,
                                                     .advertise = options.advertise});
  transport->wake_on(workers.descriptor());
  const net::StopSignals signals(*transport);
  sched::RealClock clock;
  CrashRecord crashes(options.data_dir.empty() ? std::filesystem::path() : options.data_dir / "crash",
                      transport->self().incarnation.low);
  const Settings settings = make_settings(options, crashes.previous(), workers);
  Node node(*transport, settings, clock, workers);

  transport->run_until(node, [&] { return node.has_joined() || net::StopSignals::is_raised(); }, kNever);
  if (net::StopSignals::is_raised()) return;
  spdlog::info("node {} has joined, at {}", options.name, transport->self().address.str());
  if (options.on_ready) options.on_ready(transport->self().address);
  const auto should_stop = [&] {
    settings.lacking_bytes(kShortageInterval);  // So that it knows what is usual.
    crashes.set_largest_job(largest_job(node), now(),
                            [&](const store::Crash& crash) { node.tell_of_crash(crash); });
    return net::StopSignals::is_raised();
  };
  do {
    if (options.on_counters) options.on_counters(counters_of(node), transport->counters());
  } while (!transport->run_until(node, should_stop, options.on_counters ? now() + 1s : kNever));

  spdlog::info("draining");
  const Time deadline = now() + options.notice - std::min(kExitTime, options.notice / 2);
  node.drain(now());
  transport->run_until(node, [&] { return node.is_drained(); }, std::min(now() + kDrainTime, deadline));
  transport->run_until(node, [&] { return !node.owes_snapshot(); }, deadline);
  node.stop(now());
  transport->run_until(node, [&] { return !node.is_saving(); }, now() + kFarewellTime);
  transport->flush(kFarewellTime);
}

}  // namespace lazuli::node
