// An all-to-all exchange of words, and the figures that the MPI baselines report.
#pragma once

#include <mpi.h>
#include <sys/resource.h>

#include "common.h"

class Exchange {
 public:
  int rank, ranks;

  Exchange(int& argc, char**& argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    outboxes_.resize(ranks);
    MPI_Barrier(MPI_COMM_WORLD);
    idle_bytes_ = peak_bytes();
    start_ = MPI_Wtime();
  }
  ~Exchange() { MPI_Finalize(); }

  // The owner of a key. The hash is independent of FlatSet's.
  int owner(u64 key) const { return (key * 0x1e3779b97f4a7c15 >> 32) * ranks >> 32; }
  void post(u64 key) { post_to(owner(key), key); }
  void post_to(int to, u64 word) { outboxes_[to].push_back(word); }

  // Collective. Delivers all that was posted, and returns what this rank received.
  const std::vector<u64>& deliver() {
    const double began = MPI_Wtime();
    std::vector<int> out(ranks), in(ranks);
    for (int r = 0; r < ranks; r++) out[r] = outboxes_[r].size();
    MPI_Alltoall(out.data(), 1, MPI_INT, in.data(), 1, MPI_INT, MPI_COMM_WORLD);
    size_t total = 0;
    for (int count : in) total += count;
    inbox_.resize(total);
    std::vector<MPI_Request> requests(2 * ranks);
    for (int r = 0, at = 0; r < ranks; at += in[r++])
      MPI_Irecv(inbox_.data() + at, in[r], MPI_UINT64_T, r, 0, MPI_COMM_WORLD, &requests[r]);
    for (int r = 0; r < ranks; r++) {
      MPI_Isend(outboxes_[r].data(), out[r], MPI_UINT64_T, r, 0, MPI_COMM_WORLD, &requests[ranks + r]);
      if (r != rank) sent_bytes_ += out[r] * sizeof(u64);
    }
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
    for (auto& box : outboxes_) box.clear();
    exchanging_ += MPI_Wtime() - began;
    return inbox_;
  }

  // Collective.
  static i64 reduce(i64 value, MPI_Op op = MPI_SUM) {
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT64_T, op, MPI_COMM_WORLD);
    return value;
  }

  // Collective. Prints the rate and the bytes a state to standard error. MPI's own start is left out of both.
  void report(i64 states, i64 table_bytes) const {
    const double seconds = MPI_Wtime() - start_, n = states;
    const i64 tables = reduce(table_bytes), peak = reduce(peak_bytes() - idle_bytes_),
              sent = reduce(sent_bytes_);
    if (rank != 0) return;
    std::fprintf(stderr,
                 "seconds %.4f exchanging %.4f Mstates/s %.1f bytes/state: table %.1f peak %.1f sent %.1f\n",
                 seconds, exchanging_, n / seconds / 1e6, tables / n, peak / n, sent / n);
  }

 private:
  static i64 peak_bytes() {
    rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss * 1024;
  }

  std::vector<std::vector<u64>> outboxes_;
  std::vector<u64> inbox_;
  i64 idle_bytes_, sent_bytes_ = 0;
  double start_, exchanging_ = 0;
};
