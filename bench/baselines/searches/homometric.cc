// Buckets are vectors, and each is sorted to find its families.
#include "common.h"
int n, k, gaps[16];
struct Chord {
  U a, b, set;
  auto operator<=>(const Chord&) const = default;
};
std::vector<Chord> buckets[256];
void visit() {
  int twice[32], points[16];
  for (int back = 0; back < 2; ++back) {
    for (int i = 0; i < k; ++i) twice[i] = twice[i + k] = gaps[back ? k - 1 - i : i];
    for (int i = 0; i < k; ++i)
      if (std::lexicographical_compare(twice + i, twice + i + k, gaps, gaps + k)) return;
  }
  Chord c{};
  for (int i = 0, p = 0; i < k; p += gaps[i++]) points[i] = p, c.set |= U{1} << p;
  for (int i = 0; i < k; ++i)
    for (int j = i + 1; j < k; ++j) {
      const int d = std::min(points[j] - points[i], n - points[j] + points[i]) - 1;
      d < 15 ? c.a += U{1} << 4 * d : c.b += U{1} << 4 * (d - 15);
    }
  buckets[(c.a + 31 * c.b) * 0x2545F4914F6CDD1D >> 56].push_back(c);
}
void compose(int i, int total) {
  if (i == k - 1) {
    if (total >= gaps[0]) gaps[i] = total, visit();
    return;
  }
  for (gaps[i] = gaps[0]; gaps[i] <= total - gaps[0] * (k - i - 1); ++gaps[i])
    compose(i + 1, total - gaps[i]);
}
int main(int, char** v) {
  n = atoi(v[1]), k = atoi(v[2]);
  for (gaps[0] = 1; gaps[0] <= n / k; ++gaps[0]) compose(1, n - gaps[0]);
  std::map<I, std::pair<I, U>> tallies;
  for (auto& b : buckets) {
    std::sort(b.begin(), b.end());
    for (size_t i = 0, j; i < b.size(); i = j) {
      for (j = i; j < b.size() && b[j].a == b[i].a && b[j].b == b[i].b;) ++j;
      auto& t = tallies.try_emplace(j - i, 0, ~U{0}).first->second;
      ++t.first, t.second = std::min(t.second, b[i].set);
    }
  }
  for (auto [size, t] : tallies) {
    printf("%ld families of %ld, such as that of [", t.first, size);
    for (int i = 0; i < n; ++i)
      if (t.second >> i & 1) printf(i ? ",%d" : "%d", i);
    puts("]");
  }
}
