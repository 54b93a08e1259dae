#include "common.h"
int n, parents[64], labels[64];
I go(int i, U used, U gaps) {
  if (i == n) return 1;
  const int above = labels[i - 1 - parents[i - 1]];
  I sum = 0;
  for (int l = 0; l < n; ++l) {
    const int d = std::abs(l - above);
    if (used >> l & 1 || gaps >> d & 1) continue;
    labels[i] = l;
    sum += go(i + 1, used | U{1} << l, gaps | U{1} << d);
  }
  return sum;
}
int main(int, char** v) {
  n = atoi(v[1]);
  I total = 0;
  std::pair<I, I> fewest{INT64_MAX, 0};
  for (I t = 1; t <= atol(v[2]); ++t) {
    U x = t;
    auto next = [&] { x = x * 6364136223846793005 + 1442695040888963407; };
    next(), next(), next();
    for (int i = 1; i < n; ++i, next()) parents[i - 1] = (I(x) >> 33 & 0x3fffffff) % i;
    I count = 0;
    for (int l = 0; l < n; ++l) labels[0] = l, count += go(1, U{1} << l, 0);
    total += count, fewest = std::min(fewest, {count, t});
  }
  printf("total %ld\nfewest (count, tree) (%ld,%ld)\n", total, fewest.first, fewest.second);
}
