// The bytes of a packet, as packet.h describes them. It knows nothing of what to send. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

#include "graph/codec/packet.h"
#include "graph/codec/regions/mention.h"
#include "graph/names/code_table.h"
#include "graph/names/links.h"
#include "graph/names/scratch.h"

namespace lazuli::graph {

// Writes into room that has been reserved. Unlike a char, a char8_t cannot alias what a loop keeps in
// registers.
struct Pen {
  static constexpr size_t kMaxVarintBytes = 10;
  // Of a shape and raw words.
  static constexpr size_t kMaxObjectBytes = (2 + kMaxFields) * kMaxVarintBytes;

  char8_t* at = nullptr;

  void byte(uint8_t value) { *at++ = value; }
  // Up to eight bytes take no branch on their number, which would be mispredicted.
  [[gnu::always_inline]] void varint(uint64_t value) {
    for (; value >> 56 != 0; value >>= 7) byte(value | 0x80);
    const int more = (std::bit_width(value | 1) - 1) * 37 >> 8;  // A seventh.
    value = (value & 0x000000000fffffff) | (value << 4 & 0x0fffffff00000000);
    value = (value & 0x00003fff00003fff) | (value << 2 & 0x3fff00003fff0000);
    value = (value & 0x007f007f007f007f) | (value << 1 & 0x7f007f007f007f00);
    value |= 0x8080808080808080 & ((uint64_t{1} << 8 * more) - 1);
    std::memcpy(at, &value, sizeof value);
    at += more + 1;
  }
  [[gnu::always_inline]] void signed_varint(int64_t value) {
    varint(static_cast<uint64_t>(value) << 1 ^ (value >> 63));
  }

  [[gnu::always_inline]] void immediate(Value value) {
    const bool is_word = (value.bits & 0xff) == Value::kSmallWordByte;
    const uint8_t first = is_word ? op::kFirstSmallWord : op::kFirstNullary;
    const uint8_t end = is_word ? op::kFirstShape : op::kFirstSmallWord;
    if (static_cast<uint64_t>(value.payload()) < static_cast<uint64_t>(end - first))
      return byte(first + value.payload());
    byte(is_word ? op::kSmallWord : op::kNullary);
    signed_varint(value.payload());
  }
  // All but the pointers of an object that has a shape.
  [[gnu::always_inline]] void shaped(uint32_t shape, std::span<const uint64_t> words) {
    const bool is_narrow = are_narrow(words);
    const uint64_t code = op::shape_code(shape, is_narrow);
    if (code <= UINT8_MAX - op::kFirstShape) {
      byte(op::kFirstShape + code);
    } else {
      byte(op::kShape);
      varint(code);
    }
    raws(words, is_narrow);
  }
  [[gnu::always_inline]] void raws(std::span<const uint64_t> words, bool is_narrow) {
    for (const uint64_t word : words) {
      if (is_narrow) {
        signed_varint(static_cast<int64_t>(word));
      } else {
        std::memcpy(at, &word, sizeof word);
        at += sizeof word;
      }
    }
  }
  void array(size_t length) {
    byte(op::kArray);
    varint(length);
  }
  // The numbered object that came so many before the last.
  void back(size_t distance) {
    byte(op::kBack);
    varint(distance);
  }
};

class PacketWriter {
 public:
  static constexpr uint32_t kNoShape = UINT32_MAX;

  PacketWriter(Links& links, CodeTable& code) : links_(links), code_(code) {}

  void start(PeerId reader);
  void put_head(Order order, size_t roots);
  void start_extra(Address address);
  // Ends the extras. The objects that get an address follow, and take this node's slots from `first_slot` on.
  void start_names(uint64_t first_slot);
  void put_name(uint32_t number);
  // Returns the packet, which lasts until the next start().
  std::string_view finish();
  [[nodiscard]] size_t size() const { return bytes_.size(); }

  // Whether so many bytes may go along. If so, it counts them.
  bool admit(size_t bytes) {
    if (bytes > kMaxAlongBytes || along_bytes_ + bytes > kMaxAlongTotalBytes) return false;
    along_bytes_ += bytes;
    return true;
  }

  // A pen with room for so many bytes. Nothing else may be put until it is closed.
  Pen open(size_t bytes) { return {bytes_.reserve(bytes)}; }
  void close(Pen pen) { bytes_.set_end(pen.at); }
  // The number of an unmarked header's shape, if it has been used lately.
  [[nodiscard]] uint32_t recent_shape(Header header) const {
    const RecentShape& recent = recent_shapes_[hash(header)];
    return recent.header == header ? recent.number : kNoShape;
  }
  // Makes it recent, and defines it if need be.
  uint32_t put_shape(Header header);

  void put_leaf(Value value);
  // All but the object's pointers.
  void put_named(Address address, Value object, uint8_t op = op::kNamed);
  void put_contents(Value object);
  void put_raw(std::string_view bytes);
  void put_back(size_t distance);
  void put_seen(Address address);
  // May come before a reference.
  void put_part(uint32_t bytes);
  // The reader is to fetch it from `source`.
  void put_reference(Address address, bool is_lazy, PeerId source = kSelf);
  // The reader is thought to have it.
  void put_known(Address address, bool is_lazy = false);
  void put_failure(Value failure);
  void put_region(const RegionMention& mention);

 private:
  static constexpr int kShapeBits = 7;

  struct RecentShape {
    Header header;
    uint32_t number = 0;
  };

  static size_t hash(Header header) { return (header.bits * 0x9e3779b97f4a7c15) >> (64 - kShapeBits); }

  void put_op(uint8_t op) { bytes_.push() = op; }
  void put_varint(uint64_t value);
  void put_address(Address address);
  void put_peer(PeerId peer);
  void put_relative(Address address, uint8_t near_op, uint8_t far_op);

  Links& links_;
  CodeTable& code_;
  Scratch<char8_t> bytes_;
  size_t along_bytes_ = 0;
  PeerId reader_ = kNoPeer;
  Address next_;
  uint32_t last_named_ = 0;
  absl::flat_hash_map<uint64_t, uint32_t> shapes_;
  std::array<RecentShape, size_t{1} << kShapeBits> recent_shapes_;
  absl::flat_hash_map<PeerId, uint32_t> peers_;
};

}  // namespace lazuli::graph
