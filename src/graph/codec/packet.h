// What the packer and the unpacker agree on.
//
// A packet lists values in the order of a walk. Each is an op, or a shape and the object's raw words; an
// object's pointers are the values that the walk comes to later. A named object's or a reference's address is
// the last one plus 1, unless a Jump says otherwise. Other objects are anonymous: see Note [Landmarks].
//
// Note [Format of packets]
// Numbers are varints. Peers are numbered within a packet as they first appear, and so are copied objects
// other than small leaves and the cells of chains. A loan is the version byte, a packet, and a request for
// each root. A packet is:
//
// 1. its number, or 0 if it needs no acknowledgement;
// 2. its order, the number of roots, and their values in the order of the walk;
// 3. any extras (1, address, value), and a 0;
// 4. the first new address, the steps between the numbers of the objects that take it and the next ones, and
//   a 0.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "code/object.h"
#include "code/snapshot.h"
#include "graph/names/address.h"
#include "graph/names/leaves.h"
#include "machine/big.h"
#include "table/far.h"

namespace lazuli::graph {

inline constexpr size_t kFirstPacketBytes = 2048;
inline constexpr size_t kLargePacketBytes = size_t{32} << 10;
inline constexpr size_t kMaxPacketBytes = size_t{1} << 20;

// Bytes, Integers and failures go with what points to them, whatever the budget, up to so much each and in
// all. The others are fetched by themselves.
inline constexpr size_t kMaxAlongBytes = size_t{64} << 10;
inline constexpr size_t kMaxAlongTotalBytes = size_t{64} << 20;

// A shorter array of thunks goes like any other object. See Note [Lazy arrays].
inline constexpr size_t kLeastLazyArrayLength = 256;

// A reader that is sure of so many extras seems to want all that there is.
inline constexpr size_t kEagerExtras = 16;

inline Order read_order(ByteReader& in) {
  const auto order = static_cast<Order>(in.byte());
  if (order > Order::Spine) throw Error("malformed graph message: an unknown order");
  return order;
}

namespace op {

enum : uint8_t {
  kSmallWord,  // signed varint
  kNullary,    // varint
  kJump,       // address. Before a value
  kSkip,       // signed varint: a jump within the same origin
  kSeen,       // address: mentioned earlier in this packet
  kSeenNear,   // signed varint: likewise, from the next address
  kHere,       // A reference, to be fetched from the sender
  kKnown,      // A reference to something that the receiver has been sent
  kThere,      // peer: a reference, to be fetched from that peer
  kArray,      // varint length
  kBytes,      // sized bytes
  kFailure,    // reason, sized message
  kNewShape,   // kind, then a code's number, or a constructor's index, pointers and raws. Before a value
  kShape,      // varint: what a shape byte would hold, beyond the first shapes
  kChain,  // varint shape, count: cells without numbers, each with its leaves. The last one's tail follows
  kNamed,  // Before an object that takes the next address
  kBack,   // varint: the numbered object that came so many before the last
  kCopy,   // Like kNamed, before a thunk that its sender keeps too
  kLazyArray,  // Likewise before an array. A LazyArrays::Image follows that, and later its variables and gaps
  kRecipe,     // Like kCopy, for the recipe of a tree

  kLazy,       // Before a reference to something that is not evaluated
  kStored,     // The number of a thunk's code, and its variable. See Note [Stored data]
  kPart = 22,  // varint: the rough size of a part of a result. Before a reference, and before kLazy

  kBranch = 23,  // A path, and then a reference to the tree that it leads from
  kRegion,       // A RegionMention

  kFirstNullary = 25,
  kFirstSmallWord = 32,
  kFirstShape = 64,  // Twice the shape's number, plus 1 if its raw words are varints
};

inline uint64_t shape_code(uint32_t shape, bool is_narrow) {
  return 2 * uint64_t{shape} + (is_narrow ? 1 : 0);
}

}  // namespace op

using table::is_far;

// The digits of an Integer always go with it, since the primitives that read them cannot wait. They go
// without an address, so that it never takes a copy of them that may be evicted.
inline bool must_stay_along(Value object, Value parent) {
  return object.kind() == Kind::Bytes && parent.header().unmarked() == machine::kBig;
}

// How many bytes must stay with an object that has this header.
inline size_t digit_bytes(Value object, Header header) {
  if (header.unmarked() != machine::kBig) return 0;
  const Value digits = follow(object.pointer(0));
  return !digits.is_immediate() && digits.kind() == Kind::Bytes ? digits.header().byte_count() : 0;
}

// Like follow(), and also takes the field that a selector would, if its record is there. The rest of the
// record must not travel: beside one chunk of a stream, it holds all the later ones.
inline Value follow_selectors(Value value) {
  constexpr int kMaxSelectors = 16;  // They may form a cycle.
  value = follow(value);
  for (int i = 0; i < kMaxSelectors && !value.is_evaluated(); ++i) {
    const std::optional<Value> field = selected_by(value, value.header());
    if (!field) break;
    value = follow(*field);
  }
  return value;
}

// Whether a raw word is shorter as a varint.
inline bool is_narrow(uint64_t word) { return (word + (uint64_t{1} << 48)) >> 49 == 0; }

inline bool are_narrow(std::span<const uint64_t> words) {
  return std::ranges::all_of(words, [](uint64_t word) { return is_narrow(word); });
}

inline std::span<const uint64_t> raws_of(Value object, Header header) {
  return {object.object() + 1 + header.pointers(), header.raws()};
}

// What an object's raw contents take in a packet, at least.
inline size_t least_bytes(Value object) {
  const Header header = object.header();
  if (header.kind() == Kind::Bytes) return header.byte_count();
  size_t bytes = 0;
  for (size_t i = 0; i < header.raws(); ++i) bytes += is_narrow(object.raw(i)) ? 1 : sizeof(uint64_t);
  return bytes;
}

// Whether it is a lazy list of which only the first few cells have been made.
inline bool is_barely_begun(Value list) {
  constexpr Header kCell = Header::make(Kind::Constructor, 1, 2);
  constexpr int kMostCells = 4;
  for (int cells = 0; cells < kMostCells && !is_leaf(list) && list.header().unmarked() == kCell; ++cells)
    list = follow(list.pointer(1));
  return !list.is_evaluated() && list.header().is_thunk();
}

}  // namespace lazuli::graph
