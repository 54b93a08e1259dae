// The segments that this node is sealing or receiving, or can still pass on. Not thread-safe.
//
// Note [Segments]
// A packet is made for one reader, in one go, and so is small. A segment is what some roots reach of
// evaluated data, packed once for whoever reads it. It is made, sent and unpacked a chunk at a time, while
// tasks run, and its readers pass the chunks on before they unpack them.
//
// Its objects are numbered in the order of a depth-first walk, and the number gives the address (see Ranges).
// So a second pointer to an object, from this segment, a later one or a packet, costs a few bytes. What it
// points to and does not hold is in an earlier segment, a base, or is an exit: a thunk, a placeholder, or
// whatever lay beyond the cut. Nothing of it is used before all has arrived, so one that breaks off is
// dropped.
//
//     reader                 source                    an earlier reader
//       |---- ask: roots ----->|
//       |<--- chunks, end -----|   of a new segment, for the roots that no offer covers
//       |<--- offer -----------|   of those that hold much of what the roots reach. It sends them itself, or:
//       |---- join ------------------------------------->|
//       |<--- chunks, end -------------------------------|
//       |---- holds, done ------------------------------>|   and "done" to the source
//
// The bytes mean the same to every reader, so they carry no holds. Whoever sends them keeps the exits until
// the reader has asked for its own, and sends "end" only once it has those itself.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <list>
#include <string>
#include <vector>

#include "graph/tables.h"

namespace lazuli::graph {

// Follows Item::Segment.
enum class Step : uint8_t { Ask, Offer, Join, Chunk, End, Done, Forget };

// What an ask wants of what its roots reach.
enum class Want : uint8_t {
  Part,    // As much as its allowance buys.
  Again,   // Likewise, and the reader has dropped the first root.
  Whole,   // See Note [Whole structures].
  Stream,  // Likewise, for a scan. The source evaluates some way ahead of it.
};

inline ByteWriter& write_step(Links& links, PeerId to, Step step) {
  ByteWriter& out = links.add(to, Item::Segment);
  out.byte(static_cast<uint8_t>(step));
  return out;
}

// Before a reader asks again for an object of a segment, it says so if it has dropped most of that segment.
void report_drop(Tables& tables, Address address, PeerId source);

// A request has so many ids. The greatest is for a new segment, and the others are for those on offer.
inline constexpr uint64_t kIdsPerRequest = 64;

// A placeholder and its hold cost both nodes as much as so many bytes of copies.
inline size_t exit_bytes(const Options& options) {
  constexpr size_t kExitBytes = 128;
  return options.packet_bytes == 0 ? kExitBytes : 1;
}

// And each object, whatever its size, as so many.
inline size_t object_bytes(const Options& options) {
  constexpr size_t kObjectBytes = 8;
  return options.packet_bytes == 0 ? kObjectBytes : 0;
}

// A wait for this peer costs as much as moving so many bytes.
size_t wait_bytes(const Tables& tables, PeerId peer);

class Segment {
 public:
  enum class State : uint8_t { Growing, Complete, Broken };

  struct Subscriber {
    PeerId peer = kNoPeer;  // It is watched.
    uint64_t request = 0;
    size_t sent = 0;  // Chunks, and then the end.
  };
  struct Base {
    RangePointer range;
    size_t mentions = 0;
  };

  Segment(Tables& tables, RangePointer objects, bool common)
      : range(std::move(objects)), is_common(common), tables_(tables) {}
  Segment(const Segment&) = delete;
  Segment& operator=(const Segment&) = delete;
  ~Segment();

  [[nodiscard]] Address name() const { return range->first; }
  void add_chunk(std::string chunk);
  void add_exit(Entry entry);
  // For a thunk that this node holds already. The copy is kept, since only it may lead to its variables.
  void add_copy(Address address, Value copy);
  void add_base(Range& base);
  // Both are in bytes.
  [[nodiscard]] size_t exit_cost() const { return exits_.size() * exit_bytes(tables_.options); }
  [[nodiscard]] size_t cost() const {
    return plain_bytes + range->objects.size() * object_bytes(tables_.options) + exit_cost() +
           evaluation_cost;
  }
  // So many readers have wanted it that the next probably will.
  [[nodiscard]] bool is_popular() const {
    constexpr size_t kPopular = 8;
    return takers.size() >= kPopular;
  }
  // Whether `peer` has enough of the bases to be better off with this than with a segment of its own.
  [[nodiscard]] bool suits(PeerId peer, const std::function<bool(const Range&)>& is_coming) const;

  RangePointer range;
  PeerId source = kSelf;  // Whose tree this node is in.
  State state = State::Growing;
  bool was_passed_on = false;  // By another reader.
  bool is_common;              // It may have more readers than one.
  std::vector<std::string> chunks;
  size_t bytes = 0;
  size_t plain_bytes = 0;      // Of the chunks that have been written or read here, before compression.
  size_t evaluation_cost = 0;  // In bytes that take as long.
  std::vector<heap::Handle> roots;
  std::vector<Address> tops;            // If it is of a whole structure.
  std::vector<Subscriber> subscribers;  // Until they are done.
  std::vector<PeerId> takers;           // All who have asked here, in order.
  Time used_at;

 private:
  Tables& tables_;
  std::vector<heap::Handle> copies_;
  std::vector<Address> exits_;  // This node holds each.
  absl::flat_hash_map<const Range*, Base> bases_;
  bool has_copies_ = false;
  Base* last_base_ = nullptr;
};

class Segments {
 public:
  explicit Segments(Tables& tables) : tables_(tables) {}

  // Whoever fills it keeps the reference until it has stopped growing.
  Segment& add(RangePointer range, bool is_common);
  // Gives null if there is none that can be sent.
  Segment* find(Address name);
  // Drops those that nobody is reading or likely to. Returns when to call it again.
  Time step(Time now);
  void drop_idle() { drop_idle(kNever); }
  [[nodiscard]] size_t bytes() const { return bytes_; }  // Of their chunks, lately.

  auto begin() { return all_.begin(); }
  auto end() { return all_.end(); }

 private:
  void drop_idle(Time now);

  Tables& tables_;
  std::list<Segment> all_;  // The newest is first.
  absl::flat_hash_map<std::pair<PeerId, uint64_t>, Segment*> by_name_;
  Time drop_at_{};
  size_t bytes_ = 0;
};

}  // namespace lazuli::graph
