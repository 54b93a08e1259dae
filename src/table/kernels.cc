#include "table/kernels.h"

#include <algorithm>
#include <type_traits>
#include <vector>

#include "table/sorting.h"

namespace lazuli::table {
namespace {

enum class Shelf : uint8_t { kItems, kSpare, kBlock };

// What was there is lost.
template <typename Item, Shelf>
std::span<Item> scratch(size_t count) {
  thread_local std::vector<Item> space;
  const bool is_oversized = space.size() > std::max(4 * kMaxBlockWeight, 2 * count);
  if (space.size() < count || is_oversized) space = std::vector<Item>(count + count / 2);
  return {space.data(), count};
}

std::span<Entry> read_entries(Draft draft) {
  const std::span<Entry> entries = scratch<Entry, Shelf::kItems>(draft.words.size() / 2);
  const Word* const end = draft.words.data() + draft.words.size();
  size_t count = 0;
  for (const Word* at = draft.words.data(); at < end; ++count) {
    const Word shape = draft.layout == Layout::kPairs ? Word{1} << 32 : *at++;
    entries[count] = {*at, {at + 1, static_cast<uint32_t>(shape), static_cast<uint32_t>(shape >> 32)}};
    at += 1 + (shape >> 32);
  }
  return entries.first(count);
}

template <typename Item>
std::span<Item> read_items(std::span<const Entries> pieces) {
  size_t count = 0;
  for (const Entries& piece : pieces) count += piece.size();
  const std::span<Item> items = scratch<Item, Shelf::kItems>(count);
  Item* at = items.data();
  for (const Entries& piece : pieces) {
    if constexpr (std::is_same_v<Item, Word>) {
      at = std::ranges::copy(piece.hashes(), at).out;
    } else {
      for (size_t i = 0; i < piece.size(); ++i) *at++ = piece[i];
    }
  }
  return items;
}

template <typename Item>
BlockWriter finish(std::span<Item> items, Repeats repeats) {
  return BlockWriter(std::span<const Item>(repeats == Repeats::kDrop ? drop_repeats(items) : items));
}

template <typename Item>
BlockWriter sorted(std::span<Item> items, Repeats repeats) {
  sort_items(items, scratch<Item, Shelf::kSpare>(items.size()).data());
  return finish(items, repeats);
}

template <typename Item>
BlockWriter unite_as(std::span<const Entries> pieces, Repeats repeats) {
  const std::span<Item> items = read_items<Item>(pieces);
  if (pieces.size() != 2) return sorted(items, repeats);
  const std::span<const Item> first = items.first(pieces[0].size());
  const std::span<const Item> second = items.subspan(first.size());
  const auto is_before = [](const Item& a, const Item& b) { return precedes(a, b); };
  if (!std::ranges::is_sorted(first, is_before) || !std::ranges::is_sorted(second, is_before))
    return sorted(items, repeats);
  const std::span<Item> merged = scratch<Item, Shelf::kSpare>(items.size());
  merge_items(first, second, merged.data());
  return finish(merged, repeats);
}

// Finds rising hashes in sorted ones.
class Finder {
 public:
  Finder(std::span<const Word> hashes, size_t searches)
      : hashes_(hashes),
        is_sparse_(hashes.size() > kSparseGap * searches),
        density_(static_cast<double>(hashes.size()) / (static_cast<double>(hashes.back() - hashes[0]) + 1)) {}

  // The first that is no less. There must be one.
  size_t find(Word hash) {
    if (is_sparse_) leap(hash);
    const Word* const all = hashes_.data();
    while (at_ + kStride < hashes_.size() && all[at_ + kStride - 1] < hash) at_ += kStride;
    size_t less = 0;
    if (at_ + kStride < hashes_.size()) [[likely]] {
#pragma GCC unroll 8
      for (size_t i = 0; i + 1 < kStride; ++i) less += all[at_ + i] < hash ? 1 : 0;
    } else {
      while (all[at_ + less] < hash) ++less;
    }
    return at_ += less;
  }

 private:
  static constexpr size_t kStride = 8;
  static constexpr size_t kSparseGap = 64;

  // Guesses the place from the even spread, and gallops from there to within a stride of it.
  void leap(Word hash) {
    if (hashes_[at_] >= hash) return;
    const auto guess = static_cast<size_t>(static_cast<double>(hash - hashes_[at_]) * density_);
    size_t high = std::min(at_ + guess, hashes_.size() - 1);
    size_t low = high;
    for (size_t step = kStride; hashes_[low] >= hash; step *= 2)
      high = std::exchange(low, low - std::min(step, low - at_));
    for (size_t step = kStride; hashes_[high] < hash; step *= 2)
      low = std::exchange(high, std::min(high + step, hashes_.size() - 1));
    while (high - low > kStride) (hashes_[(low + high) / 2] < hash ? low : high) = (low + high) / 2;
    at_ = low;
  }

  std::span<const Word> hashes_;
  bool is_sparse_;
  double density_;
  size_t at_ = 0;
};

bool has_key(const Entries& entries, size_t at, Word item) { return entries.hashes()[at] == item; }
bool has_key(const Entries& entries, size_t at, const Entry& item) {
  for (; at < entries.size() && entries.hashes()[at] == item.hash; ++at)
    if (is_same_key(entries[at], item)) return true;
  return false;
}

template <typename Item>
BlockWriter subtract_as(const Entries& entries, std::span<const Entries> others) {
  std::span<Item> items = read_items<Item>({&entries, 1});
  for (const Entries& other : others) {
    if (other.empty()) continue;
    const auto hash = [](const Item& item) { return hash_of(item); };
    const auto from = std::ranges::lower_bound(items, other.hashes().front(), {}, hash);
    const auto to = std::ranges::upper_bound(items, other.hashes().back(), {}, hash);
    Finder finder(other.hashes(), to - from);
    auto kept = from;
    for (const Item item : std::span(from, to)) {
      *kept = item;
      kept += has_key(other, finder.find(hash_of(item)), item) ? 0 : 1;
    }
    if (kept != to) items = {items.begin(), std::copy(to, items.end(), kept)};
  }
  return finish(items, Repeats::kKeep);
}

bool are_bare(std::span<const Entries> pieces) { return std::ranges::all_of(pieces, &Entries::are_bare); }

}  // namespace

BlockWriter sort(Draft draft, Repeats repeats) {
  if (draft.layout != Layout::kHashes) return sorted(read_entries(draft), repeats);
  const Entries entries = Entries::bare(draft.words);
  return sorted(read_items<Word>({&entries, 1}), repeats);
}

Entries deal(Draft draft, int depth) {
  if (draft.layout == Layout::kHashes) {
    const std::span<Word> dealt = scratch<Word, Shelf::kSpare>(draft.words.size());
    deal_items(draft.words, dealt.data(), depth);
    return Entries::bare(dealt);
  }
  const std::span<const Entry> entries = read_entries(draft);
  const std::span<Entry> dealt = scratch<Entry, Shelf::kSpare>(entries.size());
  deal_items(entries, dealt.data(), depth);
  const BlockWriter writer{std::span<const Entry>(dealt)};
  const std::span<Word> block = scratch<Word, Shelf::kBlock>(writer.words());
  writer.write(block.data());
  return Entries(block);
}

BlockWriter unite(std::span<const Entries> pieces, Repeats repeats) {
  return are_bare(pieces) ? unite_as<Word>(pieces, repeats) : unite_as<Entry>(pieces, repeats);
}

BlockWriter subtract(const Entries& entries, std::span<const Entries> others) {
  // Even a bare entry may have the hash of a longer key.
  return entries.are_bare() && are_bare(others) ? subtract_as<Word>(entries, others)
                                                : subtract_as<Entry>(entries, others);
}

}  // namespace lazuli::table
