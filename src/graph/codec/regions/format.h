// The bytes of a region, which the sealer and the decoder agree on. Thread-safe.
//
// Note [Pieces]
// A region is a series of pieces, and a piece is a program for a stack machine that leaves one value. An
// object comes after its fields, so it is whole when it is made. A piece comes after the pieces that it
// mentions, so what lies below it is mostly the `span` of pieces that ends with it, and the root is last.
//
// What the columns of a directory share are its commons. Those pieces come first, so that the reader of one
// column needs two ranges. A graph is one piece, in which objects are numbered and can be repeated.
//
//   piece    length and span, 32 bits each, and then so many bytes of ops
//   number   its first byte has as many low zeros as more bytes follow. After a zero byte come 8 plain ones
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "code/object.h"

namespace lazuli::graph::piece {

// A reference names a piece by its index, or else one of these.
inline constexpr uint32_t kRoot = UINT32_MAX;
inline constexpr uint32_t kMaxExits = 4096;
inline constexpr uint32_t kFirstExit = kRoot - kMaxExits;

constexpr bool is_exit(uint32_t piece) { return piece >= kFirstExit && piece != kRoot; }

struct Prefix {
  uint32_t length = 0;
  uint32_t span = 0;
};

inline Prefix prefix_at(const char8_t* piece) {
  Prefix prefix;
  std::memcpy(&prefix, piece, sizeof prefix);
  return prefix;
}

// It was cut off only for being shared. It is copied, where a larger one would be mentioned.
constexpr bool is_small(size_t length, size_t usual_bytes) { return 4 * length < usual_bytes; }

// An op may be read or written so far beyond the end before that is checked.
inline constexpr size_t kSlackBytes = 64;
inline constexpr size_t kMaxSharedBytes = 48;

enum Op : uint8_t {
  kNullary,      // index
  kConstructor,  // index, and a byte each for its pointers and its raws. Those follow, as signed numbers
  kFunction,     // the number of its code, and its raws
  kArray,        // length
  kBytes,        // length, and the bytes
  kPiece,        // the index of a piece, counted from the end of the commons, and its span
  kForeign,      // the number of a base, one more than a piece of that (so 0 is its root), and its span
  kExit,         // its number
  kShared,       // a byte of length, and ops that leave a value without mentions. A reader may keep one copy
  kCommon,       // the index of one of the commons
  kGraph,        // only at the start: every object gets a number
  kRepeat,       // the value that was numbered so many before the last
  kKnot,         // the number of an object, its field, and the number of what that is to point to
  kStored,       // the number of a thunk's code, and its variable. See Note [Stored data]
  kFirstNullary = 16,
  kFirstLongWord = 24,  // Plus the bytes of the signed word that follows.
  kFirstWord = 32,
  kFirstShape = 64,  // A small constructor. Its raws follow.
};

inline constexpr uint32_t kShapeIndexes = 4;
inline constexpr uint32_t kShapePointers = 6;
inline constexpr uint32_t kShapeRaws = 8;
inline constexpr uint32_t kShapes = kShapeIndexes * kShapePointers * kShapeRaws;
static_assert(kFirstShape + kShapes == 256);

constexpr bool has_shape(Header header) {
  return header.low() < kShapeIndexes && header.pointers() < kShapePointers && header.raws() < kShapeRaws;
}
constexpr uint32_t shape_of(Header header) {
  return (header.pointers() * kShapeIndexes + header.low()) * kShapeRaws + header.raws();
}
constexpr Header header_of(uint32_t shape) {
  return Header::make(Kind::Constructor, shape / kShapeRaws % kShapeIndexes,
                      shape / kShapeRaws / kShapeIndexes, shape % kShapeRaws);
}

constexpr uint64_t zigzag(uint64_t word) { return word << 1 ^ (0 - (word >> 63)); }
constexpr uint64_t unzigzag(uint64_t bits) { return bits >> 1 ^ (0 - (bits & 1)); }

[[gnu::always_inline]] inline uint64_t load_word(const char8_t* at) {
  uint64_t word = 0;
  std::memcpy(&word, at, sizeof word);
  return word;
}

inline constexpr size_t kMaxNumberBytes = 9;

[[gnu::always_inline]] inline void put_number(char8_t*& at, uint64_t number) {
  if (number >> 56 != 0) {
    *at = 0;
    std::memcpy(at + 1, &number, sizeof number);
    at += kMaxNumberBytes;
    return;
  }
  const int more = (static_cast<int>(std::bit_width(number | 1)) - 1) * 37 >> 8;  // A seventh.
  number = (2 * number + 1) << more;
  std::memcpy(at, &number, sizeof number);
  at += more + 1;
}

[[gnu::always_inline]] inline uint64_t take_number(const char8_t*& at) {
  const uint64_t word = load_word(at);
  if ((word & 0xff) == 0) {
    at += kMaxNumberBytes;
    return load_word(at - sizeof word);
  }
  const int bytes = std::countr_zero(word) + 1;
  at += bytes;
  return word << (64 - 8 * bytes) >> (64 - 7 * bytes);
}

}  // namespace lazuli::graph::piece
