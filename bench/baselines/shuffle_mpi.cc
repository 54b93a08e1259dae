// The rate of a bare all-to-all exchange, which bounds that of any shuffle.
// Arguments: PIECES WORDS. The ranks make and exchange PIECES * PIECES * WORDS words in all.
#include "exchange.h"

int main(int argc, char** argv) {
  Exchange world(argc, argv);
  const auto a = numbers(argc, argv, 2, "PIECES WORDS");
  const i64 words = a[0] * a[0] * a[1] / world.ranks / world.ranks;
  require(words * world.ranks <= INT32_MAX, "too many words for one exchange");
  std::vector<u64> out(words * world.ranks), in(out.size());
  for (size_t i = 0; i < out.size(); i++) out[i] = mix(i + world.rank);
  MPI_Barrier(MPI_COMM_WORLD);
  const double began = MPI_Wtime();
  MPI_Alltoall(out.data(), words, MPI_UINT64_T, in.data(), words, MPI_UINT64_T, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  const double seconds = MPI_Wtime() - began, crossed = 8e-6 * words * world.ranks * (world.ranks - 1);
  if (world.rank == 0) std::printf("%.3f s, %.0f MB/s between ranks\n", seconds, crossed / seconds);
}
