// Breadth-first search of a lock protocol, as workloads/visited, on one core. Arguments: PROCESSES SHARDS
// (ignored).
#include "lock.h"

int main(int argc, char** argv) {
  const int n = numbers(argc, argv, 2, "PROCESSES SHARDS")[0];
  require(n >= 2 && n <= 5, "a state has room for 2 to 5 processes");
  FlatSet seen;
  seen.insert(0);
  std::vector<u64> frontier{0}, next, batch;
  int depth = 0;
  for (; !frontier.empty(); depth++, frontier.swap(next)) {
    next.clear();
    for (size_t at = 0; at < frontier.size(); at++) {
      for (int i = 0; i < n; i++) batch.push_back(step(n, frontier[at], i));
      if (batch.size() < 4096 && at + 1 < frontier.size()) continue;
      seen.insert_all(batch.data(), batch.size(), next);
      batch.clear();
    }
  }
  std::printf("(%zu,%d)\n", seen.size(), depth);
}
