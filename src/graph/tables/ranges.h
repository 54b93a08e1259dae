// The objects of the segments that this node has sealed or received, by number, and back. Not thread-safe.
//
// A segment's objects have consecutive addresses, so a range of those costs a word an object. The directory
// makes an entry for one only when it is held. Ranges are weak, and only a cache: whoever is told of an
// object that it cannot find gets a placeholder.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "graph/address.h"
#include "graph/packets/scratch.h"
#include "graph/tables/object_index.h"
#include "heap/heap.h"

namespace lazuli::graph {

struct Range : std::enable_shared_from_this<Range> {
  Address first;
  Scratch<Value> objects;               // An immediate for each that has died.
  std::vector<uint32_t> young;          // The numbers of those that a minor collection may move.
  std::vector<uint32_t> starts;         // The numbers of the roots.
  absl::flat_hash_set<PeerId> readers;  // The peers that are thought to have it.
  absl::flat_hash_map<PeerId, uint64_t> last_packets;  // That have relied on that.
  // For each object that was in a segment before, its id there, or 0. It may be shorter than `objects`.
  std::vector<uint32_t> earlier_ids;
  uint32_t first_id = 0;  // Ids number the objects of all closed ranges.
  bool is_indexed = false;
  bool is_intact = true;   // None of its objects has been seen to die.
  bool is_sparse = false;  // Most of its objects had died by the last major collection.

  [[nodiscard]] bool is_at(PeerId peer) const { return readers.contains(peer); }
  [[nodiscard]] Address address(uint32_t number) const { return {first.origin, first.slot + number}; }
};

// A range is not dropped while there is another pointer to it than that of Ranges.
using RangePointer = std::shared_ptr<Range>;

class Ranges {
 public:
  struct Found {
    Range* range = nullptr;
    uint32_t number = 0;

    explicit operator bool() const { return range != nullptr; }
    [[nodiscard]] Address address() const { return range->address(number); }
    [[nodiscard]] uint32_t id() const { return range->first_id + number; }
    [[nodiscard]] Value value() const { return range->objects[number]; }
  };

  static bool covers(Address address) { return address.slot >= kFirstSlot; }

  // A range of this node's own, whose objects can be found as soon as they are added. One is open at a time.
  RangePointer open();
  void close();
  // A range for objects that arrive. None of them can be found before publish(), which may give another range
  // in its place.
  RangePointer make(Address first);
  RangePointer publish(RangePointer range);

  // Finds only an object that is alive.
  [[nodiscard]] Found find(Address address) const;
  // These are for evaluated objects, which may have been in several segments. The first prefers one that
  // `peer` has.
  Found find(Value object, PeerId peer = kNoPeer);
  Found find_last(Value object);  // Of the closed ranges.
  [[nodiscard]] Found find_at(Found last, PeerId peer) const;
  Found find_open(Value object);
  // About how many objects were first reached through this one.
  size_t extent(Found found);
  // Gives null if there is none.
  [[nodiscard]] RangePointer range_of(Address address) const;

  // The first addresses of the largest that are mostly alive.
  [[nodiscard]] std::vector<Address> largest(size_t count) const;

  // Drops those that `should_drop`, unless they are in use, and returns their first addresses.
  template <typename Predicate>
  std::vector<Address> drop_if(const Predicate& should_drop) {
    std::vector<Address> dropped;
    std::erase_if(all_, [&](const RangePointer& range) {
      if (range.use_count() > 1 || !should_drop(*range)) return false;
      dropped.push_back(range->first);
      closed_objects_ -= range->objects.size();
      by_address_.erase(key(range->first));
      return true;
    });
    recent_ = recent_by_id_ = nullptr;
    if (all_.empty()) clear_index();
    return dropped;
  }
  [[nodiscard]] size_t bytes() const { return closed_objects_ * sizeof(Value) + index_.bytes(); }

  // A step of a collection.
  void sweep(const heap::Collector& collector);

 private:
  static constexpr uint64_t kFirstSlot = uint64_t{1} << (Address::kSlotBits - 1);

  using Key = std::pair<PeerId, uint64_t>;

  static Key key(Address address) { return {address.origin, address.slot}; }
  [[nodiscard]] Range* at(Address address) const;
  [[nodiscard]] Found at_id(uint32_t id) const;
  void clear_index();
  void give_ids(Range& range);
  void update_index();

  std::vector<RangePointer> all_;  // Closed or published, the oldest first.
  std::map<Key, Range*> by_address_;
  std::vector<std::weak_ptr<Range>> arriving_;
  std::vector<std::weak_ptr<Range>> with_young_;  // Of all_.
  size_t closed_objects_ = 0;
  RangePointer open_;
  mutable Range* recent_by_id_ = nullptr;
  mutable Range* recent_ = nullptr;  // Of by_address_.
  uint64_t next_slot_ = kFirstSlot;

  // Trees are sent and read with no look-up, so both indexes are filled only when one is made.
  ObjectIndex index_;  // An id is a range's first, plus the object's number.
  uint64_t next_id_ = 1;
  bool is_indexed_ = true;  // Every range is.
  ObjectIndex open_index_;  // The object's number plus 1.
  uint32_t open_indexed_ = 0;
};

}  // namespace lazuli::graph
