// The primitives of tables, for one job on one node. base/primitives.def lists them. Thread-safe, under
// heap::Heap::Access.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/primitive.h"
#include "base/spin_lock.h"
#include "base/unique_numbers.h"
#include "heap/heap.h"
#include "table/blocks.h"
#include "table/courier.h"
#include "table/mailbox.h"
#include "table/spares.h"

namespace lazuli::table {

class Service {
 public:
  // The last that a search has made here.
  struct Level {
    uint64_t number = 0;
    uint64_t states = 0;
    double states_per_second = 0;
    Time made_at;
  };

  // See Note [Ranges of keys]. The disk may be null.
  Service(heap::Heap& heap, Disk* disk, uint64_t key_range);

  static constexpr bool serves(Primitive primitive) {
    return (primitive >= Primitive::BlockSort && primitive <= Primitive::MailCollect) ||
           (primitive >= Primitive::BlockSieve && primitive <= Primitive::ShardReroute);
  }
  uint64_t call(Primitive primitive, uint64_t a, uint64_t b);

  void set_peek(Peek peek) { peek_ = std::move(peek); }
  // Not while any task runs. Without one, all shards are here.
  void set_courier(Courier* courier) { courier_ = courier; }
  // Drops an exchange's mail. Its round has left the last one's blocks dead, here and on other nodes, and
  // blocks cost next to nothing to trace. So unless collections are dear, it asks for one.
  void close(uint64_t exchange);
  Mailbox& mailbox() { return mailbox_; }
  Spares& spares() { return spares_; }
  // What those two hold, outside the heap.
  [[nodiscard]] size_t bytes() const { return mailbox_.bytes() + spares_.bytes(); }
  [[nodiscard]] Level last_level();
  // How often a shard has found its mail missing, or its owner lost.
  [[nodiscard]] uint64_t misses() const { return misses_; }

 private:
  void collect_unless_dear();
  Value place(Value thunks, uint64_t exchange, Role role);
  Fate fate(std::span<const Word> label);
  Value reroute(Value thunk, std::span<const Word> label);
  Value post(Value entries, Value label);
  void note_level(uint64_t number, uint64_t states);
  Value keep(Value blocks, Value label);
  Value collect(Value label);

  heap::Heap& heap_;
  Peek peek_;
  Mailbox mailbox_;
  Spares spares_;
  Courier* courier_ = nullptr;
  UniqueNumbers exchanges_;
  std::atomic<uint64_t> misses_ = 0;
  SpinLock lock_;  // For the rest.
  Level level_{.made_at = now()};
  Duration collected_at_age_{};
  Duration earlier_major_time_{};
};

}  // namespace lazuli::table
