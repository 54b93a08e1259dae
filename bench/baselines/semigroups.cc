// Counts numerical semigroups by genus, over the same tree as workloads/semigroups. Arguments: GENUS GRAIN
// (ignored). By default a child's new generator is tested with one AND of the elements and their mirror
// image. With -DLITERAL it is tested a pair at a time, as in the Haskell.
#include "common.h"

using Bits = unsigned __int128;

struct Semigroup {
  int multiplicity;
  Bits elements;   // Bit a: a is an element.
  Bits mirrored;   // Bit 127 - a: a is an element.
  Bits effective;  // Bit i: multiplicity + i is a minimal generator above every gap.
};

static std::vector<i64> counts;

static int lowest(Bits b) { return u64(b) ? __builtin_ctzll(b) : 64 + __builtin_ctzll(b >> 64); }
static int size(Bits b) { return __builtin_popcountll(b) + __builtin_popcountll(b >> 64); }

// Whether x + m is a sum of two elements above m. Both are then under x.
static bool decomposable(const Semigroup& s, int x) {
  const int m = s.multiplicity, y = x + m;
#ifdef LITERAL
  for (int a = m + 1; a <= y / 2; a++)
    if ((s.elements >> a & 1) && (s.elements >> (y - a) & 1)) return true;
  return false;
#else
  const Bits partners = y <= 127 ? s.mirrored >> (127 - y) : s.mirrored << (y - 127);
  return s.elements & partners & ((Bits{1} << x) - (Bits{2} << m));
#endif
}

static void census(const Semigroup& s, size_t genus) {
  counts[genus + 1] += size(s.effective);
  if (genus + 2 == counts.size()) return;
  const int m = s.multiplicity;
  for (Bits later = s.effective; later;) {
    const int x = m + lowest(later);
    later &= later - 1;
    Semigroup child{m, s.elements & ~(Bits{1} << x), s.mirrored & ~(Bits{1} << (127 - x)), later};
    if (x == m) {
      child.multiplicity = m + 1;
      child.effective = (Bits{1} << (m + 1)) - 1;
    } else if (!decomposable(child, x)) {
      child.effective |= Bits{1} << x;
    }
    census(child, genus + 1);
  }
}

int main(int argc, char** argv) {
  const int genus = numbers(argc, argv, 2, "GENUS GRAIN")[0];
  require(genus >= 1 && genus <= 63, "GENUS must be from 1 to 63");
  counts.resize(genus + 1);
  counts[0] = 1;
  census({1, ~Bits{0}, ~Bits{0}, 1}, 0);
  print_list(counts);
}
