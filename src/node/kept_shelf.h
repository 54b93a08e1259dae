// Where a node keeps the finished work of jobs between their runs and across its own restarts. Not
// thread-safe.
//
// Each job has a file: "LZKW", a version, then batches of records, each sized and followed by its SHA-256.
// Nothing is synced. Reading stops at the first damaged batch, and errors are only logged, since a miss costs
// only time.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>

#include "base/hash.h"
#include "sched/kept_work.h"

namespace lazuli::node {

class KeptFile {
 public:
  // An empty path keeps the work in memory alone.
  KeptFile(std::filesystem::path path, std::shared_ptr<sched::KeptRoom> room);

  sched::KeptWork& work() { return work_; }
  // Appends the records that have been added since the last call.
  void save();
  [[nodiscard]] bool is_saved() const { return saved_bytes_ == work_.records().size(); }
  // The job will not run again.
  void remove();

 private:
  void load();

  std::filesystem::path path_;
  sched::KeptWork work_;
  size_t saved_bytes_ = 0;
};

class KeptShelf {
 public:
  // Removes the files that have not been written for a week. Open ones hold `room_bytes` of memory at most.
  explicit KeptShelf(std::filesystem::path folder, size_t room_bytes = SIZE_MAX);

  [[nodiscard]] size_t room_bytes() const { return room_->limit_bytes; }
  // The key names the job and its code.
  std::shared_ptr<KeptFile> open(const Hash& key);

 private:
  std::filesystem::path folder_;
  std::shared_ptr<sched::KeptRoom> room_;
  std::map<Hash, std::weak_ptr<KeptFile>> open_;
};

}  // namespace lazuli::node
