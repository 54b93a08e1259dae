#include "common.h"
int dim, target;
I full, spanning, stuck, nodes;
struct Set {
  U w[4];
  bool has(int i) const { return w[i >> 6] >> (i & 63) & 1; }
  void add(int i) { w[i >> 6] |= U{1} << (i & 63); }
};
void go(int v, int n, int k, const Set& closed) {
  ++nodes;
  if (n == target) {
    ++full;
    spanning += k == dim;
    return;
  }
  Set next = closed;
  bool any = false;
  for (int d = 0; d <= std::min(k, dim - 1); ++d) {
    const int w = v ^ 1 << d;
    if (closed.has(w)) continue;
    if (!any)
      for (int e = 0; e < dim; ++e) next.add(v ^ 1 << e);
    any = true;
    go(w, n + 1, std::max(k, d + 1), next);
  }
  stuck += !any;
}
int main(int, char** v) {
  dim = atoi(v[1]), target = atoi(v[2]);
  go(0, 0, 0, Set{{1}});
  printf("snakes %ld\nspanning %ld\nstuck %ld\nnodes %ld\n", full, spanning, stuck, nodes);
}
