#include "node/disk_gauge.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <string>
#include <utility>

#include "base/error.h"
#include "base/file.h"

namespace lazuli::node {
namespace {

namespace fs = std::filesystem;

struct Memory {
  size_t bytes = 0;
  bool is_recent = false;
};

Memory recall(const fs::path& file) {
  constexpr size_t kMostFileBytes = 64;
  std::error_code error;
  const auto written = last_write_time(file, error);
  if (error) return {};
  const auto age = fs::file_time_type::clock::now() - written;
  size_t bytes = 0;
  if (age > 24h || !absl::SimpleAtoi(read_file(file, kMostFileBytes), &bytes)) return {};
  return {bytes, age < 1h};
}

}  // namespace

DiskRoom::Gauge make_disk_gauge(const fs::path& folder, DiskRoom::Gauge spare_now) {
  return [file = folder / "disk-room", spare_now = std::move(spare_now), is_first = true]() mutable {
    std::optional<size_t> bytes = spare_now();
    if (!bytes) return bytes;
    try {
      const Memory memory = recall(file);
      const bool is_usual = *bytes >= memory.bytes / 8 * 7;
      if (*bytes / 9 * 8 > memory.bytes || (is_usual && !memory.is_recent && *bytes > 0))
        replace_file(file, std::to_string(*bytes));
      if (std::exchange(is_first, false)) bytes = std::max(*bytes, memory.bytes);
    } catch (const Error&) {
      is_first = false;  // The disk is full or sick, and the file is only a hint.
    }
    return bytes;
  };
}

}  // namespace lazuli::node
