#include "table/letter.h"

#include <vector>

#include "base/error.h"

#pragma clang attribute push(__attribute__((target("avx2,bmi,bmi2"))), apply_to = function)

namespace lazuli::table {
namespace {

constexpr size_t kLabelWords = 5;
constexpr uint32_t kMostSources = 1 << 16;
constexpr Word kOfSet = Word{1} << 63;
constexpr uint8_t kMore = 255;

// Of a piece of a set.
struct Groups {
  Groups(Origin origin, Stretch stretch, size_t count)
      : width(64 - set_depth({origin.source})),
        first(stretch.first >> width),
        last(stretch.last >> width),
        low_bytes((count * width + 7) / 8),
        words((low_bytes + last - first + 1 + count / kMore) / sizeof(Word) + 2) {}

  int width;
  Word first;
  Word last;
  size_t low_bytes;
  size_t words;
};

void add_set(Letter& letter, const Piece& piece) {
  const std::span<const Word> hashes = piece.entries.hashes();
  const Groups groups(piece.origin, piece.stretch, hashes.size());
  append_words(letter, {{kOfSet | hashes.size() << 32 | groups.words}});
  letter.resize(letter.size() + groups.words * sizeof(Word));
  char* const lows = letter.data() + letter.size() - groups.words * sizeof(Word);
  write_low_bits(hashes, 0, groups.width, lows);
  char* sizes = lows + groups.low_bytes;
  Entries rest = piece.entries;
  for (Word group = groups.first; group <= groups.last; ++group) {
    size_t size = rest.take_up_to(group << groups.width | low_mask(groups.width)).size();
    for (; size >= kMore; size -= kMore) *sizes++ = static_cast<char>(kMore);
    *sizes++ = static_cast<char>(size);
  }
}

Entries read_set(Origin origin, Stretch stretch, size_t count, std::span<const Word> body) {
  const Groups groups(origin, stretch, count);
  if (groups.words != body.size()) throw Error("malformed data: a piece of a set has the wrong size");
  thread_local std::vector<Word> room;
  if (room.size() < count) room.resize(count);
  Word* const hashes = room.data();
  const auto* sizes = reinterpret_cast<const uint8_t*>(body.data()) + groups.low_bytes;
  const size_t width = groups.width;
  read_low_bits(body.data(), groups.width, 0, {hashes, count});
  size_t i = 0;
  for (Word group = groups.first; group <= groups.last; group += *sizes++ == kMore ? 0 : 1) {
    const size_t end = i + *sizes;
    if (end > count) throw Error("malformed data: a piece of a set has too many hashes");
    for (; i < end; ++i) hashes[i] |= group << width;
  }
  if (i != count) throw Error("malformed data: a piece of a set has too few hashes");
  return Entries::without_tails({hashes, count});
}

}  // namespace

size_t Piece::bytes() const {
  return (kLabelWords + (is_of_set ? Groups(origin, stretch, entries.size()).words : entries.copy_words())) *
         sizeof(Word);
}

void add_piece(Letter& letter, const Piece& piece) {
  append_words(letter,
               {{piece.origin.exchange, piece.origin.rank(), piece.stretch.first, piece.stretch.last}});
  if (piece.is_of_set) return add_set(letter, piece);
  append_words(letter, {{piece.entries.copy_words()}});
  piece.entries.append_to(letter);
}

void read_pieces(std::string_view letter, absl::FunctionRef<void(const Piece&)> use) {
  for (std::span<const Word> rest = words_of(letter); !rest.empty();) {
    if (rest.size() < kLabelWords) throw Error("malformed data: a letter ends early");
    const Origin origin{rest[0], static_cast<uint32_t>(rest[1] >> 32), static_cast<uint32_t>(rest[1])};
    const Stretch stretch{rest[2], rest[3]};
    const bool is_of_set = (rest[4] & kOfSet) != 0;
    const size_t count = (rest[4] & ~kOfSet) >> 32;
    const size_t words = is_of_set ? static_cast<uint32_t>(rest[4]) : rest[4];
    if (words > rest.size() - kLabelWords) throw Error("malformed data: a letter ends early");
    if (origin.source == 0 || origin.source >= kMostSources || stretch.first > stretch.last)
      throw Error("malformed data: a piece has a senseless label");
    const std::span<const Word> body = rest.subspan(kLabelWords, words);
    use({origin, stretch, is_of_set ? read_set(origin, stretch, count, body) : Entries::checked(body),
         is_of_set});
    rest = rest.subspan(kLabelWords + words);
  }
}

void add_run(Letter& spare, Run run) {
  append_words(spare, {{run.size()}});
  append_words(spare, run);
}

Runs runs_of(std::string_view spare) {
  Runs runs;
  for (std::span<const Word> rest = words_of(spare); !rest.empty(); rest = rest.subspan(1 + rest[0])) {
    if (rest[0] >= rest.size()) throw Error("malformed data: a spare ends early");
    check_run(runs.emplace_back(rest.subspan(1, rest[0])));
  }
  return runs;
}

std::span<const Word> words_of(std::string_view bytes) {
  LAZULI_CHECK(reinterpret_cast<uintptr_t>(bytes.data()) % alignof(Word) == 0);
  return {reinterpret_cast<const Word*>(bytes.data()), bytes.size() / sizeof(Word)};
}

}  // namespace lazuli::table

#pragma clang attribute pop
