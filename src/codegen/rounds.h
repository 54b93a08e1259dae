// What eight rounds of a loop compute, side by side: see Note [Vector loops] in vector_loops.cc.
//
// It walks the loop's nodes once, and follows both ways of each branch. A mask says which rounds go each way.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "codegen/guards.h"
#include "codegen/loops.h"

namespace lazuli::codegen {

// A value in each round.
struct Term {
  Atom atom;  // A local of Rep::Lanes. Or else the first round's value is this, in the guards, plus `offset`.
  uint64_t offset = 0;
  int64_t step = 0;  // What each round adds to that.
  bool has_lanes = false;
  std::optional<Local> total;  // The total that this is a part of.

  [[nodiscard]] bool is_constant() const { return !has_lanes && step == 0; }
  bool operator==(const Term&) const = default;
};

using Terms = absl::btree_map<Local, Term>;

// What must hold in every round. At least one side is constant.
struct Limit {
  Primitive relation{};
  Term left;
  Term right;
  bool is_check = false;
};

struct Access {
  Atom store;
  Term index;
  unsigned bytes = 0;
  bool writes = false;
};

class Rounds {
 public:
  // `start` has the locals that the loop carries. `done` counts the rounds that came before these.
  Rounds(Builder& out, Guards& guards, const Flow& flow, const Loop& loop, Terms start, Local done);

  // The first round's value, in the guards.
  Atom first(const Term& term);

  bool is_possible = true;
  Terms end;  // For the next round.
  std::vector<Limit> limits;
  std::vector<Access> accesses;
  absl::btree_map<Local, Primitive> totals;  // What each is combined by.
  std::vector<Instruction> setup;            // Before the first rounds.
  std::vector<Instruction> reading;          // It has no effect.
  std::optional<Atom> leaving;               // Not 0 in the lanes of the rounds that would leave the loop.
  std::vector<Instruction> writing;          // For when none would.
  std::vector<Instruction> stepping;         // Before the next rounds.

 private:
  // Some rounds, and their values. Without a mask, all of them.
  struct Path {
    std::optional<Atom> mask;
    Terms terms;
  };

  void walk(Label label, Path path);
  void branch(const Instruction& test, const Path& path);
  [[nodiscard]] std::optional<Limit> as_limit(const Term& subject, uint64_t number, bool is_equal) const;
  void go(Label target, const Path& path);
  Term primitive(const Instruction& step, const Path& path);
  Term access(const Instruction& step, const Path& path);
  Term add_to_total(Primitive primitive, const Term& left, const Term& right);
  Term choose(const Atom& mask, const Term& inside, const Term& outside);
  Atom lanes(const Term& term);
  Atom lanewise(Primitive primitive, Atoms args, int64_t step = 0);
  Term refuse();

  Builder& out_;
  Guards& guards_;
  const Flow& flow_;
  const Loop& loop_;
  Local done_;
  absl::btree_map<Label, Path> paths_;  // To the nodes that are still to be walked, and back to the first.
  absl::btree_map<Local, Limit> comparisons_;  // By the lanes of their results.
  std::vector<std::pair<Term, Atom>> spread_;
};

}  // namespace lazuli::codegen
