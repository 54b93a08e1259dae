// Second copies of a memo table's entries, on the disk. Any may be dropped. Thread-safe.
//
// Keys are spread evenly, so each *page* has those of one range, and is halved when it passes a block of the
// disk. A lookup reads one page, and a new entry writes that again. So no call takes long.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/disk.h"
#include "memo/write_once_table.h"

namespace lazuli::memo {

class Archive {
 public:
  // What it needs in memory counts in the budget.
  Archive(Disk& disk, Budget& budget) : disk_(disk), budget_(budget) {}
  ~Archive();

  // Empty if there is none.
  std::string find(Digest key);
  void add(Digest key, std::string_view value);
  // Whether add() does nothing for now, since a snapshot keeps the room of the pages that it has replaced.
  [[nodiscard]] bool is_held_up() const { return disk_.frozen_bytes() > disk_.allowance_bytes() / 16; }
  // Drops entries while the disk is crowded. Spilled data needs it more.
  void give_way();

 private:
  struct Shard {
    std::mutex mutex;
    std::map<Digest, Disk::Extent> pages;  // By the last key of each range.
    std::vector<Disk::Extent> long_values;
    size_t counted_bytes = 0;
  };

  Shard& shard_for(Digest key) { return shards_[key.low % shards_.size()]; }
  [[nodiscard]] bool is_crowded() const {
    return disk_.room_bytes() + disk_.frozen_bytes() <= disk_.allowance_bytes() / 4;
  }
  // These three are called under the shard's mutex.
  void write_page(Shard& shard, Digest last, std::string_view page);
  void recount(Shard& shard);
  void empty(Shard& shard);

  Disk& disk_;
  Budget& budget_;
  std::array<Shard, 32> shards_;
};

}  // namespace lazuli::memo
