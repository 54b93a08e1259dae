// Lets a node tell the store, in its next life, that the kernel killed it for want of memory, and which job
// was its largest. As a rule the kernel kills only a worker, but a control group may be set to die whole.
// From outside, that looks like any kill or a loss of power, which count against no job. One thread.
//
// The file is not synced, since it need not outlive the machine. Errors only lose the evidence.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/descriptor.h"
#include "base/hash.h"
#include "base/time.h"
#include "store/job.pb.h"

namespace lazuli::node {

// A smaller job is not blamed for a want of memory.
inline constexpr size_t kLeastBlamedBytes = size_t{32} << 20;

// How many processes the kernel has killed for want of memory.
struct MemoryKills {
  // `root` stands for "/" in tests.
  static MemoryKills read(const std::filesystem::path& root = "/");

  // Whether one of this control group's may be among those since. The group may have been made anew
  // meanwhile, and then only the machine's count can tell.
  [[nodiscard]] bool have_grown_from(const MemoryKills& before) const {
    return group != 0 && group == before.group ? in_group > before.in_group : on_machine > before.on_machine;
  }

  uint64_t on_machine = 0;
  uint64_t group = 0;  // The inode of its count, or 0 if it has none.
  uint64_t in_group = 0;
};

class CrashRecord {
 public:
  CrashRecord(const std::filesystem::path& file, uint64_t incarnation, std::filesystem::path root = "/");
  CrashRecord(const CrashRecord&) = delete;
  CrashRecord& operator=(const CrashRecord&) = delete;
  ~CrashRecord() { clear(); }

  // Its job is empty if none was to blame.
  [[nodiscard]] const store::Crash& previous() const { return previous_; }
  // Call it often.
  void set_largest_job(const std::optional<Hash>& job, Time now);

 private:
  [[nodiscard]] uint64_t boot() const;
  void clear() const;

  std::filesystem::path root_;
  uint64_t incarnation_;
  Descriptor file_;
  store::Crash previous_;
  std::optional<Hash> largest_;
  Time written_at_;
};

}  // namespace lazuli::node
