#include "base/memory.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <string>

#include "base/control_groups.h"
#include "base/error.h"

namespace lazuli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kUnknownKibibytes = SIZE_MAX >> 12;
constexpr size_t kTrialBytes = size_t{1} << 40;
constexpr size_t kAllAddressBytes = size_t{1} << 47;

bool is_watched = false;

// Gives its option of `ulimit`.
std::optional<char> limit_on_addresses(pid_t process) {
  for (const auto& [resource, option] : {std::pair(RLIMIT_AS, 'v'), std::pair(RLIMIT_DATA, 'd')}) {
    if (rlimit limit{}; prlimit(process, resource, nullptr, &limit) == 0 && limit.rlim_cur < kAllAddressBytes)
      return option;
  }
  return std::nullopt;
}

bool can_reserve(size_t bytes) {
  void* trial =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  return trial != MAP_FAILED && munmap(trial, bytes) == 0;
}

std::optional<size_t> number_after(std::ifstream file, std::string_view key) {
  for (std::string word; file >> word;) {
    if (size_t number = 0; word == key && file >> number) return number;
  }
  return std::nullopt;
}

std::optional<size_t> number_after(const fs::path& path, std::string_view key) {
  return number_after(std::ifstream(path), key);
}

}  // namespace

SystemMemory::SystemMemory(const fs::path& root)
    : machine_file_(root / "proc/meminfo"),
      limit_bytes_(number_after(machine_file_, "MemTotal:").value_or(kUnknownKibibytes) << 10) {
  const size_t machine_bytes = limit_bytes_;
  for (const auto& [folder, version] : control_groups("memory", root)) {
    size_t least = machine_bytes;
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      if (size_t bytes = 0; std::ifstream(folder / name) >> bytes) least = std::min(least, bytes);
    }
    if (least < machine_bytes) groups_.push_back({folder / "memory.stat", version, least});
    limit_bytes_ = std::min(limit_bytes_, least);
  }
}

size_t SystemMemory::free_bytes() const {
  size_t least = number_after(machine_file_, "MemAvailable:").value_or(kUnknownKibibytes) << 10;
  for (const auto& [file, version, limit_bytes] : groups_) {
    const size_t used_bytes = number_after(file, version == 2 ? "anon" : "total_rss").value_or(0) +
                              number_after(file, version == 2 ? "shmem" : "total_shmem").value_or(0);
    least = std::min(least, limit_bytes - std::min(limit_bytes, used_bytes));
  }
  return least;
}

size_t resident_bytes(pid_t process) {
  size_t pages = 0;
  size_t resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process)) >> pages >> resident_pages;
  return resident_pages * getpagesize();
}

size_t page_table_bytes(pid_t process) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  std::string name;  // The process may have chosen it.
  std::getline(status, name);
  return number_after(std::move(status), "VmPTE:").value_or(0) << 10;
}

void require_address_space() {
  if (const std::optional<char> option = limit_on_addresses(getpid())) {
    throw Error(
        "cannot reserve address space: `ulimit -{}` must be unlimited. Slurm passes such a limit on, "
        "unless it is given --propagate=NONE",
        *option);
  }
  if (!can_reserve(kTrialBytes))
    throw Error("cannot reserve address space: vm.overcommit_memory must not be 2");
}

void RefusedAddresses::watch() { is_watched = true; }

bool RefusedAddresses::is_limited(pid_t process) { return limit_on_addresses(process).has_value(); }

void RefusedAddresses::exit_if_so(size_t bytes) {
  if (is_watched && !can_reserve(bytes + kTrialBytes)) _exit(kExitCode);
}

}  // namespace lazuli
