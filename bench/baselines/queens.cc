// Counts N queens, over the same tree as workloads/queens. Arguments: N DEPTH (DEPTH is ignored).
// By default attacks are bit masks. With -DLITERAL each column is tested against each earlier queen, as in
// the Haskell.
#include "common.h"

static int n;

#ifdef LITERAL
static int board[32];

static bool safe(int column, int row) {
  for (int distance = 1; distance <= row; distance++) {
    const int q = board[row - distance];
    if (q == column || std::abs(q - column) == distance) return false;
  }
  return true;
}

static i64 solutions(int row = 0) {
  if (row == n) return 1;
  i64 total = 0;
  for (int column = 1; column <= n; column++) {
    if (!safe(column, row)) continue;
    board[row] = column;
    total += solutions(row + 1);
  }
  return total;
}
#else
static i64 solutions(unsigned columns = 0, unsigned left = 0, unsigned right = 0) {
  const unsigned all = (1u << n) - 1;
  if (columns == all) return 1;
  i64 total = 0;
  for (unsigned open = all & ~(columns | left | right); open; open &= open - 1) {
    const unsigned queen = open & -open;
    total += solutions(columns | queen, (left | queen) << 1, (right | queen) >> 1);
  }
  return total;
}
#endif

int main(int argc, char** argv) {
  n = numbers(argc, argv, 2, "N DEPTH")[0];
  require(n >= 0 && n < 32, "N must be under 32");
  std::printf("%ld\n", solutions());
}
