// Hindley-Milner inference with classes, over the kernel forms. One Inference checks bindings of one module.
//
// An expression is checked against the type that its context expects, so that a mismatch is reported at the
// smallest term that has it. A binding is checked one level deeper than its surroundings, and what is still
// at that level afterwards is generalised. A binding with a signature is checked with the signature's
// variables rigid, and so is an expression where a polytype is expected. What follows the match of an
// existential constructor is one level deeper too, with its variables rigid. The methods are defined in
// infer_binding.cc, infer_expression.cc, infer_carrier.cc, infer_equalities.cc and infer_again.cc.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "types/solver.h"

namespace lazuli::types {

class Inference {
 public:
  // Which predicates of an instance's context give their superclasses.
  enum class Superclasses : uint8_t { OfSmallerThanHead, OfAll };

  Inference(Environment& environment, Solver& solver, Overloading& out, const syntax::Module& module);
  Inference(const Inference&) = delete;
  Inference& operator=(const Inference&) = delete;
  ~Inference();

  // These take resolved syntax. The variables that have declared types have their schemes.
  void bindings(const std::vector<syntax::Binding*>& list);
  void declared_binding(const syntax::Binding& binding, const Scheme& scheme);
  Type* infer(const syntax::Expr& expr);

  // Solves an instance's superclasses, and then what it borrows, in terms of the parameters that it gives. It
  // calls finish.
  EvidenceList instance_evidence(const Instance& instance, Superclasses superclasses, EvidenceList& out);

  // Defaults what the monomorphism restriction has left open, and refuses what is still not proved. Call it
  // last.
  void finish();

 private:
  // A variable of a group whose types are being inferred.
  struct OpenVariable {
    Type* type = nullptr;
    std::vector<const syntax::Expr*> uses;
  };

  // The scope of a matched existential constructor.
  struct Opening {
    std::vector<Wanted> outer_wanted;
    size_t givens = 0;
    uint32_t outer_scope = 0;
  };

  // A scope in which equalities are assumed.
  struct Refinement {
    TypeStore::Start start;
    uint32_t level = 0;
    Position position;
    std::vector<Given> equalities;
    std::vector<Given> outer_givens;  // As they were before they were converted.
  };

  // What such a scope, which has ended, needs of the Unknowns outside `level`.
  struct Debt {
    uint32_t level = 0;
    Position position;
    std::vector<Given> equalities;
    TypeStore::Needs needs;
    std::vector<Wanted> wanted;
    std::vector<Given> givens;
  };

  void local_bindings(const syntax::Declarations& declarations);
  void split_at_signatures(const std::vector<syntax::Binding*>& list, uint32_t outermost_use);
  void inferred_group(const std::vector<syntax::Binding*>& group, uint32_t outermost_use);
  void open_variable(const Entity& variable);
  void check_binding(const syntax::Binding& binding, Type* expected);
  [[nodiscard]] bool is_restricted(const std::vector<syntax::Binding*>& group) const;
  uint32_t outermost_variable(const Scheme& scheme, Position position);
  bool generalise_over_equalities(const std::vector<syntax::Binding*>& group,
                                  const std::vector<Wanted>& wanted);
  void generalise(const std::vector<syntax::Binding*>& group, const std::vector<Wanted>& wanted);
  std::vector<Predicate> with_own_defaults(std::vector<Predicate> context, Type* type, Position position);
  void supply_context(const Entity& variable, const std::vector<Predicate>& context);
  EvidenceList with_signature(const Scheme& scheme, Position position, absl::FunctionRef<void(Type*)> body);
  EvidenceList with_context(const Polytype& opened, Position position, absl::FunctionRef<void(Type*)> body,
                            size_t size_limit = SIZE_MAX);
  void want_methods_coercible(Predicate from, Predicate to, Position position);
  std::vector<Type*> rigid_variables(const Scheme& scheme);
  void defer(const std::vector<Wanted>& wanted) {
    wanted_.insert(wanted_.end(), wanted.begin(), wanted.end());
  }

  void check(const syntax::Expr& expr, Type* expected);
  void check_polymorphic(const syntax::Expr& expr, Type* expected);
  void check_application(const syntax::Expr& expr, Type* expected);
  void expect_left_operand(const syntax::Expr& section, Type* expected);
  void check_function(const std::vector<syntax::Clause>& clauses, Type* expected, Position position);
  void check_clauses(const std::vector<syntax::Clause>& clauses, std::span<Type* const> arguments,
                     Type* result);
  void check_guard(const syntax::Statement& guard);
  void check_annotation(const syntax::Expr& expr, Type* expected);
  void check_pattern(syntax::Pattern& pattern, Type* expected, bool may_cross = true);
  bool take_polytype(const syntax::Pattern& pattern, Type* polytype);
  void check_lazy_pattern(syntax::Pattern& pattern, Type* expected);
  Type* open_existential(const syntax::Pattern& pattern);
  void open_scope(const syntax::Pattern& pattern, const std::vector<Predicate>& context);
  void close_existentials(size_t left_open);
  void check_typed_pattern(syntax::Pattern& pattern, Type* expected);
  Type* declared_polytype(const syntax::Pattern& pattern);
  Type* pattern_signature(const syntax::QualifiedType& signature);
  Type* name_parts(const Scheme& scheme, Position position);
  Scheme noted(const syntax::QualifiedType& written, Scheme scheme);
  uint32_t outermost_pattern_variable(const syntax::QualifiedType& written,
                                      std::vector<Name> hidden = {}) const;
  Type* type_argument(const syntax::QualifiedType& written);
  Type* stand_in(const Scheme& scheme, Position position);
  Type* instantiate(const Scheme& scheme, const syntax::Expr& use);
  void want(Predicate predicate, const syntax::Expr& use);
  void unify(Type* expected, Type* actual, Position position);
  bool split_function(Type* type, Type*& from, Type*& to, Position position);

  // infer_carrier.cc
  void check_carrier(const syntax::Expr& expr, Type* expected);
  void check_carrier_pattern(syntax::Pattern& pattern, Type* expected);
  std::vector<Type*> carried_types(const syntax::Expr& carrier, Type* expected);
  Type* infer_carried(const syntax::Expr& result);
  Type* package_if_needed(Type* results, const syntax::Expr& carrier);

  // infer_again.cc
  void lift_outer_equalities(const std::vector<Wanted>& wanted);
  void check_again(const std::vector<syntax::Binding*>& group);

  // infer_equalities.cc
  void refine(size_t own_givens, Position position);
  void assume(std::vector<Given> equalities, uint32_t level, Position position);
  Debt retract(std::vector<Wanted> wanted, std::vector<Given> givens, std::vector<Wanted>& others);
  EvidenceList conversion(const Scheme& scheme, size_t first, Position position);
  Type* convert(const syntax::Expr& expr, const Scheme& scheme, Type* type);
  Type* convert_result(const syntax::Expr& body, Type* type, size_t first);
  std::vector<Debt> pay_debts();
  void keep_debts(std::vector<Debt> debts);
  void solve_level(std::vector<Wanted> outer_wanted);

  Type* hole() { return store_.hole(level_); }
  Type* fresh() { return store_.unknown(level_); }
  Type* builtin(std::string_view name) {
    return store_.constructor(environment_.modules().builtin_type(name));
  }

  Environment& environment_;
  TypeStore& store_;
  Solver& solver_;
  Overloading& out_;
  const syntax::Module& module_;
  uint32_t level_ = 0;
  std::vector<Wanted> wanted_;  // By the innermost binding.
  std::vector<Given> givens_;   // By all the enclosing ones.
  std::vector<Opening> openings_;
  std::vector<Refinement> refinements_;
  std::vector<Debt> debts_;  // In the order of their levels.
  bool is_in_lazy_pattern_ = false;
  TypeVariables type_variables_;
  absl::flat_hash_map<const Entity*, OpenVariable> open_;
  // While a group is checked again: what its schemes' variables stand for. See infer_again.cc.
  absl::flat_hash_map<const Entity*, std::vector<Type*>> checked_again_;
  // MonoLocalBinds generalises only a group that uses nothing from outside whose type may be open: a
  // pattern's variable, a type variable, or a binding that uses such a thing in its turn. These have their
  // levels.
  absl::flat_hash_map<const Entity*, uint32_t> not_closed_;
  absl::flat_hash_map<const Type*, uint32_t> bound_by_patterns_;  // Type variables, whatever they stand for.
  uint32_t outermost_use_ = UINT32_MAX;                           // Of them, by the innermost group.
  bool mono_local_binds_ = module_.extensions.has(syntax::Extension::MonoLocalBinds);
  // Whether a signature with a pattern's type variable is closed depends on what is known of that by then. So
  // a binding that may have one learns its types in GHC's order.
  bool follows_ghc_order_ = false;
};

}  // namespace lazuli::types
