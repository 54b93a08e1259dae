// Type-checks a program, and answers the desugarer's questions about it. Not thread-safe.
//
// The user's modules are checked whole. A library binding that has a signature, and a library instance, is
// resolved and checked when it is first asked about.
//
// Note [Differences from GHC]
// Types keep users apart, so these rules have no way round.
//
// - No type variable stands for a type that has a `forall` or a context: not in `[forall a. a -> a]`, nor in
//   `f . runST`. `f $ x` is checked as `f x`. Instead: wrap the type in a newtype. Write `f (runST m)` or
//   `runST $ m`.
// - `coerce`, newtype deriving and `via` see only through constructors that are in scope, and respect GHC's
//   roles. The keys of a `Map` or `Set`, an array's indices, an unboxed array's elements and the `s` of `ST`
//   stay as they are. Instead: `mapKeys`, `ixmap`, `amap`.
// - Deriving needs all of a type's constructors in scope. So does an empty `NFData` instance, unless the type
//   derives `Generic`. Instead: write the instance.
// - An instance defines only methods that are in scope. Instead: import the class with `(..)`.
// - `IArray` and `MArray` have no instances but the library's. Instead: wrap the array, and write functions
//   for the wrapper.
// - A module sees the library's instances, its own and those of the modules that it imports, directly or not.
//   The library sees none of a program's. Instead: import the instance's module.
// - An instance's superclass is not proved by way of itself. GHC 9.0 accepts some such instances, and loops.
//   Instead: give the superclass an instance, or add it to the context.
//
// A few valid programs are refused:
//
// - The signature of a variable that a pattern binds cannot have a context, even under
//   `NoMonomorphismRestriction`. Leave it out.
// - A branch of a parallel comprehension cannot bind a variable of existential type. Bind the whole value,
//   and match it in the result.
// - A polymorphic field cannot be updated if several constructors have it, and a right section's operand can
//   be polymorphic only if it is a variable.
// - A parameter of a program's own type has one kind, even under `PolyKinds`. A pattern synonym that refines
//   a type needs a signature.
// - A GADT's constructor that refines a type is matched by `case`, not by `let`. Its result cannot be written
//   as a synonym.
// - Under `DataKinds`, an instance with variables cannot overlap another if its head has `Proxy`, `Const` or
//   `:~:`, or the program uses `PolyKinds`.
// - A type argument follows only a name, and a constraint cannot start with a variable.
// - A given `Coercible` is used only as it is written, either way round, or with the same further arguments
//   on both sides. Newtype deriving and `via` use none, and cannot derive a method whose own context
//   constrains the class's parameter.
//
// For type families:
//
// - The equations of an open family must agree wherever they overlap. That is checked for the whole of each
//   job, with all the pushed modules that it has.
// - A pattern binding without the monomorphism restriction, or a pattern synonym, needs a signature if its
// type
//   needs an equality such as `Elem c ~ Int`.
// - A reduction may take 2,000,000 steps.
// - Injective families and families of constraints are refused. A data instance cannot be a GADT, or derive
//   `Functor` and its like.
// - A choice between overlapping equations or instances is refused if it may depend on a kind, or on what a
//   family gives: see Note [Kinds in patterns] and Note [Families].
//
// GHC is the stricter in these cases:
//
// - The library's instances are visible in every module.
// - Kinds are inferred for a whole module at once, so a parameter that its own type does not use need not
//   have kind `*`. A written kind only settles what no use has, and a kind that nothing fixes may differ from
//   one use to the next.
// - A promoted constructor gives a type of kind `*`, so kinds such as `Nat` are not told apart.
// - A match on a GADT needs no signature if its branches agree on a type. `~` and
//   `ExistentialQuantification`'s contexts need no pragma.
// - An unboxed tuple, of two components or more, is an ordinary one, and `I#` and `W#` hold an ordinary
//   number. So binding one evaluates nothing.
// - A family's equations count in every module, and need not match their instance's head. A variable that
//   only a family mentions is not refused as ambiguous.
// - What `hGetContents` gave can be read after its handle is closed.
// - Every type is an instance of `Data`.
// - Any instances may overlap, and need not obey their functional dependencies. An instance may take a
//   superclass from any part of its context.
// - A `forall` or a context to the right of an arrow moves to the front, and a synonym's argument may have
//   one.
// - `coerce` takes a type that nothing fixes to be the same on both sides.
// - A pattern binding may be overloaded by a signature inside its pattern. A view there may use a name of its
//   own block, if nothing outside has that name.
// - The context of an instance's method signature is not checked: the class's applies.
// - An empty `NFData` instance needs no `Generic` where the constructors are in scope.
// - The extensions of classes and deriving need their pragmas under GHC.
// - The contents of a pragma that has no effect here are not checked.
// - `main` need not be exported, and its module need not be named `Main`.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <vector>

#include "types/evidence.h"
#include "types/inference.h"
#include "types/instances.h"

namespace lazuli::types {

struct CheckedInstance {
  EvidenceList parameters;             // For its context.
  EvidenceList superclasses;           // In terms of the parameters.
  const Evidence* borrowed = nullptr;  // Likewise.
  // For each method, a variable whose parameters are the instance's and then the method's own. Null if the
  // instance leaves it out.
  std::vector<const Entity*> methods;
};

class Checker {
 public:
  enum class Extent : uint8_t { UserModules, AllModules };

  Checker(syntax::ModuleSet& modules, Extent extent);

  // The dictionaries that a binding takes. After this call, its syntax is resolved and has its evidence.
  const EvidenceList& parameters(syntax::Binding& binding);
  const EvidenceList& parameters(const syntax::Expr& annotated) const;
  const EvidenceList& polytype_parameters(const syntax::Expr& expr) const;
  [[nodiscard]] const EvidenceList& result_conversions(const syntax::Expr& body) const;
  [[nodiscard]] const EvidenceList& conversions(const syntax::Expr& expr) const;
  const EvidenceList& arguments(const syntax::Expr& use) const;
  const EvidenceList& supplied(const Entity& variable) const;

  const CheckedInstance& checked(const Instance& instance);
  // A variable with the method's own scheme, or null if the class has no default.
  const Entity* default_of(const Entity& method) const;
  // True if the method's own context starts with Located, and the instance's definition goes without it. A
  // program's definition does: its failures say where they are written, and its work is not done for each
  // call.
  bool ignores_place_of_call(const Instance& instance, const Entity& method);
  const std::vector<Predicate>& superclasses(const Entity& type_class) {
    return environment_.superclasses(type_class);
  }

  bool vouches_for_representation(const Entity& type_class) {
    return environment_.vouches_for_representation(type_class);
  }
  bool is_coercible(const Entity& type_class) const { return &type_class == coercible_; }
  bool is_stack(const Entity& type_class) const { return &type_class == stack_; }

  // For each field, the data type of its values once newtypes are erased. Null if that depends on a
  // parameter.
  std::vector<const Entity*> field_representations(const Entity& constructor);

  std::string describe_type(const Entity& value);  // Such as "Eq a => Show b => a -> b".

 private:
  void check_module(syntax::Module& module, bool is_whole);
  void check_declaration(const Entity& entity);
  void solve_superclasses(const Instance& instance, CheckedInstance& out);
  void check_methods(const syntax::Module& module, Inference& inference);
  void check_pending(syntax::Binding& binding, Inference& inference);
  void define_defaults(const Entity& type_class);
  std::vector<const Entity*> define_methods(const Instance& instance);
  void call_defaults(const Instance& instance, std::vector<const Entity*>& methods);
  std::vector<const Entity*> generate_methods(const Instance& instance, const std::string& owner);
  std::vector<const Entity*> define_methods(const Entity& type_class, const syntax::Declarations& bodies,
                                            syntax::Module& module, const syntax::Scope& scope,
                                            std::string_view owner);
  Scheme method_scheme(const Instance& instance, const Entity& method);

  syntax::ModuleSet& modules_;
  const Entity* coercible_ = modules_.builtin_type("Coercible");
  const Entity* located_ = modules_.builtin_type("Located");
  const Entity* stack_ = modules_.builtin_type("HasCallStack");
  Environment environment_;
  Instances instances_;
  Solver solver_;
  Overloading overloading_;
  absl::flat_hash_map<const syntax::Binding*, const syntax::Scope*>
      pending_;  // With the scope to resolve it in.
  absl::flat_hash_map<const Entity*, const Entity*> defaults_;
  absl::node_hash_map<const Instance*, CheckedInstance> checked_;
  std::deque<syntax::Scope> derived_scopes_;
};

}  // namespace lazuli::types
