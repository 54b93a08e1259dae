#include "common.h"
I chain[64], target;
int found;
bool extend(int left, int n) {
  if (left == 0) return found = n, chain[n - 1] == target;
  int i = n - 1;
  while (i >= 0 && chain[i] + chain[n - 1] > target) --i;
  for (; i >= 0; --i) {
    const I next = chain[i] + chain[n - 1];
    if (next << (left - 1) < target) break;
    chain[n] = next;
    if (extend(left - 1, n + 1)) return true;
  }
  return false;
}
void show(const char* name, std::map<I, I>& m) {
  printf("%s [", name);
  bool first = true;
  for (auto [k, n] : m) printf("%s(%ld,%ld)", first ? "" : ",", k, n), first = false;
  puts("]");
}
int main(int, char** v) {
  std::map<I, I> lengths, savings;
  std::vector<I> best;
  I most = -99;
  for (target = atol(v[1]); target <= atol(v[2]); ++target) {
    const int log = std::bit_width(U(target)) - 1;
    chain[0] = 1;
    for (int steps = log; !extend(steps, 1);) ++steps;
    const I saving = log + std::popcount(U(target)) - found;
    ++lengths[found - 1], ++savings[saving];
    if (saving >= most) most = saving, best.assign(chain, chain + found);
  }
  show("lengths", lengths), show("savings", savings);
  printf("best [");
  for (size_t i = 0; i < best.size(); ++i) printf("%s%ld", i ? "," : "", best[i]);
  puts("]");
}
