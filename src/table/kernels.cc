#include "table/kernels.h"

#include <algorithm>
#include <functional>
#include <type_traits>
#include <vector>

#include "table/finder.h"
#include "table/items.h"
#include "table/sorting.h"

namespace lazuli::table {
namespace {

enum class Shelf : uint8_t { kItems, kSpare };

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
  size_t repeats = 0;
  for (size_t i = 1; i < items.size(); ++i) repeats += hashes[i] == hashes[i - 1] ? 1 : 0;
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
  std::ranges::copy(std::initializer_list<Word>{items.size(), shape, repeats}, block);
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
std::span<Item> united(std::span<const Entries> pieces) {
  const std::span<Item> items = read_items<Item>(pieces);
  if (pieces.size() != 2) return sorted(items);
  const std::span<const Item> first = items.first(pieces[0].size());
  const std::span<const Item> second = items.subspan(first.size());
  if (!is_sorted(first) || !is_sorted(second)) return sorted(items);
  const std::span<Item> merged = scratch<Item, Shelf::kSpare>(items.size());
  merge_items(first, second, merged.data());
  return merged;
}

bool has_key(const Entries& entries, size_t at, Word hash, Tail tail) {
  for (; at < entries.size() && entries.hashes()[at] == hash; ++at)
    if (std::is_eq(entries[at].tail.compare_keys(tail))) return true;
  return false;
}

template <typename Item>
std::span<Item> without(std::span<Item> items, const Entries& other) {
  const auto from = std::ranges::lower_bound(items, other.hashes().front(), {}, &Item::hash);
  const auto to = std::ranges::upper_bound(items, other.hashes().back(), {}, &Item::hash);
  const bool are_words = !kHasLongKey<Item> && static_cast<uint32_t>(other.shape()) == 0;
  Finder finder(other.hashes(), to - from);
  auto kept = from;
  for (const Item item : std::span(from, to)) {
    const size_t at = finder.find(item.hash);
    *kept = item;
    kept +=
        (are_words ? other.hashes()[at] == item.hash : has_key(other, at, item.hash, tail_of(item))) ? 0 : 1;
  }
  return kept == to ? items : std::span(items.begin(), std::copy(to, items.end(), kept));
}

Entries deal_hashes(std::span<const Word> hashes, int depth) {
  const std::span<Word> block = scratch<Word, Shelf::kItems>(block_words(hashes.size(), Bare::kShape, 0));
  std::ranges::copy(std::initializer_list<Word>{hashes.size(), Bare::kShape, 0}, block.begin());
  deal_items(hashes, &block[kHeadWords], depth, std::identity());
  return Entries(block);
}

}  // namespace

void sort(Draft draft, Repeats repeats, Allocate allocate) {
  with_item(common_shape(draft),
            [&]<typename Item>(Item) { finish(sorted(read_items<Item>(draft)), repeats, allocate); });
}

void unite(std::span<const Entries> pieces, Repeats repeats, Allocate allocate) {
  with_item(common_shape(pieces),
            [&]<typename Item>(Item) { finish(united<Item>(pieces), repeats, allocate); });
}

void subtract(const Entries& entries, std::span<const Entries> others, Allocate allocate) {
  with_item(entries.shape(), [&]<typename Item>(Item) {
    std::span<Item> items = read_items<Item>({&entries, 1});
    for (const Entries& other : others)
      if (!other.empty()) items = without(items, other);
    write_block<Item>(items, allocate);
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
                      [&](size_t words) { return (block = scratch<Word, Shelf::kItems>(words)).data(); });
  });
  return Entries(block);
}

}  // namespace lazuli::table
