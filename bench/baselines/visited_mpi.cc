// workloads/visited as a hash-partitioned breadth-first search under MPI. Arguments: PROCESSES SHARDS
// (ignored). Each rank owns the states that hash to it. A level is: expand, send each successor to its owner,
// insert. There is no fault tolerance, no compression, and no overlap of sending with computing.
#include "exchange.h"
#include "lock.h"

int main(int argc, char** argv) {
  Exchange world(argc, argv);
  const int n = numbers(argc, argv, 2, "PROCESSES SHARDS")[0];
  require(n >= 2 && n <= 5, "a state has room for 2 to 5 processes");
  FlatSet seen;
  std::vector<u64> frontier;
  if (world.rank == 0) world.post(0);
  i64 states = 0, depth = 0;
  for (;; depth++) {
    const auto& inbox = world.deliver();
    frontier.clear();
    seen.insert_all(inbox.data(), inbox.size(), frontier);
    const i64 found = world.reduce(frontier.size());
    if (found == 0) break;
    states += found;
    for (u64 state : frontier)
      for (int i = 0; i < n; i++) world.post(step(n, state, i));
  }
  world.report(states, seen.bytes());
  if (world.rank == 0) std::printf("(%ld,%ld)\n", states, depth);
}
