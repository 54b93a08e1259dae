// Lets a node tell the store, in its next life, that the kernel killed it for want of memory, and which job
// was its largest. As a rule the kernel kills only a worker, but a control group may be set to die whole.
// From outside, that looks like any kill or a loss of power, which count against no job. One thread.
//
// The file is not synced, since it need not outlive the machine. Errors only lose the evidence. The store is
// told the same, in case the file is lost: see store/services/kill_warnings.h.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>

#include "base/descriptor.h"
#include "base/hash.h"
#include "base/time.h"
#include "store/memory_kills.h"

namespace lazuli::node {

// A smaller job is not blamed for a want of memory.
inline constexpr size_t kLeastBlamedBytes = size_t{32} << 20;

// `root` stands for "/" in tests.
store::MemoryKills read_memory_kills(const std::filesystem::path& root = "/");

class CrashRecord {
 public:
  CrashRecord(const std::filesystem::path& file, uint64_t incarnation, std::filesystem::path root = "/");
  CrashRecord(const CrashRecord&) = delete;
  CrashRecord& operator=(const CrashRecord&) = delete;
  ~CrashRecord() { clear(); }

  // Its job is empty if none was to blame.
  [[nodiscard]] const store::Crash& previous() const { return previous_; }
  // Call it often.
  void set_largest_job(const std::optional<Hash>& job, Time now,
                       const std::function<void(const store::Crash&)>& warn = nullptr);

 private:
  void clear() const;

  std::filesystem::path root_;
  uint64_t incarnation_;
  Descriptor file_;
  store::Crash previous_;
  std::optional<Hash> largest_;
  Time written_at_;
};

}  // namespace lazuli::node
