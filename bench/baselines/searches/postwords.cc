// std::set of std::string, as a C++ programmer would first write it. An overhang starts with 'T' or 'B', or
// is empty.
#include "common.h"
using S = std::string;
using Dominoes = std::vector<std::pair<S, S>>;
I search(size_t budget, const Dominoes& ds) {  // The depth, 0 if impossible, -1 if unknown.
  std::set<S> seen;
  std::vector<S> frontier{""}, next;
  S top, bottom;
  for (I depth = 1;; ++depth) {
    const size_t before = seen.size();
    next.clear();
    for (const S& o : frontier)
      for (auto& [t, b] : ds) {
        top.clear(), bottom.clear();
        if (!o.empty()) (o[0] == 'T' ? top : bottom).append(o, 1);
        top += t, bottom += b;
        const size_t m = std::min(top.size(), bottom.size());
        if (memcmp(top.data(), bottom.data(), m)) continue;
        if (top.size() == bottom.size()) return depth;
        S made(1, top.size() > m ? 'T' : 'B');
        made.append(top.size() > m ? top : bottom, m);
        if (seen.insert(made).second) next.push_back(std::move(made));
      }
    if (next.empty()) return 0;
    if (before > budget || depth > 150) return -1;
    frontier.swap(next);
  }
}
int main(int, char** v) {
  I solved = 0, impossible = 0, open = 0;
  std::pair<I, Dominoes> hardest;
  for (I seed = 1; seed <= atol(v[4]); ++seed) {
    StdGen gen(seed);
    auto word = [&] {
      S w;
      for (I k = gen.range(1, atol(v[2])); k > 0; --k) w += char('0' + (gen.next() >> 31 & 1));
      return w;
    };
    for (int i = 0; i < 200; ++i) {
      Dominoes ds;
      for (int j = 0; j < atoi(v[1]); ++j) {
        S t = word(), b = word();
        ds.emplace_back(t, b);
      }
      bool unbalanced = false;
      for (char c : {'x', '0', '1'}) {
        auto measure = [&](const S& s) {
          return c == 'x' ? I(s.size()) : I(std::count(s.begin(), s.end(), c));
        };
        bool more = true, less = true;
        for (auto& [t, b] : ds) more &= measure(t) > measure(b), less &= measure(t) < measure(b);
        unbalanced |= more || less;
      }
      I verdict = unbalanced ? 0 : search(atol(v[3]), ds);
      if (verdict < 0) {
        Dominoes back = ds;
        for (auto& [t, b] : back) std::reverse(t.begin(), t.end()), std::reverse(b.begin(), b.end());
        verdict = search(atol(v[3]), back);
      }
      if (verdict > 0)
        ++solved, hardest = std::max(hardest, {verdict, ds});
      else
        ++(verdict ? open : impossible);
    }
  }
  printf("%ld solved, %ld impossible, %ld open\nhardest:", solved, impossible, open);
  for (auto& [t, b] : hardest.second) printf(" %s/%s", t.c_str(), b.c_str());
  printf(", with %ld dominoes\n", hardest.first);
}
