#include "table/entries.h"

#include <cstdlib>

#include "base/error.h"
#include "table/finder.h"

namespace lazuli::table {
namespace {

bool are_tiny = std::getenv("LAZULI_TINY_TABLES") != nullptr;

size_t count_below(std::span<const Word> hashes, Word hash) {
  if (hashes.empty() || hashes.front() >= hash) return 0;
  return hashes.back() < hash ? hashes.size() : leap(hashes, density_of(hashes), 0, hash);
}

}  // namespace

size_t max_block_weight() { return are_tiny ? 32 : kMaxBlockWeight; }

void make_tables_tiny() { are_tiny = true; }

Entries::Entries(std::span<const Word> block)
    : hashes_(block.subspan(kHeadWords, block[0])), tails_(hashes_.data() + size()), shape_(block[1]) {
  if (shape_ != kIndexed) return;
  index_ = tails_;
  tails_ += size() + 1;
}

Entries Entries::without_tails(std::span<const Word> hashes) {
  Entries entries;
  entries.hashes_ = hashes;
  entries.tails_ = hashes.data();
  return entries;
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
  const size_t from = count_below(hashes_, stretch.first);
  return slice(
      from, stretch.last == ~Word{0} ? size() : from + count_below(hashes_.subspan(from), stretch.last + 1));
}

// They are in the cache, and so a search without branches is quickest.
Entries Entries::take_up_to(Word last) {
  size_t count = 0;
  for (size_t left = size(); left > 0; left /= 2)
    count += (left - left / 2) & -static_cast<size_t>(hashes_[count + (left - 1) / 2] <= last);
  const Entries taken = slice(0, count);
  *this = slice(taken.size(), size());
  return taken;
}

void Entries::append_to(std::string& out, Word repeats) const {
  append_words(out, {{size(), shape_, repeats}});
  append_words(out, hashes_);
  for (size_t i = 0; index_ != nullptr && i <= size(); ++i)
    append_words(out, {{index_[i] - (start(0) << 32)}});
  append_words(out, {tails_ + start(0), tails_ + start(size())});
  out.append(sizeof(Word), '\0');
}

}  // namespace lazuli::table
