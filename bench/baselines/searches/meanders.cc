// One open-addressed table for each level, with 128-bit counts.
#include "common.h"
using W = unsigned __int128;
struct Table {
  struct Slot {
    U key;
    U low, high;
  };
  std::vector<Slot> slots;
  size_t size = 0;
  int shift;
  explicit Table(size_t room) : slots(std::bit_ceil(room)), shift(64 - std::countr_zero(slots.size())) {}
  void add(U key, W count) {
    if (2 * size > slots.size()) {
      Table big(2 * slots.size());
      for (Slot& s : slots)
        if (s.key) big.add(s.key, W(s.high) << 64 | s.low);
      *this = std::move(big);
    }
    size_t i = key * (0x2545F4914F6CDD1D + 2 * slots.size() * 0x9E3779B9) >> shift;
    while (slots[i].key && slots[i].key != key) i = (i + 1) & (slots.size() - 1);
    size += !slots[i].key;
    count += W(slots[i].high) << 64 | slots[i].low;
    slots[i] = {key, U(count), U(count >> 64)};
  }
};
int partner(U word, int i) {
  const bool opens = word >> i & 1;
  const int d = opens ? 1 : -1;
  for (int j = i + d, depth = 1;; j += d)
    if ((word >> j & 1) == opens)
      ++depth;
    else if (--depth == 0)
      return j;
}
int main(int, char** v) {
  for (int n = atoi(v[1]); n <= atoi(v[2]); ++n) {
    Table level(16);
    level.add(64, 1);
    size_t widest = 1;
    for (int left = 2 * n - 1; left >= 0; --left) {
      Table next(std::max<size_t>(16, 2 * level.size));
      for (auto& s : level.slots) {
        if (!s.key) continue;
        const int below = s.key & 63, len = 63 - std::countl_zero(s.key >> 6);
        const U word = s.key >> 6 ^ U { 1 } << len;
        auto put = [&](U w, int l, int b) {
          if (std::max(b, l - b) <= left) next.add((w | U{1} << l) << 6 | b, W(s.high) << 64 | s.low);
        };
        auto low = [](int k, U w) { return w & ((U{1} << k) - 1); };
        auto cut = [&](U w) { put(low(below - 1, w) | w >> (below + 1) << (below - 1), len - 2, below - 1); };
        put(low(below, word) | U{1} << below | word >> below << (below + 2), len + 2, below + 1);
        if (below > 0) put(word, len, below - 1);
        if (below < len) put(word, len, below + 1);
        if (below == 0 || below == len) continue;
        const bool a = word >> (below - 1) & 1, b = word >> below & 1;
        if (a && !b) {
          if (left == 0) cut(word);
        } else if (!a && b)
          cut(word);
        else
          cut(word ^ U{1} << partner(word, a ? below : below - 1));
      }
      widest = std::max(widest, next.size), level = std::move(next);
    }
    W sum = 0;
    for (auto& s : level.slots) sum += W(s.high) << 64 | s.low;
    std::string text;
    for (; sum; sum /= 10) text.insert(text.begin(), '0' + sum % 10);
    printf("order %d: %s meanders, at most %zu states\n", n, text.c_str(), widest);
  }
}
