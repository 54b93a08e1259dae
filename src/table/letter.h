// Entries on their way between nodes. A letter is a series of pieces, each of which is words:
//
//   exchange | source << 32 | block | first hash | last hash | words | its entries, as a block
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "table/entries.h"

namespace lazuli::table {

using Letter = std::string;

// Which block of which source. A source goes by the number of its zone.
struct Origin {
  uint64_t exchange = 0;
  uint32_t source = 1;
  uint32_t block = 0;

  [[nodiscard]] Word rank() const { return Word{source} << 32 | block; }
};

// What a block has of one stretch. Its entries are grouped by the shards of its source's depth.
struct Piece {
  Origin origin;
  Stretch stretch;
  Entries entries;

  // In a letter.
  [[nodiscard]] size_t bytes() const;
};

void add_piece(Letter& letter, const Piece& piece);
// Views of the letter, which must start at a word's boundary. Throws Error if it is malformed.
std::vector<Piece> pieces_of(std::string_view letter);

std::span<const Word> words_of(std::string_view bytes);

}  // namespace lazuli::table
