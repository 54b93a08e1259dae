// Solves the predicates that inference asks for, and fills in their evidence. Not thread-safe.
//
// A wanted predicate is solved by a given one, perhaps through superclasses, or else reduced by an instance.
// Functional dependencies unify its arguments with those of instances, and of other predicates. When the
// binding that it arose in ends, what is left is
//   deferred    to the enclosing binding, if all its variables belong there, or it has Unknowns and they do;
//   defaulted   if it is on an unknown type that nothing outside can determine (section 4.3.4 of the Report);
//   refused     otherwise, unless it has an outer Unknown to wait for.
// The methods for Coercible are in coercion.cc, and those for INCOHERENT instances in incoherence.cc.
#pragma once

#include <deque>
#include <vector>

#include "types/evidence.h"
#include "types/instances.h"
#include "types/roles.h"

namespace lazuli::types {

struct Given {
  Predicate predicate;
  const Evidence* evidence = nullptr;
};

struct Wanted {
  Predicate predicate;
  Evidence* evidence = nullptr;
  Position position;
  const syntax::Module* module = nullptr;           // Which says what instances and constructors can be seen.
  const std::vector<Given>* left_behind = nullptr;  // Once it is deferred: the givens where it arose.
};

class Solver {
 public:
  Solver(Environment& environment, Instances& instances)
      : environment_(environment), store_(environment.store()), instances_(instances) {}

  Wanted want(Predicate predicate, Position position, const syntax::Module& module);
  Predicate coercion(Type* from, Type* to);
  [[nodiscard]] bool is_equality(Predicate predicate) const { return predicate.type_class == equality_; }
  const Evidence* converted(const Evidence* evidence, EvidenceList equalities);
  // What a use of a name is passed, given the evidence for a predicate of its context.
  const Evidence* passed(const Evidence* evidence, const syntax::Expr& use, const syntax::Module& module);
  // Whether it has Unknowns, and only the bindings outside `level` can find them.
  bool waits_for_outside(const Wanted& wanted, uint32_t level);
  // What waits for a family to be reduced goes in `out`.
  void solve_equality(const Wanted& wanted, std::vector<Wanted>& out);
  Predicate equality(Type* left, Type* right);
  Roles& roles() { return roles_; }

  // Makes a Parameter for each predicate, and gives all that follows from them. Only a predicate that is
  // smaller than `size_limit` gives its superclasses.
  std::vector<Given> assume(const std::vector<Predicate>& context, EvidenceList& parameters,
                            Position position, size_t size_limit = SIZE_MAX);

  // Goes as far as it can. `givens` are all that are in scope. A predicate whose Unknowns are all from
  // outside `level` waits for them, if they could lead to a given or to another instance.
  std::vector<Wanted> reduce(std::vector<Wanted> wanted, const std::vector<Given>& givens, uint32_t level);

  // For a binding whose type has been inferred since contests() gave `first`. See Note [Incoherence].
  void refuse_contests(size_t first, const std::vector<Given>& around, Position binding) const;
  [[nodiscard]] size_t contests() const { return contests_.size(); }

  // Leaves the type's Unknowns to the binding around that of `level`.
  void lift(Type* type, uint32_t level, Position position);

  // The fewest predicates that imply these, which are reduced.
  std::vector<Predicate> minimal_context(const std::vector<Wanted>& wanted);

  // Ends a binding whose variables are those of `level` and deeper. Gives what is deferred.
  std::vector<Wanted> solve(const std::vector<Wanted>& wanted, const std::vector<Given>& givens,
                            uint32_t level, const syntax::Module& module);

 private:
  enum class Care : uint8_t { WaitForGivens, UseInstances };  // If a given may turn out to be what is wanted.

  // A given that may fit a predicate for which there is also an instance, which may be another dictionary.
  struct Contest {
    const Evidence* given = nullptr;
    Position position;
  };

  void note_contests(const Wanted& wanted, const std::vector<Given>& givens);
  void refuse_if_late(const Wanted& wanted);
  void note_proof(const Wanted& wanted, std::vector<Given>& alike, const std::vector<Given>& others);
  void forget_choices();
  const Given* outermost_given(const Wanted& wanted, const std::vector<Given>& givens);

  Wanted want_part(const Wanted& whole, Predicate part);  // Its evidence is the next part of the whole's.
  std::vector<Wanted> reduce(std::vector<Wanted> wanted, const std::vector<Given>& givens, Care care);
  void reduce(Wanted wanted, const std::vector<Given>& givens, Care care, size_t depth,
              std::vector<Wanted>& out);
  void reduce_coercion(const Wanted& wanted, const std::vector<Given>& givens, Care care, size_t depth,
                       std::vector<Wanted>& out);
  bool differ_only_in_phantoms(Type* from, Type* to, Position position);
  void coerce_parts(const Wanted& wanted, Type* from, Type* to, const std::vector<Given>& givens, Care care,
                    size_t depth, std::vector<Wanted>& out);
  bool coerce_for_all(const Wanted& wanted, Type* from, Type* to, const std::vector<Given>& givens,
                      size_t depth);
  void refuse_if_hopeless(const Wanted& wanted);
  std::vector<Type*>& complete(std::vector<Type*>& variables);
  bool leads_back(const Wanted& wanted);
  std::vector<Wanted> with_dependencies(const Wanted& wanted);
  void improve(const Wanted& wanted, const std::vector<Given>& givens);
  void improve_each_other(const std::vector<Wanted>& wanted);
  void improve(const Wanted& wanted, Type* other, size_t other_variables);
  // An Unknown that types from outside `level` determine, by a dependency, belongs outside too.
  void lift_determined(const std::vector<Wanted>& wanted, uint32_t level);
  const Given* find(const std::vector<Given>& givens, Predicate predicate, Position position);
  const Given* given_for(const Wanted& wanted, const std::vector<Given>& givens);
  std::vector<Wanted> apply_defaults(std::vector<Wanted> ambiguous, const std::vector<Given>& givens,
                                     const syntax::Module& module);
  Type* default_for(const std::vector<const Wanted*>& wanted, const syntax::Module& module);
  std::vector<Type*> default_types(const syntax::Module& module);

  Environment& environment_;
  TypeStore& store_;
  Instances& instances_;
  const Entity* located_ = environment_.modules().builtin_type("Located");
  const Entity* stack_ = environment_.modules().builtin_type("HasCallStack");
  const Entity* coercible_ = environment_.modules().builtin_type("Coercible");
  const Entity* equality_ = environment_.modules().builtin_type("~");
  Roles roles_{environment_};
  std::vector<Wanted> goals_;  // That led to the one which is being reduced, by depth.
  uint32_t level_ = 0;         // As `reduce` was last given it.
  std::vector<Contest> contests_;
  // How predicates that may be incoherent were solved in this top-level binding.
  std::vector<Given> by_instance_;
  std::vector<Given> parts_by_given_;  // Of an instance's context.
  std::deque<Evidence> evidence_;
  std::deque<std::vector<Given>> left_behind_;
  size_t improvements_ = 0;  // By functional dependencies and equalities.
};

}  // namespace lazuli::types
