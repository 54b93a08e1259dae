// Breadth-first search of a ring of processes up to rotation, as workloads/protocol.
// Arguments: PROCESSES PHASES CHUNK (ignored). A state is packed four bits to a process, the first one
// highest.
#include <algorithm>

#include "common.h"

int main(int argc, char** argv) {
  const auto a = numbers(argc, argv, 3, "PROCESSES PHASES CHUNK");
  const int n = a[0], phases = a[1];
  require(n >= 2 && n <= 15 && phases >= 1 && phases <= 16, "2 to 15 processes, and up to 16 phases");
  auto shift = [&](int i) { return 4 * (n - 1 - i); };
  auto least_rotation = [&](u64 s) {
    u64 least = s;
    for (int i = 1; i < n; i++) least = std::min(least, s = s >> 4 | (s & 15) << shift(0));
    return least;
  };

  FlatSet seen;
  seen.insert(0);
  std::vector<u64> frontier{0}, successors;
  int depth = 0;
  for (; !frontier.empty(); depth++) {
    successors.clear();
    for (u64 s : frontier) {
      for (int i = 0; i < n; i++) {
        const int x = s >> shift(i) & 15, neighbour = s >> shift(i + 1 == n ? 0 : i + 1) & 15;
        const int next = x + 1 == phases ? 0 : x + 1;
        const u64 others = s & ~(u64{15} << shift(i));
        if (neighbour != next) successors.push_back(least_rotation(others | u64(next) << shift(i)));
        if (neighbour == x) successors.push_back(least_rotation(others));
      }
    }
    frontier.clear();
    seen.insert_all(successors.data(), successors.size(), frontier);
  }
  std::printf("(%d,%zu)\n", depth, seen.size());
}
