#include "common.h"
U xorshift(U a) {
  a ^= a << 13;
  a ^= a >> 7;
  return a ^ a << 17;
}
U stream(I seed) {
  U r = U(2 * seed + 1) * 0x9E3779B97F4A7C15;
  for (int i = 0; i < 8; ++i) r = xorshift(r);
  return r;
}
int main(int, char** v) {
  const I side = atol(v[1]), sweeps = atol(v[2]), samples = atol(v[3]), n = side * side * side;
  I sum = 0, low = INT64_MAX, high = INT64_MIN, hits = 0;
  for (I k = 1; k <= samples; ++k) {
    std::vector<I> forward(3 * n), near, bonds, spins(n), energies;
    U r = stream(16 * k);
    for (I& f : forward) f = r >> 40 & 1 ? 1 : -1, r = xorshift(r);
    for (I i = 0; i < n; ++i)
      for (I axis = 0, stride = 1; axis < 3; ++axis, stride *= side)
        for (I d : {1, -1}) {
          const I x = i / stride % side, j = i + ((x + d + side) % side - x) * stride;
          near.push_back(j), bonds.push_back(forward[3 * (d == 1 ? i : j) + axis]);
        }
    auto field = [&](I i) {
      I t = 0;
      for (I j = 6 * i; j < 6 * i + 6; ++j) t += spins[near[j]] * bonds[j];
      return t;
    };
    for (I seed = 16 * k + 1; seed <= 16 * k + 8; ++seed) {
      r = stream(seed);
      for (I& s : spins) s = r >> 40 & 1 ? 1 : -1, r = xorshift(r);
      I doubled = 0, best = INT64_MAX;
      for (I i = 0; i < n; ++i) doubled += spins[i] * field(i);
      I energy = -doubled >> 1;
      for (I t = 0; t < sweeps; ++t) {
        const double beta = 0.4 + 2.1 * t / sweeps;
        U thresholds[7];
        for (int d = 1; d <= 6; ++d) thresholds[d] = std::floor(4294967296 * std::exp(-2 * beta * d));
        for (I i = 0; i < n; ++i, r = xorshift(r)) {
          const I sh = spins[i] * field(i);
          if (sh <= 0 || r >> 32 < thresholds[sh]) spins[i] = -spins[i], energy += 2 * sh;
        }
        best = std::min(best, energy);
      }
      energies.push_back(best);
    }
    const I best = *std::min_element(energies.begin(), energies.end());
    sum += best, low = std::min(low, best), high = std::max(high, best),
                 hits += std::count(energies.begin(), energies.end(), best);
  }
  printf(
      "energy per spin: %.6f\nlowest %ld, highest %ld\nruns that reached their sample's best: %ld of %ld\n",
      double(sum) / (samples * n), low, high, hits, 8 * samples);
}
