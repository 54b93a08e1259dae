// Counts the models of a random 3-SAT instance by DPLL, over the same tree as workloads/sat.
// Arguments: VARIABLES CLAUSES SEED DEPTH (ignored). As in the Haskell, each decision scans every clause and
// propagation reads whole occurrence lists. The assignment is an array with a trail, and clauses are flat.
#include <algorithm>
#include <array>

#include "common.h"

class Solver {
 public:
  unsigned __int128 models = 0;
  i64 decisions = 0, conflicts = 0;

  Solver(int n, int m, u64 seed) : n_(n), value_(2 * n + 2), weight_(2 * n + 2), partners_(2 * n + 2) {
    for (int i = 1; i <= m; i++) {
      const u64 r = derive(seed, i);
      std::array<int, 3> c{};
      for (int j = 0, k = 0; k < 3; j++) {
        const int v = 1 + below(n, derive(r, j));
        if (std::any_of(c.begin(), c.begin() + k, [&](int l) { return l / 2 == v; })) continue;
        c[k] = 2 * v + !(r >> k & 1);
        k++;
      }
      clauses_.push_back(c);
      for (int k = 0; k < 3; k++) partners_[c[k]].push_back({c[(k + 1) % 3], c[(k + 2) % 3]});
    }
  }

  void count() {
    const int v = branch_variable();
    if (v == 0) {
      require(n_ - trail_.size() < 100, "too many models");
      models += (unsigned __int128){1} << (n_ - trail_.size());
      return;
    }
    decisions++;
    for (int literal : {2 * v, 2 * v + 1}) {
      const size_t mark = trail_.size();
      if (assume(literal))
        count();
      else
        conflicts++;
      for (; trail_.size() > mark; trail_.pop_back())
        value_[trail_.back()] = value_[trail_.back() ^ 1] = kOpen;
    }
  }

 private:
  // A clause's values add up to its number of false literals, or to kTrue or more if it is satisfied.
  enum : std::uint8_t { kOpen = 0, kFalse = 1, kTrue = 4 };

  // Makes a literal true and propagates unit clauses. False means a conflict.
  bool assume(int literal) {
    value_[literal] = kTrue;
    value_[literal ^ 1] = kFalse;
    trail_.push_back(literal);
    for (auto [a, b] : partners_[literal ^ 1]) {
      const int sum = value_[a] + value_[b];
      if (sum == 2 || (sum == 1 && !assume(value_[a] == kOpen ? a : b))) return false;
    }
    return true;
  }

  // The last variable of the highest score, or 0 if every clause is satisfied.
  int branch_variable() {
    static constexpr int kWeight[3 * kTrue + 1] = {1, 5, 1};
    std::fill(weight_.begin(), weight_.end(), 0);
    int any_open = 0;
    for (auto [a, b, c] : clauses_) {
      const int w = kWeight[value_[a] + value_[b] + value_[c]];
      weight_[a] += w, weight_[b] += w, weight_[c] += w;
      any_open |= w;
    }
    if (!any_open) return 0;
    int best = 0, best_score = 0;
    for (int v = 1; v <= n_; v++) {
      const int score = value_[2 * v] == kOpen ? (weight_[2 * v] + 1) * (weight_[2 * v + 1] + 1) : 1;
      if (score >= best_score) best = v, best_score = score;
    }
    return best;
  }

  int n_;
  std::vector<std::uint8_t> value_;  // By literal: variable v is 2v, and its negation 2v + 1.
  std::vector<int> weight_, trail_;
  std::vector<std::array<int, 3>> clauses_;
  std::vector<std::vector<std::pair<int, int>>> partners_;  // The rest of each clause that holds a literal.
};

int main(int argc, char** argv) {
  const auto a = numbers(argc, argv, 4, "VARIABLES CLAUSES SEED DEPTH");
  Solver solver(a[0], a[1], a[2]);
  solver.count();
  require(solver.models >> 64 == 0, "too many models");
  std::printf("%s\nmodels %lu\ndecisions %ld\nconflicts %ld\n",
              solver.models ? "satisfiable" : "unsatisfiable", u64(solver.models), solver.decisions,
              solver.conflicts);
}
