// A small value that is evaluated throughout, as a string of bytes that needs no packet around it.
//
// Note [Made and found]
// Such a value is spelt out as a tree, so whoever reads it shares none of it. That costs nothing for what its
// thunk made. But a thunk may only point to data that it found, and then every entry of a table would get a
// copy of that data. So what is passed on is bounded by what thunks of its code have been seen to make.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"
#include "base/time.h"
#include "heap/heap.h"

namespace lazuli::graph {

// No small value begins with this byte, or a higher one.
inline constexpr uint8_t kFirstFreeForm = 4;

inline constexpr int64_t kMostSmallWords = 2048;

// How large a value may be, if passing it on is to cost less than finding it again in this time.
inline int64_t words_worth(Duration time) {
  constexpr Duration kValueCost = 200ns;
  constexpr Duration kWordCost = 100ns;
  return time < kValueCost ? -1 : std::min((time - kValueCost) / kWordCost, kMostSmallWords);
}

// How large a value may be, if its thunk makes so many words of it. See Note [Made and found].
constexpr int64_t words_allowed(int64_t made_words) {
  constexpr int64_t kFoundWords = 16;
  return kFoundWords + 2 * made_words;
}

bool is_small_value(Value value, int64_t most_words);
// Returns false, having written nothing, if the value is not small.
bool write_small_value(ByteWriter& out, Value value, int64_t most_words);
// These two throw Error on malformed input.
void check_small_value(std::string_view bytes);
Value read_small_value(ByteReader& in, heap::Heap& heap);

}  // namespace lazuli::graph
