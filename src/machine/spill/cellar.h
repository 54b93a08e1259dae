// Bytes outside the heap, each kept for as long as its receipt lives. They are on the disk if that has room,
// and otherwise *loose*: in memory, until another node takes them. Thread-safe under Access.
//
// Limits are on live data. So a lot counts with its *weight*: what it stands for in a heap, however well it
// is packed.
#pragma once

#include <absl/container/node_hash_map.h>

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/disk.h"
#include "heap/heap.h"
#include "machine/spill/objects.h"

namespace lazuli::machine {

class Cellar {
 public:
  class Lot {
   public:
    [[nodiscard]] Value receipt() const { return receipt_; }
    [[nodiscard]] size_t bytes() const { return extent_ ? extent_->bytes() : loose_.size(); }
    [[nodiscard]] size_t weight_bytes() const { return weight_bytes_; }
    [[nodiscard]] std::string_view loose() const { return loose_; }  // Empty if it is on the disk.
    // Returns false if the disk has damaged them.
    [[nodiscard]] bool read(char* to) const;

   private:
    friend class Cellar;

    Value receipt_;  // Weak.
    size_t weight_bytes_ = 0;
    std::optional<Disk::Extent> extent_;
    std::string loose_;
  };

  Cellar(heap::Heap& heap, Disk* disk) : heap_(heap), disk_(disk != nullptr ? *disk : no_disk_) {}

  // Gives a new receipt.
  Value store(std::string_view bytes) { return store_packed(bytes, bytes.size()); }
  Value store_packed(std::string_view bytes, size_t weight_bytes);
  // For a receipt that has come from a snapshot.
  void store(std::string_view bytes, Value receipt);
  // Null if it is no receipt. Nobody may be resolving it. The lot lasts until the next pause or collection.
  Lot* find(Value receipt);
  // So much of a lot on the disk is no longer needed. Nobody else may be using the lot.
  void lighten(Lot& lot, size_t weight_bytes);

  // The rest are for a pause.

  // Moves loose lots to the disk while that has room, and gives the numbers of the others, the newest first.
  std::vector<uint64_t> tidy();
  // Null if it has gone. It takes no lock, so a forked child may call it.
  [[nodiscard]] const Lot* numbered(uint64_t number) const;
  // Meanwhile only the bytes on the disk must be within its allowance, and not their weight. Gives the former
  // state.
  bool let_overdraw(bool may_overdraw) { return std::exchange(may_overdraw_, may_overdraw); }
  // Its receipt has been resolved.
  void drop(uint64_t number);
  void sweep(const heap::Collector& collector);

  Disk& disk() { return disk_; }
  // These four are weights.
  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] size_t loose_bytes() const { return loose_bytes_; }
  [[nodiscard]] size_t disk_bytes() const { return bytes_ - loose_bytes_; }
  [[nodiscard]] size_t disk_room_bytes() const;
  [[nodiscard]] size_t resident_bytes() const { return resident_bytes_; }
  [[nodiscard]] uint64_t written_bytes() const { return written_bytes_; }  // To the disk, ever.
  [[nodiscard]] size_t size() const { return lots_.size(); }

 private:
  bool write(Lot& lot, std::string_view bytes);

  heap::Heap& heap_;
  Disk no_disk_;
  Disk& disk_;
  bool may_overdraw_ = false;
  std::atomic<size_t> bytes_ = 0;
  std::atomic<size_t> loose_bytes_ = 0;
  std::atomic<size_t> resident_bytes_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
  std::mutex mutex_;  // For the rest.
  absl::node_hash_map<uint64_t, Lot> lots_;
  uint64_t last_number_ = 0;
};

}  // namespace lazuli::machine
