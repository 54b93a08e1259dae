#include "node/crash_record.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <system_error>
#include <tuple>
#include <utility>

#include "base/control_groups.h"

namespace lazuli::node {
namespace {

// A kill that came longer than this before the node's end is not taken for its cause.
constexpr Duration kCountInterval = 1s;

std::optional<uint64_t> kills_in(const std::filesystem::path& file) {
  std::ifstream counters(file);
  std::string name;
  for (uint64_t count = 0; counters >> name >> count;) {
    if (name == "oom_kill") return count;
  }
  return std::nullopt;
}

}  // namespace

store::MemoryKills read_memory_kills(const std::filesystem::path& root) {
  std::string boot_id;
  std::ifstream(root / "proc/sys/kernel/random/boot_id") >> boot_id;
  store::MemoryKills kills;
  kills.set_boot(Hash::of(boot_id).prefix());
  kills.set_on_machine(kills_in(root / "proc/vmstat").value_or(0));
  for (const ControlGroup& group : control_groups("memory", root)) {
    const std::filesystem::path file =
        group.folder / (group.version == 2 ? "memory.events" : "memory.oom_control");
    struct stat status{};
    if (const std::optional<uint64_t> count = kills_in(file); count && stat(file.c_str(), &status) == 0) {
      kills.set_group(status.st_ino);
      kills.set_in_group(*count);
      break;
    }
  }
  return kills;
}

CrashRecord::CrashRecord(const std::filesystem::path& file, uint64_t incarnation, std::filesystem::path root)
    : root_(std::move(root)), incarnation_(incarnation) {
  std::error_code ignored;
  std::filesystem::create_directories(file.parent_path(), ignored);
  file_ = Descriptor(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  std::ifstream bytes(file);
  if (store::Crash last;
      last.ParseFromIstream(&bytes) && store::have_grown(last.kills(), read_memory_kills(root_))) {
    previous_ = std::move(last);
    previous_.clear_kills();
  }
  clear();
}

void CrashRecord::clear() const { std::ignore = ftruncate(file_.get(), 0); }

void CrashRecord::set_largest_job(const std::optional<Hash>& job, Time now,
                                  const std::function<void(const store::Crash&)>& warn) {
  if (job == largest_ && (!job || now < written_at_ + kCountInterval)) return;
  largest_ = job;
  written_at_ = now;
  if (!job) return clear();
  store::Crash crash;
  crash.set_job(std::string(job->view()));
  crash.set_incarnation(incarnation_);
  crash.set_cause("was killed by the kernel for want of memory");
  *crash.mutable_kills() = read_memory_kills(root_);
  if (warn) warn(crash);
  const std::string bytes = crash.SerializeAsString();
  std::ignore = pwrite(file_.get(), bytes.data(), bytes.size(), 0);
  std::ignore = ftruncate(file_.get(), std::ssize(bytes));
}

}  // namespace lazuli::node
