// A bay is a flat array of bytes. All children are made, and then sorted and cut.
#include "common.h"
constexpr int kStacks = 12, kTiers = 11;
int stacks, total;
using Stack = std::array<uint8_t, kTiers + 1>;  // From the top, ended by zeros, so memcmp orders them.
struct Node {
  I score, fingerprint, wanted;
  std::array<Stack, kStacks> bay;
  auto operator<=>(const Node&) const = default;
};
void pop(Stack& s) { memmove(&s[0], &s[1], kTiers); }
void place(Node& x, int i) {
  for (; i > 0 && x.bay[i] < x.bay[i - 1]; --i) std::swap(x.bay[i], x.bay[i - 1]);
  for (; i + 1 < stacks && x.bay[i + 1] < x.bay[i]; ++i) std::swap(x.bay[i], x.bay[i + 1]);
}
void settle(Node& x) {
  for (int i = 0; i < stacks; ++i)
    if (x.bay[i][0] == x.wanted) pop(x.bay[i]), ++x.wanted, place(x, i), i = -1;
  U h = 17;
  x.score = 0;
  for (int i = 0; i < stacks; ++i) {
    int m = 0, blocking = 0, earliest = total + 1;
    for (h *= 1000003; x.bay[i][m]; ++m) h = h * 1000003 + x.bay[i][m];
    while (m--) x.bay[i][m] > earliest ? ++blocking : earliest = x.bay[i][m];
    x.score += 2 * total * blocking - earliest;
  }
  x.fingerprint = h;
}
int main(int, char** v) {
  stacks = atoi(v[1]);
  const int tiers = atoi(v[2]);
  const size_t width = atol(v[3]);
  total = stacks * tiers;
  StdGen gen(atol(v[4]));
  std::vector<std::pair<I, int>> keyed;
  for (int i = 1; i <= total; ++i) keyed.emplace_back(gen.next(), i);
  std::sort(keyed.begin(), keyed.end());
  Node first{0, 0, 1, {}};
  for (int i = 0; i < total; ++i) first.bay[i / tiers][i % tiers] = keyed[i].second;
  std::sort(first.bay.begin(), first.bay.begin() + stacks), settle(first);
  std::vector<Node> beam{first}, all;
  I moves = 0, kept = 0, check = 0;
  struct Key {
    I score, fingerprint;
    size_t at;
  };
  std::vector<Key> keys;
  for (; beam[0].wanted <= total; ++moves) {
    kept += beam.size(), check = ((check * 31 + beam.back().score) % 1000000007 + 1000000007) % 1000000007;
    all.clear(), keys.clear();
    for (const Node& x : beam) {
      int from = 0;
      while (!memchr(&x.bay[from][0], x.wanted, kTiers)) ++from;
      for (int t = 0; t < stacks; ++t) {
        if (t == from || x.bay[t][tiers + 1]) continue;
        Node& y = all.emplace_back(x);
        memmove(&y.bay[t][1], &y.bay[t][0], kTiers), y.bay[t][0] = x.bay[from][0], pop(y.bay[from]);
        for (int i = 1; i < stacks; ++i)
          for (int j = i; j > 0 && y.bay[j] < y.bay[j - 1]; --j) std::swap(y.bay[j], y.bay[j - 1]);
        settle(y), keys.push_back({y.score, y.fingerprint, all.size() - 1});
      }
    }
    std::sort(keys.begin(), keys.end(), [&](const Key& a, const Key& b) {
      return a.score != b.score               ? a.score < b.score
             : a.fingerprint != b.fingerprint ? a.fingerprint < b.fingerprint
                                              : all[a.at] < all[b.at];
    });
    const bool is_one_hand = beam.size() == 1;
    beam.clear();
    for (const Key& k : keys)
      if ((is_one_hand || beam.size() < width) && (beam.empty() || beam.back() != all[k.at]))
        beam.push_back(all[k.at]);
  }
  printf("relocations: %ld\nstates kept: %ld\nchecksum of the cut-offs: %ld\n", moves, kept, check);
}
