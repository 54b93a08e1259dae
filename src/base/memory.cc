#include "base/memory.h"

#include <sys/mman.h>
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

std::optional<size_t> number_after(const fs::path& path, std::string_view key) {
  std::ifstream file(path);
  for (std::string word; file >> word;) {
    if (size_t number = 0; word == key && file >> number) return number;
  }
  return std::nullopt;
}

}  // namespace

SystemMemory::SystemMemory(const fs::path& root)
    : machine_file_(root / "proc/meminfo"),
      limit_bytes_(number_after(machine_file_, "MemTotal:").value_or(kUnknownKibibytes) << 10) {
  for (const auto& [folder, version] : control_groups("memory", root)) {
    std::ifstream limit(folder / (version == 2 ? "memory.max" : "memory.limit_in_bytes"));
    if (size_t bytes = 0; limit >> bytes && bytes < limit_bytes_) {
      limit_bytes_ = bytes;
      usage_file_ = folder / "memory.stat";
      usage_key_ = version == 2 ? "anon" : "total_rss";
    }
  }
}

size_t SystemMemory::free_bytes() const {
  const size_t machine_bytes = number_after(machine_file_, "MemAvailable:").value_or(kUnknownKibibytes) << 10;
  if (usage_key_ == nullptr) return machine_bytes;
  const size_t used_bytes = number_after(usage_file_, usage_key_).value_or(0);
  return std::min(machine_bytes, limit_bytes_ - std::min(limit_bytes_, used_bytes));
}

size_t resident_bytes(pid_t process) {
  size_t pages = 0;
  size_t resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process)) >> pages >> resident_pages;
  return resident_pages * getpagesize();
}

void require_address_space() {
  void* trial =
      mmap(nullptr, kTrialBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (trial == MAP_FAILED) {
    throw Error(
        "cannot reserve address space: `ulimit -v` must be unlimited, and vm.overcommit_memory not 2");
  }
  munmap(trial, kTrialBytes);
}

}  // namespace lazuli
