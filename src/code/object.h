// The layout of values and objects, which generated code, the collector and packets all share.
//
// A Value's low three bits:
//   0       points to something that must be entered: any kind from Thunk down
//   1 to 5  points to constructor 0 to 4. Functions, arrays and bytes have tag 1
//   6       points to constructor 5 or later: the header has its index
//   7       an immediate, with its payload above the low byte:
//             0x0f  a constructor without fields; the payload is its index. From 2^32 on, a Cell's key
//             0x07  constructor 0 with one Word field that fits in 56 signed bits (Int, Char, a
//                   small Integer)
// Tags are exact, and whatever can be an immediate is one.
//
// An object is a header, then its pointers, then its raw words. A constructor's fields keep their order
// within each of the two groups. The header, from its low end:
//
//   kind          32 bits       byte 4  byte 5    byte 6         byte 7
//   Constructor   index         raws    pointers  marks          kind
//   Function      code          raws    pointers  arity          kind
//   Array         length                          marks          kind    every element is a pointer
//   Bytes         length                          length >> 32   kind    padded with zeros
//   Thunk         code          raws    pointers                 kind    two words at least
//   Selector      code          0       1         pointer index  kind    a thunk that the collector may run
//   Indirection   stub          0       1                        kind    to a tagged value
//   Alias         stub          0       1                        kind    to any value
//   Blackhole     stub          the task that evaluates it       kind    two words
//   Watched       stub          the task that evaluates it       kind    word 1 names its watchers
//   Remote        stub          raws    pointers  free           kind    the last word names its watchers
//   Failure       stub          0       1         reason         kind    points to a message in Bytes
//   Cell          stub          0       2                        kind    mutable: see machine/cells.h
//
// Marks are the global heap's (graph/names/marks.h), and no part of the value.
//
// A thunk's states. The result overwrites word 1, and only then the header. Another thread may change the
// header of anything with tag 0 at any time, but for a link's:
//
//   Thunk --claimed--> Blackhole --updated--> Indirection
//     |                    '--awaited--> Watched --updated--^
//     '--lent--> Alias to a Remote --resolved--> Indirection or Alias
//
// Objects in a block's constant data have the same layout and point only to each other.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace lazuli {

enum class Kind : uint8_t {
  Forwarded,  // During a collection: the header is the new Value.
  Constructor,
  Function,
  Array,
  Bytes,
  Thunk,
  Selector,
  Indirection,
  Alias,
  Blackhole,
  Watched,
  Remote,
  Failure,
  Cell,
};

inline constexpr uint32_t kMaxFields = 255;  // Of each group.

// Of an Array or Bytes. Bytes can hold the largest input.
constexpr uint64_t max_length(Kind kind) { return kind == Kind::Bytes ? uint64_t{1} << 32 : UINT32_MAX; }

struct Header {
  uint64_t bits = 0;

  static constexpr Header make(Kind kind, uint32_t low, uint32_t pointers = 0, uint32_t raws = 0,
                               uint32_t extra = 0) {
    return {low | uint64_t{raws} << 32 | uint64_t{pointers} << 40 | uint64_t{extra} << 48 |
            uint64_t{static_cast<uint8_t>(kind)} << 56};
  }

  // For an Array or Bytes of at most max_length().
  static constexpr Header of_length(Kind kind, uint64_t length) {
    return make(kind, static_cast<uint32_t>(length), 0, 0, length >> 32);
  }

  [[nodiscard]] constexpr Kind kind() const { return static_cast<Kind>(bits >> 56); }
  [[nodiscard]] constexpr uint32_t low() const { return static_cast<uint32_t>(bits); }
  [[nodiscard]] constexpr uint32_t raws() const { return (bits >> 32) & 0xff; }
  [[nodiscard]] constexpr uint32_t pointers() const { return (bits >> 40) & 0xff; }
  [[nodiscard]] constexpr uint32_t extra() const { return (bits >> 48) & 0xff; }
  [[nodiscard]] constexpr size_t byte_count() const { return size_t{extra()} << 32 | low(); }  // Of Bytes.
  [[nodiscard]] constexpr uint32_t task() const { return (bits >> 32) & 0xffffff; }

  [[nodiscard]] constexpr bool is_thunk() const { return kind() == Kind::Thunk || kind() == Kind::Selector; }
  [[nodiscard]] constexpr bool is_blackhole() const {
    return kind() == Kind::Blackhole || kind() == Kind::Watched;
  }
  [[nodiscard]] constexpr bool is_link() const {
    return kind() == Kind::Indirection || kind() == Kind::Alias;
  }

  [[nodiscard]] constexpr bool has_marks() const {
    return kind() == Kind::Constructor || kind() == Kind::Array;
  }
  [[nodiscard]] constexpr Header unmarked() const {
    return {has_marks() ? bits & ~(uint64_t{0xff} << 48) : bits};
  }

  // These three hold for every kind.
  [[nodiscard]] constexpr size_t pointer_count() const {
    if (kind() == Kind::Array) return low();
    return is_blackhole() ? 0 : pointers();
  }
  [[nodiscard]] constexpr size_t words() const {
    if (kind() == Kind::Array) return size_t{1} + low();
    if (kind() == Kind::Bytes) return 1 + (byte_count() + 7) / 8;
    if (is_blackhole()) return 2;
    return std::max<size_t>(1 + pointers() + raws(), is_thunk() ? 2 : 1);
  }
  [[nodiscard]] constexpr uint64_t tag() const {
    if (kind() == Kind::Constructor) return std::min<uint64_t>(low(), 5) + 1;
    return kind() < Kind::Thunk ? 1 : 0;
  }

  bool operator==(const Header&) const = default;
};

// Valid until the next collection, unless the collector is told of it.
struct Value {
  static constexpr uint64_t kTagMask = 7;
  static constexpr uint64_t kImmediateTag = 7;
  static constexpr uint64_t kSmallWordByte = 0x07;
  static constexpr uint64_t kNullaryByte = 0x0f;
  static constexpr int kPayloadShift = 8;

  uint64_t bits = kNullaryByte;

  static constexpr Value nullary(uint64_t index) { return {index << kPayloadShift | kNullaryByte}; }
  static constexpr bool fits(int64_t word) { return small_word(word).payload() == word; }
  static constexpr Value small_word(int64_t word) {
    return {static_cast<uint64_t>(word) << kPayloadShift | kSmallWordByte};
  }
  static Value of(uint64_t* object) { return {reinterpret_cast<uint64_t>(object) | Header{*object}.tag()}; }

  [[nodiscard]] constexpr uint64_t tag() const { return bits & kTagMask; }
  [[nodiscard]] constexpr bool is_evaluated() const { return tag() != 0; }
  [[nodiscard]] constexpr bool is_immediate() const { return tag() == kImmediateTag; }
  [[nodiscard]] constexpr int64_t payload() const { return static_cast<int64_t>(bits) >> kPayloadShift; }

  // The rest are not for immediates.
  [[nodiscard]] uint64_t* object() const {
    return reinterpret_cast<uint64_t*>(bits & ~kTagMask);  // NOLINT(performance-no-int-to-ptr)
  }
  [[nodiscard]] Header header() const { return {__atomic_load_n(object(), __ATOMIC_ACQUIRE)}; }
  // Whoever then reads the header also sees the fields that were stored before it.
  void set_header(Header header) const { __atomic_store_n(object(), header.bits, __ATOMIC_RELEASE); }
  [[nodiscard]] Kind kind() const { return header().kind(); }
  [[nodiscard]] Value& pointer(size_t index) const { return reinterpret_cast<Value*>(object())[1 + index]; }
  [[nodiscard]] std::span<Value> pointers() const { return {&pointer(0), header().pointer_count()}; }
  [[nodiscard]] uint64_t& raw(size_t index) const { return object()[1 + header().pointers() + index]; }
  [[nodiscard]] char* data() const { return reinterpret_cast<char*>(object() + 1); }
  [[nodiscard]] std::string_view bytes() const { return {data(), header().byte_count()}; }

  bool operator==(const Value&) const = default;
} __attribute__((may_alias));

// Skips indirections and aliases.
inline Value follow(Value value) {
  while (!value.is_evaluated() && value.header().is_link()) value = value.pointer(0);
  return value;
}

}  // namespace lazuli
