// The second copies that one node keeps of other nodes' shards. Any may be dropped. Thread-safe.
//
// Note [Spares]
// A lost shard's recipe needs every shard of the round before, which has been released, and so on back to the
// first. So each target of an exchange posts its result to a partner, and waits until it is there. A target
// that is evaluated again, and finds its mail gone, asks for that before it turns to the outboxes. The copies
// of an exchange are kept for as long as its *lease* lives, which is a heap object that the tables made from
// it point to.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "table/letter.h"
#include "table/sheet.h"

namespace lazuli::table {

class Spares {
 public:
  // Beyond the limit it drops the oldest for which the disk has no room.
  explicit Spares(size_t limit_bytes, Disk* disk = nullptr) : stock_{limit_bytes, disk} {}

  // A spare comes in parts, in order. Each one's bytes may have a head that is no part of it.
  struct Part {
    size_t number = 0;
    size_t count = 1;
    size_t head_bytes = 0;
  };

  // Returns whether that was its last part.
  bool keep(uint64_t exchange, Zone zone, std::string bytes, Part part);
  // Empty if there is none.
  Letter find(uint64_t exchange, Zone zone);
  void forget(uint64_t exchange);
  // Moves all to the disk, and drops those for which that fails.
  void shed();
  // Drops the oldest while the disk is over half full. Mail and spilled data need it more.
  void give_way();

  // In memory.
  [[nodiscard]] size_t bytes() const { return stock_.bytes; }

 private:
  struct Spare {
    std::vector<Sheet> sheets;  // One for each part that has come.
    size_t count = 0;
    size_t head_bytes = 0;
  };
  using Shelf = std::map<uint64_t, Spare>;  // By zone.

  static void shed(Shelf& shelf);

  Stock stock_;
  std::mutex mutex_;
  std::map<uint64_t, Shelf> shelves_;  // One node's exchanges are numbered in order.
};

}  // namespace lazuli::table
