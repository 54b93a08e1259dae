// Types, and unification by union-find. Kinds are types too. Not thread-safe.
//
// Synonyms are expanded before a Type is made. Each variable has a level, which is the depth of the binding
// that may generalise it. Unification keeps these invariants:
//  - an Unknown is never linked to a type that contains it;
//  - nor to one with a variable of a deeper level. A deeper Unknown is lifted; a deeper Rigid would escape;
//  - nor to one of another kind, where both kinds are known. A variable learns its kind from where it is
//  used;
//  - nor to one with a `forall` or a context in it. So no variable stands for a polymorphic type, and what
//    takes dictionaries at run time shows in a type as it is written. A hole is an Unknown that only waits
//    for the type of one term. That may be a function of polymorphic arguments.
//
// Equalities can be assumed for a while: see infer_equalities.cc. The links that they make, from Rigids too,
// are temporary. So is that of any Unknown from outside their level, and nothing escapes by such a link.
//
// A type family with its arguments is a node of its own, so that nothing takes it apart as an application:
// see Note [Families]. Whatever compares types reduces it first.
//
// A polymorphic type inside another is an application too, so that most walks need not know of it:
// `Forall variables context type`, where the first two are applications of Forall to their items. Each of its
// variables is a Quantified, which is known by its address.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "syntax/entity.h"
#include "types/families.h"

namespace lazuli::types {

using syntax::Entity;
using syntax::Name;
using syntax::Position;

inline constexpr size_t kMaxTypeNodes = 200000;

struct Type {
  enum class Kind : uint8_t {
    Unknown,  // To be found by unification. It stands for `link` once that is set.
    Rigid,    // A variable of the signature that is being checked.
    Bound,    // Variable `index` of the Scheme that this is part of.
    Quantified,
    Forall,
    Con,
    App,
    Family,  // `argument` is the family, applied to as many arguments as it has parameters.
  };
  Kind kind = Kind::Unknown;
  bool has_bound = false;
  bool has_forall = false;  // Not counting what is behind a hole's link.
  bool is_hole = false;
  bool is_plain = false;  // It has only constructors in it, and no link.
  uint32_t level = 0;
  uint32_t index = 0;
  uint32_t reach = 0;  // If only temporary links have lifted it: how deep a Rigid it may still stand for.
  uint32_t temporary_at = 0;  // The level of the assumptions that `link` goes with, or 0 if it stays.
  Name name;                  // Rigid, Bound, Quantified
  const Entity* constructor = nullptr;
  Type* sort = nullptr;  // Its kind, if that is known. An Unknown in it stands for any.
  Type* link = nullptr;
  Type* function = nullptr;
  Type* argument = nullptr;
};

struct Predicate {
  const Entity* type_class = nullptr;
  Type* type = nullptr;  // The class, applied to its arguments.
};

// forall variables. context => type
struct Scheme {
  std::vector<Name> variables;
  size_t scoped = 0;  // How many of the first variables can be named inside the definition.
  std::vector<Predicate> context;
  Type* type = nullptr;
};

// A type as its head and the arguments of that.
struct Spine {
  Type* head = nullptr;
  std::vector<Type*> arguments;
};

Type* follow(Type* type);  // Through links.
Spine spine_of(Type* type);
Predicate as_predicate(Type* applied_class);

// forall variables. context => type, as a part of another type.
struct Polytype {
  std::vector<Type*> variables;
  std::vector<Predicate> context;
  Type* type = nullptr;
};

bool is_polytype(Type* type);

class TypeStore {
 public:
  enum class Outcome : uint8_t { Unified, Different, Infinite, Escapes, OtherKind, Polymorphic };
  enum class Match : uint8_t { No, Perhaps, Yes };

  using Needs = std::vector<std::pair<Type*, Type*>>;  // Types that must be equal.

  explicit TypeStore(const Entity* arrow) : arrow_(constructor(arrow)) {}

  Families& families() { return families_; }

  Type* unknown(uint32_t level) { return add({.kind = Type::Kind::Unknown, .level = level}); }
  Type* hole(uint32_t level) { return add({.kind = Type::Kind::Unknown, .is_hole = true, .level = level}); }
  Type* rigid(Name name, uint32_t level) {
    return add({.kind = Type::Kind::Rigid, .level = level, .name = name});
  }
  Type* bound(size_t index, Name name);
  Type* constructor(const Entity* entity);
  void set_kind(const Entity* entity, Type* kind);
  Type* apply(Type* function, Type* argument);
  Type* apply(Type* function, std::span<Type* const> arguments);
  Type* family(Type* applied);
  Predicate predicate(const Entity* type_class, Type* argument) {
    return {type_class, apply(constructor(type_class), argument)};
  }
  Type* quantified(Name name) { return add({.kind = Type::Kind::Quantified, .name = name}); }
  Type* close(const Polytype& polytype);
  // The parts of a polytype, with each of its variables replaced by what `replace` gives for its name.
  Polytype open(Type* polytype, absl::FunctionRef<Type*(Name)> replace, Position position);
  Polytype open(const Scheme& scheme, std::vector<Type*> for_bound, Position position);
  // Opens both with the same Rigids, which no Unknown can take away. Nothing, unless they are polytypes with
  // equally many variables and predicates.
  std::optional<std::pair<Polytype, Polytype>> open_together(Type* left, Type* right, Position position);
  Type* function(Type* from, Type* to) { return apply(apply(arrow_, from), to); }

  [[nodiscard]] bool is_function(Type* type) const;
  // Makes `type` a function type if it can be one, and gives its two sides.
  bool split_function(Type* type, Type*& from, Type*& to, Position position);

  // Each of these refuses, at `position`, a type of more than kMaxTypeNodes.
  // What a family that cannot be reduced leaves open goes in `open`, which the caller must prove. Without
  // that, the types count as different.
  Outcome unify(Type* left, Type* right, Position position, Needs* open = nullptr);
  bool equal(Type* left, Type* right, Position position);
  // It also refuses a type that has another kind than its Bound variable.
  Type* substitute(Type* type, std::span<Type* const> for_bound, Position position);
  Predicate substitute(Predicate predicate, std::span<Type* const> for_bound, Position position) {
    return {predicate.type_class, substitute(predicate.type, for_bound, position)};
  }
  // Whether `type` is `pattern` with types for its Bound variables, which go in the null entries of
  // `for_bound`. Perhaps means that it may become so, once more is known.
  Match match(Type* pattern, Type* type, std::span<Type*> for_bound, Position position);
  // A copy in which each Unknown, Rigid and Quantified is what `replace` gives for it.
  Type* map_variables(Type* type, absl::FunctionRef<Type*(Type*)> replace, Position position);
  size_t size_of(Type* type, Position position);  // How many variables and constructors it has.
  void refuse_if_large(Type* type, Position position) { size_of(type, position); }
  bool has_family(Type* type, Position position);
  // Passes over each Quantified.
  void for_each_variable(Type* type, absl::FunctionRef<void(Type*)> visit, Position position);

  Type* without_links(Type* type, Position position);

  struct Start {
    size_t links = 0;
    size_t equations = 0;
    uint32_t outer_level = 0;
  };
  Start begin_assuming(uint32_t level) {
    return {temporary_.size(), families_.assumptions(), std::exchange(assuming_, level)};
  }
  // If they cannot be equal, only a part of it is assumed.
  void assume_equal(Type* left, Type* right, Position position);
  // Whether the assumptions of that level have changed the type, or may have once more is known.
  bool may_be_refined(Type* type, uint32_t level, Position position);
  Needs needs(Start since, Position position);  // What unification has taken outer variables to be.
  // Whether an Unknown is assumed to be something. It may turn out to be any outer Rigid, so unification then
  // makes temporary links from those too.
  [[nodiscard]] bool is_vague() const;
  void retract(Start since);

  // An Unknown from outside this level is found late from now on: see Note [Incoherence]. Gives the last one.
  uint32_t set_scope(uint32_t level) { return std::exchange(scope_, level); }
  // Whether a part of the type equals what any was found to be since forget_late().
  bool may_be_late(Type* type, Position position);
  void forget_late() { late_.clear(); }

 private:
  class Walk;

  Type* add(Type type) { return &types_.emplace_back(type); }

  std::deque<Type> types_;
  absl::flat_hash_map<const Entity*, Type*> kinds_;
  struct Temporary {
    Type* variable = nullptr;
    bool is_assumed = false;
  };
  Families families_{*this};
  std::vector<Temporary> temporary_;
  uint32_t assuming_ = 0;
  uint32_t scope_ = 0;
  std::vector<Type*> late_;
  std::vector<Type*> late_at_top_;  // For restricted top-level bindings. They are never forgotten.
  Type* arrow_;
  Type* any_kind_ = unknown(0);
  Type* forall_ = add({.kind = Type::Kind::Forall, .has_forall = true});
};

}  // namespace lazuli::types
