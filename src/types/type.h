// Types, and unification by union-find. Kinds are types too. Not thread-safe.
//
// Synonyms are expanded before a Type is made. Each variable has a level, which is the depth of the binding
// that may generalise it. Unification keeps two invariants:
//  - an Unknown is never linked to a type that contains it;
//  - nor to one with a variable of a deeper level. A deeper Unknown is lifted; a deeper Rigid would escape.
//
// A polymorphic type inside another is an application too, so that most walks need not know of it:
// `Forall variables context type`, where the first two are applications of Forall to their items. Each of its
// variables is a Quantified, which is known by its address.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <vector>

#include "syntax/entity.h"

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
  };
  Kind kind = Kind::Unknown;
  bool has_bound = false;
  uint32_t level = 0;
  uint32_t index = 0;
  Name name;  // Rigid, Bound, Quantified
  const Entity* constructor = nullptr;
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
  enum class Outcome : uint8_t { Unified, Different, Infinite, Escapes };
  enum class Match : uint8_t { No, Perhaps, Yes };

  explicit TypeStore(const Entity* arrow) : arrow_(constructor(arrow)) {}

  Type* unknown(uint32_t level) { return add({.kind = Type::Kind::Unknown, .level = level}); }
  Type* rigid(Name name, uint32_t level) {
    return add({.kind = Type::Kind::Rigid, .level = level, .name = name});
  }
  Type* bound(size_t index, Name name);
  Type* constructor(const Entity* entity) { return add({.kind = Type::Kind::Con, .constructor = entity}); }
  Type* apply(Type* function, Type* argument);
  Type* apply(Type* function, std::span<Type* const> arguments);
  Predicate predicate(const Entity* type_class, Type* argument) {
    return {type_class, apply(constructor(type_class), argument)};
  }
  Type* quantified(Name name) { return add({.kind = Type::Kind::Quantified, .name = name}); }
  Type* close(const Polytype& polytype);
  // The parts of a polytype, with each of its variables replaced by what `replace` gives for its name.
  Polytype open(Type* polytype, absl::FunctionRef<Type*(Name)> replace, Position position);
  Type* function(Type* from, Type* to) { return apply(apply(arrow_, from), to); }

  [[nodiscard]] bool is_function(Type* type) const;
  // Makes `type` a function type if it can be one, and gives its two sides.
  bool split_function(Type* type, Type*& from, Type*& to, Position position);

  // Each of these refuses, at `position`, a type of more than kMaxTypeNodes.
  Outcome unify(Type* left, Type* right, Position position);
  bool equal(Type* left, Type* right, Position position);
  Type* substitute(Type* type, std::span<Type* const> for_bound, Position position);
  Predicate substitute(Predicate predicate, std::span<Type* const> for_bound, Position position) {
    return {predicate.type_class, substitute(predicate.type, for_bound, position)};
  }
  // Whether `type` is `pattern` with types for its Bound variables, which go in the null entries of
  // `for_bound`. Perhaps means that it may become so, once more is known.
  Match match(Type* pattern, Type* type, std::span<Type*> for_bound, Position position);
  // A copy in which each Unknown, Rigid and Quantified is what `replace` gives for it.
  Type* map_variables(Type* type, absl::FunctionRef<Type*(Type*)> replace, Position position);
  // Passes over each Quantified.
  void for_each_variable(Type* type, absl::FunctionRef<void(Type*)> visit, Position position);

 private:
  class Walk;

  Type* add(Type type) { return &types_.emplace_back(type); }

  std::deque<Type> types_;
  Type* arrow_;
  Type* forall_ = add({.kind = Type::Kind::Forall});
};

}  // namespace lazuli::types
