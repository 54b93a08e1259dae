// Type-checks a program, and answers the desugarer's questions about it. Not thread-safe.
//
// The user's modules are checked whole. A library binding that has a signature, and a library instance, is
// resolved and checked when it is first asked about.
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
