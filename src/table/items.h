// How the kernels hold an entry while they move it. Entries whose tails are all of one word, or none, are
// held whole. Any other is held as a pointer to its tail.
#pragma once

#include <compare>
#include <type_traits>

#include "table/entries.h"

namespace lazuli::table {

struct [[gnu::may_alias]] Bare {
  static constexpr Word kShape = shape_of(0, 0);

  Word hash;

  static Bare of(const Entry& entry) { return {entry.hash}; }
};

// Its word is either its value, or the rest of its key.
template <bool kIsKey>
struct Pair {
  static constexpr Word kShape = shape_of(kIsKey ? 1 : 0, 1);

  Word hash;
  Word word;

  static Pair of(const Entry& entry) { return {entry.hash, entry.tail.words[0]}; }
};

inline Tail tail_of(const Bare& /*item*/) { return {}; }
template <bool kIsKey>
Tail tail_of(const Pair<kIsKey>& item) {
  return {&item.word, kIsKey ? 1 : 0, 1};
}
inline Tail tail_of(const Entry& item) { return item.tail; }

// Calls `use` with an item of the type that suits a shape.
template <typename Use>
auto with_item(Word shape, const Use& use) {
  if (shape == Bare::kShape) return use(Bare{});
  if (shape == Pair<false>::kShape) return use(Pair<false>{});
  if (shape == Pair<true>::kShape) return use(Pair<true>{});
  return use(Entry{});
}

template <typename Item>
inline constexpr bool kHasLongKey = std::is_same_v<Item, Entry> || std::is_same_v<Item, Pair<true>>;

template <typename Item>
bool precedes(const Item& a, const Item& b) {
  if constexpr (kHasLongKey<Item>) {
    if (a.hash == b.hash) [[unlikely]]
      return std::is_lt(tail_of(a).compare_keys(tail_of(b)));
  }
  return a.hash < b.hash;
}

template <typename Item>
bool is_same_key(const Item& a, const Item& b) {
  return a.hash == b.hash && (!kHasLongKey<Item> || std::is_eq(tail_of(a).compare_keys(tail_of(b))));
}

}  // namespace lazuli::table
