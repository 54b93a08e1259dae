#include "table/letter.h"

#include "base/error.h"

namespace lazuli::table {
namespace {

constexpr size_t kLabelWords = 5;
constexpr uint32_t kMostSources = 1 << 16;

}  // namespace

size_t Piece::bytes() const { return (kLabelWords + entries.copy_words()) * sizeof(Word); }

void add_piece(Letter& letter, const Piece& piece) {
  const auto& [origin, stretch, entries] = piece;
  append_words(letter, {{origin.exchange, origin.rank(), stretch.first, stretch.last, entries.copy_words()}});
  entries.append_to(letter);
}

std::vector<Piece> pieces_of(std::string_view letter) {
  std::vector<Piece> pieces;
  for (std::span<const Word> rest = words_of(letter); !rest.empty();
       rest = rest.subspan(kLabelWords + rest[4])) {
    if (rest.size() < kLabelWords || rest[4] > rest.size() - kLabelWords)
      throw Error("malformed data: a letter ends early");
    const Origin origin{rest[0], static_cast<uint32_t>(rest[1] >> 32), static_cast<uint32_t>(rest[1])};
    if (origin.source == 0 || origin.source >= kMostSources || rest[2] > rest[3])
      throw Error("malformed data: a piece has a senseless label");
    pieces.push_back({origin, {rest[2], rest[3]}, Entries::checked(rest.subspan(kLabelWords, rest[4]))});
  }
  return pieces;
}

std::span<const Word> words_of(std::string_view bytes) {
  LAZULI_CHECK(reinterpret_cast<uintptr_t>(bytes.data()) % alignof(Word) == 0);
  return {reinterpret_cast<const Word*>(bytes.data()), bytes.size() / sizeof(Word)};
}

}  // namespace lazuli::table
