// The equations of type families, and reduction by them. Not thread-safe.
//
// Note [Families]
// Two types are equal if they reduce to the same. That is sound if no type reduces to two that differ:
//  - The equations of an open family are those of the whole program, whichever module or package has them.
//    Any two agree wherever both apply.
//  - An equation of a closed family is used only if each earlier one agrees with it, or can never apply,
//    whatever the variables and the other families in the arguments turn out to be.
//  - Both tests allow for infinite types, which a family can make.
//  - A pattern has no family in it, and has each variable of its result.
//  - Nothing is learnt of a family's arguments from its result, and `coerce` cannot change them.
//  - Nor is one used where GHC could pass over it, for a later one: see Note [Kinds in patterns].
// Under a context or a match that says what a family gives, that counts as one more equation. Later
// equalities may change its arguments, and what follows from that is assumed too. That finds less than GHC
// does, so no choice of an instance may rest on two types being different there.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <utility>
#include <vector>

#include "syntax/entity.h"
#include "types/kind_guard.h"

namespace lazuli::types {

struct Type;
class TypeStore;

class Families {
 public:
  struct Equation {
    syntax::Position position;
    size_t variables = 0;  // Its Bound ones.
    Type* left = nullptr;  // The family's constructor, applied to the patterns.
    Type* right = nullptr;
    KindGuard kinds;
  };

  explicit Families(TypeStore& store) : store_(store) {}

  // Those of a closed family come in order. Refuses one that would break a rule above.
  void add(const Equation& equation);
  void note_use() { is_used_ = true; }

  // Reduces every family in the type as far as it goes, and refuses a reduction that is too long.
  Type* reduce(Type* type, syntax::Position position);

  // Both are reduced, and have a family in them. One that is not a family's result, or that would make a
  // loop, is only counted.
  void assume(Type* left, Type* right, syntax::Position position);
  // The two sides of that assumption, as the others and the equations reduce them. Nothing if it says no more
  // than it did.
  std::optional<std::pair<Type*, Type*>> consequence(size_t assumption, syntax::Position position);
  // Whether more could be true of the type than is found here.
  [[nodiscard]] bool may_know_less(Type* type, syntax::Position position) const;
  // Whether some types for the variables and the families could make the two equal.
  [[nodiscard]] static bool may_meet(Type* left, Type* right, syntax::Position position);
  [[nodiscard]] size_t assumptions() const { return assumed_.size(); }
  void retract(size_t kept) { assumed_.resize(kept); }

 private:
  class Reduction;

  struct Rule {
    Equation equation;
    // The same with Rigids of its own, which tell its variables from any other's.
    Type* own_left = nullptr;
    Type* own_right = nullptr;
    std::vector<Type*> rivals;  // The `own_left` of each earlier rule that disagrees with it.
    std::vector<Type*> heirs;   // Likewise of each later one.
  };
  struct Assumed {
    Type* family = nullptr;  // Null if it is only counted.
    Type* result = nullptr;
  };

  TypeStore& store_;
  absl::flat_hash_map<const syntax::Entity*, std::vector<Rule>> rules_;
  std::vector<Assumed> assumed_;
  bool is_used_ = false;
};

}  // namespace lazuli::types
