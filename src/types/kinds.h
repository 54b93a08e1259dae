// Kind inference, by section 4.6 of the Haskell 2010 Report, except that a whole module, or a cycle of them,
// is one group. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "syntax/module_set.h"
#include "types/type.h"

namespace lazuli::types {

class Kinds {
 public:
  Kinds(syntax::ModuleSet& modules, TypeStore& store);

  // Finds the kinds of the modules' types and classes.
  void infer(const std::vector<syntax::Module*>& modules);

  void check_signature(const syntax::QualifiedType& signature, const syntax::Module& module);
  void check_instance(const syntax::QualifiedType& head, const syntax::Module& module);
  void check_equation(const syntax::Equation& equation, const Entity& family, const syntax::Module& module);

  // How many arguments the last parameter of a class takes.
  [[nodiscard]] size_t arity_of_last_parameter(const Entity& type_class) const;

 private:
  struct Context {
    const syntax::Module& module;
    absl::flat_hash_map<Name, Type*> variables;
    bool allows_classes = false;  // A constraint has the kind of a type.
  };

  void infer_together(const std::vector<const syntax::TypeDecl*>& types);
  void check_declaration(const syntax::TypeDecl& decl, const syntax::Module& module);
  void share_with_family(const syntax::TypeDecl& family, const Context& of_class);
  void take_written_kinds(const syntax::TypeDecl& decl);
  Type* convert(const syntax::TypeExpr& kind);
  void check(const syntax::QualifiedType& signature, Context& context);
  void check_constraint(const syntax::TypeExpr& constraint, Context& context);
  void check(const syntax::TypeExpr& type, Type* expected, Context& context);
  Type* kind_of(const syntax::TypeExpr& type, Context& context);
  Type* kind_of(const Entity& entity);
  Type* apply_kind(Type* result, const syntax::TypeExpr& type, Context& context);

  TypeStore& store_;
  Entity star_entity_;
  Type* star_;
  absl::flat_hash_map<const Entity*, Type*> kinds_;  // A class has the kind of a function of its parameters.
};

}  // namespace lazuli::types
