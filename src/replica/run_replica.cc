#include "replica/run_replica.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/descriptor.h"
#include "net/stop_signals.h"
#include "replica/child_compiler.h"
#include "replica/pulse.h"
#include "store/records/folder.h"
#include "store/records/sqlite_disk.h"
#include "store/records/sqlite_files.h"
#include "store/replica.h"

namespace lazuli::replica {
namespace {

constexpr Duration kCountersInterval = 1s;
constexpr Duration kFlushLimit = 200ms;

// A folder that has been deleted is an emptied disk. One that has only been moved is the operator's business.
void renew_claim(Descriptor& claim, const std::filesystem::path& folder) {
  struct stat claimed{};
  if (fstat(claim.get(), &claimed) != 0 || claimed.st_nlink != 0) return;
  // Some file systems count no links at all.
  if (struct stat named{};
      stat(folder.c_str(), &named) == 0 && named.st_dev == claimed.st_dev && named.st_ino == claimed.st_ino) {
    return;
  }
  if (mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    if (errno == ENOSPC || errno == EDQUOT) return;
    throw Error("{} has been deleted, and cannot be made again: {}", folder.string(), system_reason());
  }
  claim = store::claim_folder(folder);
}

// Until it is told to stop, or has set its database aside.
void serve(const ReplicaOptions& options, Descriptor& claim, bool& announced) {
  const auto transport = net::SocketTransport::open({.credential = options.config.credential,
                                                     .listen = options.listen,
                                                     .accept_users = true,
                                                     .checks_names = true,
                                                     .emulation = options.emulation,
                                                     .stuck_after = net::kServerStuckAfter,
                                                     .advertise = options.advertise});
  const net::StopSignals stop(*transport);
  const auto wake = [&transport] { transport->wake(); };
  store::SqliteDisk disk(options.data_dir, wake);
  ChildCompiler compiler(options.data_dir / "cache", wake);
  const auto unix_offset = [] {
    return std::chrono::system_clock::now().time_since_epoch() - now().time_since_epoch();
  };
  Pulse pulse(store::kLeastSnapshotTime);
  bool is_set_aside = false;
  const store::ReplicaSettings settings{
      .replicas = options.config.replicas,
      .unix_offset = unix_offset,
      .cluster = options.config.id.value_or(Hash()),
      .fresh_now = unadjusted_now,
      .has_stood_still = [&pulse](Time since) { return pulse.has_stopped_since(since); },
      .on_set_aside = [&is_set_aside] { is_set_aside = true; }};
  store::Replica replica(*transport, settings, disk, compiler);
  spdlog::info("{} listens at {}", options.name, options.listen.str());

  const auto has_news = [&] {
    return net::StopSignals::is_raised() || is_set_aside || (!announced && replica.serving());
  };
  while (!net::StopSignals::is_raised()) {
    transport->run_until(replica, has_news, now() + kCountersInterval);
    if (is_set_aside) return;
    renew_claim(claim, options.data_dir);
    if (options.on_counters) options.on_counters(replica.counters(), transport->counters());
    if (replica.serving() && !std::exchange(announced, true) && options.on_ready) {
      options.on_ready(options.listen);
    }
  }
  replica.retire();
  transport->run_until(
      replica, [&] { return replica.has_retired(); }, now() + store::Merger::kHandOverPatience);
  transport->flush(kFlushLimit);
}

}  // namespace

void run_replica(const ReplicaOptions& options) {
  Descriptor claim = store::claim_folder(options.data_dir);
  if (store::does_log_index_keep_room() == false)
    throw Error("this build of SQLite frees its log's index, so a replica could not start on a full disk");
  bool announced = false;
  while (!net::StopSignals::is_raised()) serve(options, claim, announced);
}

}  // namespace lazuli::replica
