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

// The whole file, unless that is empty.
struct Entry {
  uint64_t incarnation = 0;
  Hash job;
  uint64_t boot = 0;
  MemoryKills kills;
};

std::optional<uint64_t> kills_in(const std::filesystem::path& file) {
  std::ifstream counters(file);
  std::string name;
  for (uint64_t count = 0; counters >> name >> count;) {
    if (name == "oom_kill") return count;
  }
  return std::nullopt;
}

}  // namespace

MemoryKills MemoryKills::read(const std::filesystem::path& root) {
  const uint64_t on_machine = kills_in(root / "proc/vmstat").value_or(0);
  for (const ControlGroup& group : control_groups("memory", root)) {
    const std::filesystem::path file =
        group.folder / (group.version == 2 ? "memory.events" : "memory.oom_control");
    struct stat status{};
    if (const std::optional<uint64_t> count = kills_in(file); count && stat(file.c_str(), &status) == 0)
      return {on_machine, status.st_ino, *count};
  }
  return {on_machine};
}

CrashRecord::CrashRecord(const std::filesystem::path& file, uint64_t incarnation, std::filesystem::path root)
    : root_(std::move(root)), incarnation_(incarnation) {
  std::error_code ignored;
  std::filesystem::create_directories(file.parent_path(), ignored);
  file_ = Descriptor(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  Entry last;
  if (pread(file_.get(), &last, sizeof last, 0) == sizeof last && last.boot == boot() &&
      MemoryKills::read(root_).have_grown_from(last.kills)) {
    previous_.set_job(std::string(last.job.view()));
    previous_.set_incarnation(last.incarnation);
    previous_.set_cause("was killed by the kernel for want of memory");
  }
  clear();
}

void CrashRecord::clear() const { std::ignore = ftruncate(file_.get(), 0); }

void CrashRecord::set_largest_job(const std::optional<Hash>& job, Time now) {
  if (job == largest_ && (!job || now < written_at_ + kCountInterval)) return;
  largest_ = job;
  written_at_ = now;
  if (!job) return clear();
  const Entry entry{incarnation_, *job, boot(), MemoryKills::read(root_)};
  std::ignore = pwrite(file_.get(), &entry, sizeof entry, 0);
}

uint64_t CrashRecord::boot() const {
  std::string id;
  std::ifstream(root_ / "proc/sys/kernel/random/boot_id") >> id;
  return Hash::of(id).prefix();
}

}  // namespace lazuli::node
