// Entries on their way between nodes. A letter is a series of pieces, each of which is words:
//
//   exchange | source << 32 | block | first hash | last hash | words | its entries, as a block
//
// A piece of a *set* has hashes without tails, whose order and repeats mean nothing. Their first bits follow
// from their groups, so it leaves those out:
//
//   the same four | 1 << 63 | count << 32 | words | the other bits of each | the size of each group | 0
//
// A size is bytes that add up to it, of which all but the last are 255.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "table/bits.h"
#include "table/runs.h"

namespace lazuli::table {

using Letter = std::string;

// Which block of which source. A source goes by the number of its zone.
struct Origin {
  uint64_t exchange = 0;
  uint32_t source = 1;
  uint32_t block = 0;

  [[nodiscard]] Word rank() const { return Word{source} << 32 | block; }
};

// By how many bits the hashes of a set are grouped.
inline int set_depth(Zone source) { return std::max(source.depth(), 64 - kWidestBits); }

// What a block has of one stretch. Its entries are grouped by the shards of its source's depth.
struct Piece {
  Origin origin;
  Stretch stretch;
  Entries entries;
  bool is_of_set = false;

  // In a letter.
  [[nodiscard]] size_t bytes() const;
};

void add_piece(Letter& letter, const Piece& piece);
// Each lasts only for its call, which must not read another letter. This one must start at a word's boundary.
// Throws Error if it is malformed.
void read_pieces(std::string_view letter, absl::FunctionRef<void(const Piece&)> use);

// A spare is a shard's blocks as they lie in the heap, each after its number of words.
void add_run(Letter& spare, Run run);
// Throws Error.
Runs runs_of(std::string_view spare);

std::span<const Word> words_of(std::string_view bytes);

}  // namespace lazuli::table
