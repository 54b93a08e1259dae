// The second copies that one node keeps of other nodes' shards. Any may be dropped. Thread-safe.
//
// Note [Spares]
// A lost shard's recipe needs every shard of the round before, which has been released, and so on back to the
// first. So each target of an exchange posts its result to a partner, and waits until it is there. A target
// that is evaluated again, and finds its mail gone, asks for that before it turns to the outboxes. The copies
// of an exchange are kept for as long as its *lease* lives, which is a heap object that the tables made from
// it point to.
//
// Note [Spares of the past]
// A shard of `levels` also has the states that it has seen, which its recipe finds by way of every earlier
// level's spare. One lost partner breaks that chain for good, and a snapshot has none of it. So an owner
// notes which partners the chain rests on. If one is lost, or the shard has come from elsewhere, its next
// target also posts each trie of those states. A recipe asks for these first, and then needs no earlier
// level.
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

  // Within its exchange. Slot 0 has the target's result, and those from 1 on its past.
  struct Name {
    Zone zone;
    uint64_t slot = 0;

    auto operator<=>(const Name&) const = default;
  };
  // A spare comes in parts, in order. Each one's bytes may have a head that is no part of it.
  struct Part {
    size_t number = 0;
    size_t count = 1;
    size_t head_bytes = 0;
  };

  // Returns whether that was its last part.
  bool keep(uint64_t exchange, Name name, std::string bytes, Part part);
  // Empty if there is none.
  Letter find(uint64_t exchange, Name name);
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
  using Shelf = std::map<Name, Spare>;

  static void shed(Shelf& shelf);

  Stock stock_;
  std::mutex mutex_;
  std::map<uint64_t, Shelf> shelves_;  // One node's exchanges are numbered in order.
};

}  // namespace lazuli::table
