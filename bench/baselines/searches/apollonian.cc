#include "common.h"
I limit, circles, primes, kissing, deepest;
struct Circle {
  I k;
  bool prime;
};
I power_mod(I m, I b, I e) {
  I acc = 1;
  for (; e; e >>= 1) {
    if (e & 1) acc = acc * b % m;
    b = b * b % m;
  }
  return acc;
}
bool is_prime(I n) {
  if (n < 62) {
    if (n <= 1) return false;
    for (I d = 2; d < n; ++d)
      if (n % d == 0) return false;
    return true;
  }
  if (n % 2 == 0 || n % 3 == 0 || n % 5 == 0 || n % 7 == 0 || n % 11 == 0 || n % 13 == 0) return false;
  const int twos = std::countr_zero(U(n - 1));
  for (I a : {2, 7, 61}) {
    I x = power_mod(n, a, (n - 1) >> twos);
    bool ok = x == 1;
    for (int i = 0; !ok && i < twos; ++i, x = x * x % n)
      if (x == n - 1) {
        ok = true;
        break;
      }
    if (!ok) return false;
  }
  return true;
}
void gap(I g, Circle a, Circle b, Circle c, I away) {
  const I k = 2 * (a.k + b.k + c.k) - away;
  if (k > limit) return;
  const Circle n{k, is_prime(k)};
  ++circles;
  deepest = std::max(deepest, g);
  if (n.prime) ++primes, kissing += a.prime + b.prime + c.prime;
  gap(g + 1, b, c, n, a.k);
  gap(g + 1, a, c, n, b.k);
  gap(g + 1, a, b, n, c.k);
}
int main(int, char** v) {
  limit = atol(v[1]);
  auto start = [](I a, I b, I c, I d) { gap(1, {a, is_prime(a)}, {b, is_prime(b)}, {c, is_prime(c)}, d); };
  start(-1, 2, 3, 2);
  circles *= 2, primes *= 2, kissing *= 2;
  start(-1, 2, 2, 3);
  start(2, 2, 3, -1);
  printf("circles: %ld\nprime curvatures: %ld\nkissing primes: %ld\ngenerations: %ld\n", circles + 4,
         primes + 3, kissing + 3, deepest);
}
