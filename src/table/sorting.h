// Stable sorts for items, whose hashes are spread evenly.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "table/items.h"

namespace lazuli::table {

template <typename Item>
bool is_sorted(std::span<const Item> items) {
  return std::ranges::is_sorted(items, [](const Item& a, const Item& b) { return precedes(a, b); });
}

// Moves the items to `out`, in the order of one digit. `counts` has how many there are of each.
template <typename Item, typename Digit>
void scatter(std::span<const Item> items, Item* out, std::span<uint32_t> counts, Digit digit) {
  for (uint32_t start = 0; uint32_t& count : counts) start += std::exchange(count, start);
  for (const Item& item : items) out[counts[digit(item)]++] = item;
}

// Orders them by the first `depth` bits of their hashes, of which there is at least one.
template <typename Item, typename HashOf>
void deal_items(std::span<const Item> items, Item* out, int depth, HashOf hash_of) {
  const auto digit = [hash_of, shift = 64 - depth](const Item& item) { return hash_of(item) >> shift; };
  std::vector<uint32_t> counts(size_t{1} << depth);
  for (const Item& item : items) ++counts[digit(item)];
  scatter(items, out, counts, digit);
}

// Quick if few are out of place. Hashes can be made to crowd, so it gives up on a budget.
template <typename Item>
void finish_sort(std::span<Item> items) {
  constexpr size_t kMovesPerItem = 8;
  size_t moves = 0;
  for (size_t i = 1; i < items.size(); ++i) {
    if (!precedes(items[i], items[i - 1])) continue;
    const Item item = items[i];
    size_t at = i;
    for (; at > 0 && precedes(item, items[at - 1]); --at) items[at] = items[at - 1];
    items[at] = item;
    moves += i - at;
    if (moves > kMovesPerItem * items.size())
      return std::stable_sort(items.begin(), items.end(), [](auto& a, auto& b) { return precedes(a, b); });
  }
}

// Two passes of a radix sort, on the first bits in which the hashes differ, leave few out of place.
template <typename Item>
void sort_items(std::span<Item> items, Item* spare) {
  constexpr size_t kFewItems = 12;
  constexpr int kMaxDigitBits = 10;
  if (items.size() <= kFewItems) return finish_sort(items);
  if (is_sorted<Item>(items)) return;
  Word differing = 0;
  for (const Item& item : items) differing |= item.hash ^ items[0].hash;
  const int bits = std::min(static_cast<int>(std::bit_width(items.size()) + 4) / 2, kMaxDigitBits);
  const int shift = std::max(static_cast<int>(std::bit_width(differing)) - 2 * bits, 0);
  const size_t digits = size_t{1} << bits;
  const auto low = [=](const Item& item) { return item.hash >> shift & (digits - 1); };
  const auto high = [=](const Item& item) { return item.hash >> (shift + bits) & (digits - 1); };
  std::array<uint32_t, 2 << kMaxDigitBits> counts;  // NOLINT(*-member-init): only so many are used.
  std::fill_n(counts.begin(), 2 * digits, 0);
  const std::span lows(counts.data(), digits);
  const std::span highs(counts.data() + digits, digits);
  for (const Item& item : items) {
    ++lows[low(item)];
    ++highs[high(item)];
  }
  scatter<Item>(items, spare, lows, low);
  scatter<Item>({spare, items.size()}, items.data(), highs, high);
  finish_sort(items);
}

// Which side is next cannot be predicted, so it takes no branch on that. Each step then waits for the last,
// so it works from both ends at once.
template <typename Item>
void merge_items(std::span<const Item> first, std::span<const Item> second, Item* out) {
  const Item* a = first.data();
  const Item* b = second.data();
  const Item* a_end = a + first.size();
  const Item* b_end = b + second.size();
  Item* out_end = out + first.size() + second.size();
  while (const ptrdiff_t steps = std::min(a_end - a, b_end - b) / 2) {
    for (ptrdiff_t step = 0; step < steps; ++step) {
      const bool begins_with_b = precedes(*b, *a);
      const bool ends_with_a = precedes(b_end[-1], a_end[-1]);
      *out++ = *(__builtin_unpredictable(begins_with_b) ? b : a);
      *--out_end = (__builtin_unpredictable(ends_with_a) ? a_end : b_end)[-1];
      a += !begins_with_b;
      b += begins_with_b;
      a_end -= ends_with_a;
      b_end -= !ends_with_a;
    }
  }
  std::merge(a, a_end, b, b_end, out, [](const Item& x, const Item& y) { return precedes(x, y); });
}

// Keeps the first item of each key, and returns those.
template <typename Item>
std::span<Item> drop_repeats(std::span<Item> items) {
  if (items.empty()) return items;
  size_t kept = 1;
  Item last = items[0];
  for (const Item item : items.subspan(1)) {
    items[kept] = item;
    kept += is_same_key(item, last) ? 0 : 1;
    last = item;
  }
  return items.first(kept);
}

}  // namespace lazuli::table
