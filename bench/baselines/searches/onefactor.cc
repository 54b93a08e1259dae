#include "common.h"
std::vector<I> item, L, R, Up, Down, Size;
I items, covers, nodes, subproblems, depth;
I next(I x) { return (x - items) % 3 == 0 ? x - 2 : x + 1; }
void cover(I i) {
  R[L[i]] = R[i], L[R[i]] = L[i];
  auto hide = [](I y) {
    const I u = Up[y], d = Down[y];
    Down[u] = d, Up[d] = u, --Size[item[y]];
  };
  for (I x = Down[i]; x != i; x = Down[x]) {
    const I y = next(x);
    hide(y), hide(next(y));
  }
}
void uncover(I i) {
  auto unhide = [](I y) { Down[Up[y]] = y, Up[Down[y]] = y, ++Size[item[y]]; };
  for (I x = Up[i]; x != i; x = Up[x]) {
    const I y = next(x);
    unhide(next(y)), unhide(y);
  }
  R[L[i]] = i, L[R[i]] = i;
}
void go(I d, bool counts) {
  I best = 0;
  for (I least = INT64_MAX, i = R[0]; i != 0 && least > 1; i = R[i])
    if (Size[i] < least) least = Size[i], best = i;
  if (!counts && (best == 0 || d == depth)) counts = true, ++subproblems;
  nodes += counts;
  if (best == 0) {
    ++covers;
    return;
  }
  cover(best);
  for (I x = Down[best]; x != best; x = Down[x]) {
    const I j = item[next(x)], k = item[next(next(x))];
    cover(j), cover(k), go(d + 1, counts), uncover(k), uncover(j);
  }
  uncover(best);
}
int main(int c, char** v) {
  depth = atol(v[1]);
  const I n = atol(v[2]);
  std::vector<std::pair<I, I>> edges;
  std::vector<I> spokes;
  for (I u = 0; u < n; ++u)
    for (int a = 3; a < c; ++a) {
      const I w = (u + atol(v[a])) % n;
      const std::pair<I, I> e{std::min(u, w), std::max(u, w)};
      if (std::find(edges.begin(), edges.end(), e) == edges.end()) edges.push_back(e);
    }
  for (auto [a, b] : edges)
    if (a == 0) spokes.push_back(b);
  const I degree = spokes.size(), m = edges.size();
  items = m + n * degree;
  for (I i = 0; i <= items; ++i)
    item.push_back(i), Up.push_back(i), Down.push_back(i), Size.push_back(0), L.push_back(i ? i - 1 : items),
        R.push_back(i < items ? i + 1 : 0);
  for (I e = 0; e < m; ++e)
    for (I k = 0; k < degree; ++k)
      if (auto [a, b] = edges[e]; a != 0 || spokes[k] == b)
        for (I i : {e + 1, m + a * degree + k + 1, m + b * degree + k + 1}) {
          const I x = item.size();
          item.push_back(i), Up.push_back(Up[i]), Down.push_back(i), Down[Up[i]] = x, Up[i] = x, ++Size[i];
        }
  go(0, false);
  printf("subproblems %ld\nfactorisations %ld\nnodes %ld\n", subproblems, covers, nodes);
}
