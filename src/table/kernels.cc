#include "table/kernels.h"

#include <algorithm>
#include <array>
#include <functional>
#include <type_traits>
#include <utility>
#include <vector>

#include "table/finder.h"
#include "table/packed.h"
#include "table/sets.h"

// Only generated code calls a kernel, and that needs as much. The standard headers must come first.
#pragma clang attribute push(__attribute__((target("avx2,bmi,bmi2"))), apply_to = function)

#include "table/items.h"
#include "table/sieve.h"
#include "table/sorting.h"

namespace lazuli::table {
namespace {

enum class Shelf : uint8_t { kItems, kSpare, kDealt, kUnpacked };

// What was there is lost.
template <typename Item, Shelf>
std::span<Item> scratch(size_t count) {
  thread_local std::vector<Item> space;
  const bool is_oversized = space.size() > std::max(4 * kMaxBlockWeight, 2 * count);
  if (space.size() < count || is_oversized) space = std::vector<Item>(count + count / 2);
  return {space.data(), count};
}

template <typename Item>
Item item_of(const Entry& entry) {
  if constexpr (std::is_same_v<Item, Entry>) {
    return entry;
  } else {
    return Item::of(entry);
  }
}

Word common_shape(Draft draft) {
  if (draft.layout != Layout::kSized || draft.words.empty())
    return shape_of(0, draft.layout == Layout::kPairs ? 1 : 0);
  const Word shape = draft.words[0];
  for (size_t at = 0; at < draft.words.size(); at += 2 + (shape >> 32))
    if (draft.words[at] != shape) return kIndexed;
  return shape;
}

Word common_shape(std::span<const Entries> pieces) {
  const auto differs = [&](const Entries& piece) { return piece.shape() != pieces[0].shape(); };
  return pieces.empty() || std::ranges::any_of(pieces, differs) ? kIndexed : pieces[0].shape();
}

template <typename Item>
std::span<Item> read_items(Draft draft) {
  const bool is_sized = draft.layout == Layout::kSized;
  const std::span<Item> items =
      scratch<Item, Shelf::kItems>(draft.words.size() / (draft.layout == Layout::kHashes ? 1 : 2));
  size_t count = 0;
  for (const Word* at = draft.words.data(); at < draft.words.data() + draft.words.size(); ++count) {
    Word shape = 0;
    if constexpr (std::is_same_v<Item, Entry>) {
      shape = *at;
    } else {
      shape = Item::kShape;
    }
    at += is_sized ? 1 : 0;
    items[count] =
        item_of<Item>({*at, {at + 1, static_cast<uint32_t>(shape), static_cast<uint32_t>(shape >> 32)}});
    at += 1 + (shape >> 32);
  }
  return items.first(count);
}

template <typename Item>
std::span<Item> read_items(std::span<const Entries> pieces) {
  size_t count = 0;
  for (const Entries& piece : pieces) count += piece.size();
  const std::span<Item> items = scratch<Item, Shelf::kItems>(count);
  Item* at = items.data();
  for (size_t number = 0; number < pieces.size(); ++number) {
    if (number + 2 < pieces.size()) pieces[number + 2].prefetch();
    const Entries piece = pieces[number];
    const Word* const hashes = piece.hashes().data();
    const Word* const tails = piece.empty() ? nullptr : piece[0].tail.words;
    for (size_t i = 0; i < piece.size(); ++i) {
      if constexpr (std::is_same_v<Item, Entry>) {
        at[i] = piece[i];
      } else {
        at[i] = Item::of({hashes[i], {tails + i * (Item::kShape >> 32)}});
      }
    }
    at += piece.size();
  }
  return items;
}

// Once it has its hashes.
void write_head(Word* block, size_t count, Word shape) {
  const Word* const hashes = block + kHeadWords;
  size_t repeats = 0;
  for (size_t i = 1; i < count; ++i) repeats += hashes[i] == hashes[i - 1] ? 1 : 0;
  std::ranges::copy(std::initializer_list<Word>{count, shape, repeats}, block);
}

template <typename Item>
void write_block(std::span<const Item> items, Allocate allocate) {
  const auto shape_at = [&](size_t i) {
    return shape_of(tail_of(items[i]).key_size, tail_of(items[i]).size);
  };
  Word shape = items.empty() ? 0 : shape_at(0);
  size_t tail_words = 0;
  for (size_t i = 0; i < items.size(); ++i) {
    tail_words += tail_of(items[i]).size;
    if (std::is_same_v<Item, Entry> && shape_at(i) != shape) shape = kIndexed;
  }
  Word* const block = allocate(block_words(items.size(), shape, tail_words));
  Word* const hashes = block + kHeadWords;
  for (size_t i = 0; i < items.size(); ++i) hashes[i] = items[i].hash;
  Word* at = hashes + items.size();
  if (shape == kIndexed) {
    Word start = 0;
    for (const Item& item : items) {
      *at++ = start << 32 | tail_of(item).key_size;
      start += tail_of(item).size;
    }
    *at++ = start << 32;
  }
  for (const Item& item : items) {
    // Most tails are too short for a call of memcpy.
    const Tail tail = tail_of(item);
#pragma clang loop vectorize(disable) unroll(disable)
    for (size_t i = 0; i < tail.size; ++i) *at++ = tail.words[i];
  }
  *at = 0;
  write_head(block, items.size(), shape);
}

template <typename Item>
void finish(std::span<Item> items, Repeats repeats, Allocate allocate) {
  write_block<Item>(repeats == Repeats::kDrop ? drop_repeats(items) : items, allocate);
}

template <typename Item>
std::span<Item> sorted(std::span<Item> items) {
  sort_items(items, scratch<Item, Shelf::kSpare>(items.size()).data());
  return items;
}

template <typename Item>
void merge_as(std::span<const Entries, 2> pieces, Allocate allocate) {
  const size_t count = pieces[0].size() + pieces[1].size();
  if constexpr (std::is_same_v<Item, Bare>) {
    const auto items_of = [](const Entries& piece) {
      return std::span(reinterpret_cast<const Bare*>(piece.hashes().data()), piece.size());
    };
    Word* const block = allocate(block_words(count, Bare::kShape, 0));
    merge_items(items_of(pieces[0]), items_of(pieces[1]), reinterpret_cast<Bare*>(block + kHeadWords));
    block[kHeadWords + count] = 0;
    write_head(block, count, Bare::kShape);
  } else {
    const std::span<const Item> items = read_items<Item>(pieces);
    const std::span<Item> merged = scratch<Item, Shelf::kSpare>(count);
    merge_items(items.first(pieces[0].size()), items.subspan(pieces[0].size()), merged.data());
    write_block<Item>(merged, allocate);
  }
}

bool has_key(const Entries& entries, size_t at, Word hash, Tail tail) {
  for (; at < entries.size() && entries.hashes()[at] == hash; ++at)
    if (std::is_eq(entries[at].tail.compare_keys(tail))) return true;
  return false;
}

// Marks which of some entries have keys that other blocks have too.
class Striker {
 public:
  explicit Striker(const Entries& entries)
      : entries_(entries), are_struck_(scratch<uint8_t, Shelf::kSpare>(entries.size())) {
    std::ranges::fill(are_struck_, 0);
  }

  void strike(const Subtrahend& other) {
    if (Packed::is_packed(other.block)) {
      const Packed packed(other.block);
      if (!strike_all(packed, !other.sieve.empty())) confirm(suspects(packed.extent(), other.sieve), packed);
      return;
    }
    const Entries theirs(other.block);
    if (theirs.empty()) return;
    const auto near = suspects({theirs.hashes().front(), theirs.hashes().back()}, other.sieve);
    Finder finder(theirs.hashes(), near.size());
    for (const uint32_t i : near) strike_if_at(i, theirs, finder.find(entries_.hashes()[i]));
  }
  [[nodiscard]] std::span<const uint8_t> are_struck() const { return are_struck_; }

 private:
  [[gnu::always_inline]] void strike_if_at(size_t i, const Entries& other, size_t at) {
    const bool are_words = static_cast<uint32_t>(entries_.shape() | other.shape()) == 0;
    const Word hash = entries_.hashes()[i];
    are_struck_[i] |=
        (are_words ? other.hashes()[at] == hash : has_key(other, at, hash, entries_[i].tail)) ? 1 : 0;
  }

  // The indices of those that a block with this extent and sieve may have.
  [[nodiscard]] std::span<const uint32_t> suspects(Stretch extent, std::span<const Word> sieve_words) const {
    const Word* const hashes = entries_.hashes().data();
    const std::span<const Word> near = entries_.within(extent).hashes();
    const auto from = static_cast<uint32_t>(near.data() - hashes);
    const auto to = static_cast<uint32_t>(from + near.size());
    const std::span<uint32_t> found = scratch<uint32_t, Shelf::kSpare>(near.size());
    size_t count = 0;
    if (sieve_words.empty()) {
      for (uint32_t i = from; i < to; ++i) {
        found[count] = i;
        count += 1 - are_struck_[i];
      }
    } else {
      const Sieve sieve(sieve_words);
      for (uint32_t i = from; i < to; ++i) {
        found[count] = i;
        count += sieve.may_have(hashes[i]) ? 1 : 0;
      }
    }
    return found.first(count);
  }

  // Unless the other is several times as dense, it is quicker to unpack it than to look each up.
  bool strike_all(const Packed& other, bool has_sieve) {
    if (static_cast<uint32_t>(entries_.shape()) != 0) return false;
    const std::span<const Word> near = entries_.within(other.extent()).hashes();
    if (near.empty()) return true;
    const Packed::Slice slice = other.within({near.front(), near.back()});
    if (slice.size > (has_sieve ? 1 : 4) * near.size()) return false;
    const std::span<Word> theirs = scratch<Word, Shelf::kUnpacked>(slice.size);
    other.unpack(slice, theirs.data());
    mark_common(near, theirs, &are_struck_[near.data() - entries_.hashes().data()]);
    return true;
  }

  // In batches, so that the misses of the cache overlap.
  [[gnu::flatten]] void confirm(std::span<const uint32_t> near, const Packed other) {
    constexpr size_t kBatch = 128;
    const Word* const hashes = entries_.hashes().data();
    uint8_t* const are_struck = are_struck_.data();
    const bool are_words = static_cast<uint32_t>(entries_.shape()) == 0;
    std::array<std::pair<uint32_t, Packed::Bucket>, kBatch> found;
    while (!near.empty()) {
      const std::span<const uint32_t> batch = near.first(std::min(kBatch, near.size()));
      near = near.subspan(batch.size());
      size_t count = 0;
      for (const uint32_t i : batch) {
        found[count] = {i, other.bucket_of(hashes[i])};
        count += found[count].second.size > 0 ? 1 : 0;
      }
      for (const auto& [i, bucket] : std::span(found).first(count))
        if (are_words || entries_[i].tail.key_size == 0)
          are_struck[i] |= other.has(bucket, hashes[i]) ? 1 : 0;
    }
  }

  const Entries entries_;
  const std::span<uint8_t> are_struck_;
};

void unite_distinct(std::span<const Entries> pieces, Allocate allocate) {
  size_t count = 0;
  for (const Entries& piece : pieces) count += piece.size();
  const auto words = [](std::span<Bare> room) { return reinterpret_cast<Word*>(room.data()); };
  write_distinct(sort_distinct(pieces, words(scratch<Bare, Shelf::kItems>(count)),
                               words(scratch<Bare, Shelf::kSpare>(count))),
                 allocate);
}

Entries deal_hashes(std::span<const Word> hashes, int depth) {
  const std::span<Word> dealt = scratch<Word, Shelf::kDealt>(hashes.size());
  deal_items(hashes, dealt.data(), depth, std::identity());
  return Entries::without_tails(dealt);
}

}  // namespace

void write_distinct(std::span<const Word> hashes, Allocate allocate) {
  Word* const block = allocate(block_words(hashes.size(), Bare::kShape, 0));
  std::ranges::copy(std::initializer_list<Word>{hashes.size(), Bare::kShape, 0}, block);
  *std::ranges::copy(hashes, block + kHeadWords).out = 0;
}

void sort(Draft draft, Repeats repeats, Allocate allocate) {
  if (draft.layout == Layout::kHashes && repeats == Repeats::kDrop)
    return unite_distinct({{Entries::without_tails(draft.words)}}, allocate);
  with_item(common_shape(draft),
            [&]<typename Item>(Item) { finish(sorted(read_items<Item>(draft)), repeats, allocate); });
}

void unite(std::span<const Entries> pieces, Repeats repeats, Allocate allocate) {
  if (common_shape(pieces) == Bare::kShape && repeats == Repeats::kDrop)
    return unite_distinct(pieces, allocate);
  with_item(common_shape(pieces),
            [&]<typename Item>(Item) { finish(sorted(read_items<Item>(pieces)), repeats, allocate); });
}

void merge(std::span<const Entries, 2> pieces, Allocate allocate) {
  with_item(common_shape(pieces), [&]<typename Item>(Item) { merge_as<Item>(pieces, allocate); });
}

void make_sieve(const Entries& entries, Allocate allocate) {
  const size_t words = Sieve::words_for(entries.size());
  Word* const sieve = allocate(words);
  if (words > 0) Sieve::write(entries.hashes(), {sieve, words});
}

void subtract(const Entries& entries, size_t count, Subtrahends others, Allocate allocate) {
  Striker striker(entries);
  for (size_t i = 0; i < count; ++i)
    if (const Subtrahend other = others(i); !other.block.empty()) striker.strike(other);
  if (entries.shape() == Bare::kShape) {
    const auto size = static_cast<size_t>(std::ranges::count(striker.are_struck(), 0));
    Word* const block = allocate(block_words(size, Bare::kShape, 0));
    Word* kept = block + kHeadWords;
    for (const Word* hash = entries.hashes().data(); const uint8_t is_struck : striker.are_struck()) {
      *kept = *hash++;
      kept += 1 - is_struck;
    }
    *kept = 0;
    return write_head(block, size, Bare::kShape);
  }
  with_item(entries.shape(), [&]<typename Item>(Item) {
    const std::span<Item> items = read_items<Item>({&entries, 1});
    size_t kept = 0;
    for (size_t i = 0; const uint8_t is_struck : striker.are_struck()) {
      items[kept] = items[i++];
      kept += 1 - is_struck;
    }
    write_block<Item>(items.first(kept), allocate);
  });
}

Entries deal(Draft draft, int depth) {
  if (draft.layout == Layout::kHashes) return deal_hashes(draft.words, depth);
  std::span<Word> block;
  with_item(common_shape(draft), [&]<typename Item>(Item) {
    const std::span<const Item> items = read_items<Item>(draft);
    const std::span<Item> dealt = scratch<Item, Shelf::kSpare>(items.size());
    deal_items(items, dealt.data(), depth, [](const Item& item) { return item.hash; });
    write_block<Item>(dealt,
                      [&](size_t words) { return (block = scratch<Word, Shelf::kDealt>(words)).data(); });
  });
  return Entries(block);
}

}  // namespace lazuli::table

#pragma clang attribute pop
