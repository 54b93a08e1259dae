#include "table/entries.h"

#include "base/error.h"

namespace lazuli::table {
namespace {

constexpr size_t kHeadWords = 3;
constexpr Word kIndexed = ~Word{0};

Word shape_of(Tail tail) { return Word{tail.size} << 32 | tail.key_size; }

size_t block_words(size_t count, Word shape, size_t tail_words) {
  return kHeadWords + count + (shape == kIndexed ? count + 1 : 0) + tail_words + 1;
}

}  // namespace

Entries::Entries(std::span<const Word> block)
    : hashes_(block.subspan(kHeadWords, block[0])), tails_(hashes_.data() + size()), shape_(block[1]) {
  if (shape_ != kIndexed) return;
  index_ = tails_;
  tails_ += size() + 1;
}

Entries Entries::checked(std::span<const Word> block) {
  const auto require = [](bool holds) {
    if (!holds) throw Error("malformed data: a table's block does not add up");
  };
  require(block.size() > kHeadWords && block.size() <= UINT32_MAX && block[0] < block.size());
  const size_t fixed_words = block_words(block[0], block[1], 0);
  require(fixed_words <= block.size());
  const Entries entries(block);
  require(entries.start(0) == 0 && entries.start(entries.size()) == block.size() - fixed_words);
  for (size_t i = 0; i < (entries.index_ == nullptr ? std::min<size_t>(entries.size(), 1) : entries.size());
       ++i)
    require(entries.start(i) + entries[i].tail.key_size <= entries.start(i + 1) &&
            entries.start(i + 1) <= entries.start(entries.size()));
  return entries;
}

Entries Entries::bare(std::span<const Word> hashes) {
  Entries entries;
  entries.hashes_ = hashes;
  return entries;
}

Entries Entries::slice(size_t from, size_t to) const {
  Entries part = *this;
  part.hashes_ = hashes_.subspan(from, to - from);
  if (index_ != nullptr) {
    part.index_ += from;
  } else {
    part.tails_ += start(from);
  }
  return part;
}

Entries Entries::within(Stretch stretch) const {
  const auto from = std::ranges::partition_point(hashes_, [&](Word hash) { return hash < stretch.first; });
  const auto to = std::partition_point(from, hashes_.end(), [&](Word hash) { return hash <= stretch.last; });
  return slice(from - hashes_.begin(), to - hashes_.begin());
}

size_t Entries::copy_words() const { return block_words(size(), shape_, weight() - size()); }

void Entries::copy_to(Word* block) const {
  Word* at = std::ranges::copy(std::initializer_list<Word>{size(), shape_, 0}, block).out;
  at = std::ranges::copy(hashes_, at).out;
  for (size_t i = 0; index_ != nullptr && i <= size(); ++i) *at++ = index_[i] - (start(0) << 32);
  *std::copy(tails_ + start(0), tails_ + start(size()), at) = 0;
}

BlockWriter::BlockWriter(std::span<const Entry> entries)
    : entries_(entries), shape_(entries.empty() ? 0 : shape_of(entries[0].tail)) {
  bool are_alike = true;
  for (const Entry& entry : entries) {
    tail_words_ += entry.tail.size;
    are_alike &= shape_of(entry.tail) == shape_;
  }
  if (!are_alike) shape_ = kIndexed;
}

size_t BlockWriter::words() const {
  return block_words(hashes_.size() + entries_.size(), shape_, tail_words_);
}

void BlockWriter::write(Word* block) const {
  bool has_repeats = std::ranges::adjacent_find(hashes_) != hashes_.end();
  Word* at = std::ranges::copy(hashes_, block + kHeadWords).out;
  for (size_t i = 0; i < entries_.size(); ++i) {
    *at++ = entries_[i].hash;
    has_repeats |= i > 0 && entries_[i].hash == entries_[i - 1].hash;
  }
  if (shape_ == kIndexed) {
    Word start = 0;
    for (const Entry& entry : entries_) {
      *at++ = start << 32 | entry.tail.key_size;
      start += entry.tail.size;
    }
    *at++ = start << 32;
  }
  for (const Entry& entry : entries_) {
    // Most tails are too short for a call of memcpy.
    if (entry.tail.size == 1) {
      *at++ = entry.tail.words[0];
    } else {
      at = std::copy_n(entry.tail.words, entry.tail.size, at);
    }
  }
  *at = 0;
  block[0] = hashes_.size() + entries_.size();
  block[1] = shape_;
  block[2] = has_repeats ? 1 : 0;
}

}  // namespace lazuli::table
