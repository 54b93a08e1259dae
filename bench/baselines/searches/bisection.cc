// Plain depth-first branch and bound, so it visits about the tree of minimise's deep search.
#include "common.h"
int n, half;
U g[64];
int best;
struct Node {
  U l, r;
  int cut, bound;
};
int to(U set, int v) { return std::popcount(g[v] & set); }
Node node(U l, U r, int c, const int* vs, int m) {
  int changes[64], all = 0;
  for (int i = 0; i < m; ++i) all += to(l, vs[i]), changes[i] = to(r, vs[i]) - to(l, vs[i]);
  std::sort(changes, changes + m);
  for (int i = 0; i < std::min(m, half - std::popcount(l)); ++i) all += changes[i];
  return {l, r, c, c + all};
}
void go(Node x, int parent, const int* vs, int m) {
  const int cost = std::max(parent, x.bound);
  if (cost >= best) return;
  if (m == 0) {
    best = cost;
    return;
  }
  int at = 0, most = -1, rest[64];
  for (int i = 0; i < m; ++i)
    if (int u = std::abs(to(x.l, vs[i]) - to(x.r, vs[i])) + to(~(x.l | x.r), vs[i]); u >= most)
      most = u, at = i;
  const int v = vs[at];
  std::copy(vs + at + 1, vs + m, std::copy(vs, vs + at, rest));
  Node kids[2];
  int k = 0;
  if (std::popcount(x.l) < half) kids[k++] = node(x.l | U{1} << v, x.r, x.cut + to(x.r, v), rest, m - 1);
  if (std::popcount(x.r) < half && x.l)
    kids[k++] = node(x.l, x.r | U{1} << v, x.cut + to(x.l, v), rest, m - 1);
  if (k == 2 && kids[1].bound < kids[0].bound) std::swap(kids[0], kids[1]);
  for (int i = 0; i < k; ++i) go(kids[i], cost, rest, m - 1);
}
int main(int, char** v) {
  n = atoi(v[1]), half = n / 2;
  for (int seed = atoi(v[3]); seed < atoi(v[3]) + atoi(v[4]); ++seed) {
    StdGen gen(seed);
    int edges = 0, vs[64];
    std::fill_n(g, 64, 0);
    for (int a = 0; a < n; ++a)
      for (int b = a + 1; b < n; ++b)
        if (gen.range(0, 99) < atoi(v[2])) g[a] |= U{1} << b, g[b] |= U{1} << a, ++edges;
    for (int i = 0; i < n; ++i) vs[i] = i;
    best = 1 << 30;
    go(node(0, 0, 0, vs, n), -(1 << 30), vs, n);
    printf("graph %d: %d of %d edges cut\n", seed, best, edges);
  }
}
