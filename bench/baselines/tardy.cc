// Least total weighted tardiness by a dynamic programme over subsets, as workloads/tardy. Arguments: JOBS
// SEED.
#include <algorithm>

#include "common.h"

int main(int argc, char** argv) {
  const auto a = numbers(argc, argv, 2, "JOBS SEED");
  const int n = a[0];
  require(n >= 1 && n <= 31, "JOBS must be from 1 to 31");
  i64 state = a[1];
  auto draw = [&](int k) { return int((state = state * 48271 % 2147483647) % k); };
  int length[32], weight[32], due[32];
  for (int i = 0; i < n; i++) length[i] = draw(100) + 1, weight[i] = draw(10) + 1, due[i] = draw(30 * n);

  std::vector<int> table(size_t{1} << n);
  for (unsigned set = 1; set < table.size(); set++) {
    int time = 0, best = INT32_MAX;
    for (unsigned bits = set; bits; bits &= bits - 1) time += length[__builtin_ctz(bits)];
    for (unsigned bits = set; bits; bits &= bits - 1) {
      const int last = __builtin_ctz(bits);
      best = std::min(best, table[set ^ 1u << last] + weight[last] * std::max(0, time - due[last]));
    }
    table[set] = best;
  }
  std::printf("n=%d seed=%ld tardiness=%d\n", n, a[1], table.back());
}
