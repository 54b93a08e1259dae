// The second copies that one node keeps of other nodes' shards. Any may be dropped. Thread-safe.
//
// Note [Spares]
// A lost shard's recipe needs every shard of the round before, which has been released, and so on back to the
// first. So each target of an exchange posts its result to a partner. A target that is evaluated again, and
// finds its mail gone, asks for that before it turns to the outboxes. The copies of an exchange are kept for
// as long as its *lease* lives, which is a heap object that the tables made from it point to.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>

#include "table/mailbox.h"

namespace lazuli::table {

class Spares {
 public:
  // Beyond the limit it drops the oldest exchanges.
  explicit Spares(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  void keep(uint64_t exchange, Zone zone, Letter pieces);
  // Empty if there is none.
  Letter find(uint64_t exchange, Zone zone);
  void forget(uint64_t exchange);
  void clear();

  [[nodiscard]] size_t bytes() const { return bytes_; }

 private:
  struct Shelf {
    std::map<uint64_t, Letter> by_zone;
    size_t bytes = 0;
  };

  void drop(uint64_t exchange);

  const size_t limit_bytes_;
  std::atomic<size_t> bytes_ = 0;
  std::mutex mutex_;
  std::map<uint64_t, Shelf> shelves_;  // One node's exchanges are numbered in order.
};

}  // namespace lazuli::table
