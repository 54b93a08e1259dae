// Bytes that a cache keeps outside the heap, in memory or on the node's disk.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "base/disk.h"

namespace lazuli::table {

// The room of one cache. Beyond half of its limit, what it adds goes to the disk if it can.
struct Stock {
  const size_t limit_bytes;
  Disk* const disk;  // Or null.
  std::atomic<size_t> bytes = 0;
  std::atomic<size_t> borrowed_bytes = 0;  // Copies from the disk that are in use. They have the same limit.

  [[nodiscard]] bool is_tight() const { return bytes > limit_bytes / 2; }
  [[nodiscard]] bool is_over() const { return bytes > limit_bytes; }
};

// Not thread-safe. Its stock counts it while it is in memory.
class Sheet {
 public:
  Sheet(Stock& stock, size_t capacity_bytes);
  Sheet(Stock& stock, std::string bytes);
  Sheet(Sheet&&) = default;
  Sheet& operator=(Sheet&&) = delete;
  ~Sheet() { release(); }

  [[nodiscard]] size_t room_bytes() const { return bytes_ ? bytes_->capacity() - bytes_->size() : 0; }
  // To append at most room_bytes() to, before the first read().
  std::string& bytes() { return *bytes_; }
  // Returns whether it is there now.
  bool move_to_disk();
  [[nodiscard]] bool is_on_disk() const { return extent_.has_value(); }
  // Null if the disk has damaged it, or there is no room for a copy.
  [[nodiscard]] std::shared_ptr<const std::string> read() const;

 private:
  void release();

  Stock& stock_;
  std::shared_ptr<std::string> bytes_ = std::make_shared<std::string>();
  std::optional<Disk::Extent> extent_;
};

}  // namespace lazuli::table
