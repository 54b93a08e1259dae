// A run's room on its node's disk: checksummed extents of a file that has no name, and so ends with the run.
// Thread-safe. Its calls wait for the disk.
//
// The file's length is the allowance, which is no more than the run could have on an empty file system. So
// whatever is refused within it is the doing of others, or a fault. The file is sparse, and grows only while
// its file system has room to spare.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "base/descriptor.h"

namespace lazuli {

class Disk {
  struct Range {
    size_t offset = 0;
    size_t bytes = 0;
  };
  using Ranges = absl::InlinedVector<Range, 1>;

 public:
  // It frees its room as it ends, which must be before its Disk does.
  class Extent {
   public:
    Extent(Extent&& other) noexcept { *this = std::move(other); }
    Extent& operator=(Extent&& other) noexcept;
    ~Extent();

    [[nodiscard]] size_t bytes() const { return bytes_; }
    // Fills so many. Returns false if they are not what was written.
    [[nodiscard]] bool read(char* to) const;

   private:
    friend class Disk;
    Extent() = default;

    Disk* disk_ = nullptr;
    Ranges ranges_;
    size_t bytes_ = 0;
    uint64_t checksum_ = 0;
  };

  // For the node, which may have lost the folder. Not valid if that is itself in memory. If it takes no file
  // just now, for whatever reason, the file is one that is always full.
  static Descriptor make_file(const std::filesystem::path& folder, size_t allowance_bytes);

  // Without a file, it has no room.
  explicit Disk(Descriptor file = {});

  // Nothing if the allowance or the disk is full.
  std::optional<Extent> write(std::string_view bytes);
  // While the result lives, nothing that is there now is overwritten, so a forked child can read it.
  std::shared_ptr<void> freeze();
  // Returns the blocks of freed extents to the file system, if they are many beside those in use.
  void trim();

  [[nodiscard]] size_t allowance_bytes() const { return allowance_bytes_; }
  [[nodiscard]] size_t room_bytes() const { return is_damaged_ ? 0 : room_bytes_.load(); }
  // What has been freed, but is no room yet.
  [[nodiscard]] size_t frozen_bytes() const { return frozen_bytes_; }
  // These two are faults, and no doing of the run's. A refusal is of a write that was within the allowance.
  [[nodiscard]] uint64_t refusals() const { return refusals_; }
  [[nodiscard]] bool is_damaged() const { return is_damaged_; }

 private:
  Ranges take(size_t bytes);
  void give_back(const Ranges& ranges);
  void add_room(Range range);
  [[nodiscard]] bool grows_by_taking(size_t bytes) const;
  [[nodiscard]] bool has_spare_room(size_t bytes) const;

  Descriptor file_;
  size_t allowance_bytes_ = 0;
  std::atomic<size_t> room_bytes_ = 0;
  std::atomic<size_t> frozen_bytes_ = 0;
  std::atomic<uint64_t> refusals_ = 0;
  std::atomic<bool> is_damaged_ = false;  // Then nothing more is written.
  std::mutex mutex_;                      // For the rest.
  std::map<size_t, size_t> free_;         // Bytes by offset. No two touch.
  size_t grown_bytes_ = 0;                // The file has no hole before this.
  size_t idle_bytes_ = 0;                 // About how much is free, and still takes blocks.
  int freezes_ = 0;
  std::vector<Range> frozen_;
};

}  // namespace lazuli
