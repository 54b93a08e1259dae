// Which piece of which region an object stands for, so that a packet or a later region mentions it and does
// not copy it. Thread-safe under heap access.
//
// The object of each piece is in a weak cell of its region. This lists the cells that are filled, for the
// collector, and indexes them by where their objects lie, but only once somebody asks. All of it is a hint:
// an object that is not found is just copied again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <mutex>
#include <vector>

#include "base/spin_lock.h"
#include "graph/codec/regions/region.h"
#include "graph/names/marks.h"
#include "heap/heap.h"

namespace lazuli::graph {

struct Origin {
  Region* region = nullptr;
  uint32_t piece = 0;

  explicit operator bool() const { return region != nullptr; }
  [[nodiscard]] uint32_t span() const {
    const char8_t* bytes = region->bytes_of(piece);
    return bytes == nullptr ? 0 : piece::prefix_at(bytes).span;
  }
};

class Origins {
 public:
  // Shorter bytes have no origin. Bytes have no marks, so every longer one must be looked up.
  static constexpr size_t kLeastBytes = 512;

  explicit Origins(size_t evaluators) : fresh_(evaluators) {}

  // Whether an evaluated object, which is no immediate, is worth looking up.
  static bool may_have(Header header) {
    return header.has_marks() ? has_mark(header, Mark::Piece)
                              : header.kind() == Kind::Bytes && header.byte_count() >= kLeastBytes;
  }
  // Whether it could be given one.
  static bool can_have(Value object) { return can_mark(object) || may_have(object.header()); }

  // Puts the object in the piece's cell, unless that has one, and returns the one that it then has. Unless it
  // `is_notable`, find() will not give it.
  Value fill(Origin origin, Value object, bool is_notable);
  // Gives nothing for a region that is cut off.
  Origin find(Value object);
  [[nodiscard]] size_t bytes() const {
    return old_.items.size() * sizeof(Item) + old_.index.capacity() * sizeof(Index::value_type);
  }

  // Empties the cells of this node's own regions, so that their objects can be spilled. It needs a pause.
  void forget_own();

  // A step of a collection. A major one empties the cells of the regions that are cut off.
  void sweep(const heap::Collector& collector);

 private:
  struct Item {
    Value object;  // As in its cell, which lies far away.
    Region* region = nullptr;
    uint32_t piece = 0;
    bool is_notable = false;

    [[nodiscard]] std::atomic<Value>& cell() const { return *region->cell(piece); }
  };
  using Index = absl::flat_hash_map<uint64_t, uint32_t>;
  struct List {
    std::vector<Item> items;
    Index index;
    size_t indexed = 0;  // The first so many.

    Origin find(Value object);
    std::vector<Item> take();
  };
  struct alignas(heap::kCacheLineBytes) Fresh {
    SpinLock lock;
    std::vector<Item> items;
  };

  void gather();
  void place(std::span<const Item> items, const heap::Collector& collector);

  std::vector<Fresh> fresh_;  // By evaluator.
  std::mutex mutex_;          // For the two lists.
  List young_;
  List old_;
};

}  // namespace lazuli::graph
