// The type of each entity, and the conversion of written types. Not thread-safe.
//
// A declared type is converted when it is first asked for. The scheme of a method has the class's parameters
// as its first variables, and the class as its first predicate. A `forall` or a context to the right of an
// arrow moves to the front. A polytype stands only there, to the left of an arrow, or as a field.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <utility>
#include <vector>

#include "syntax/module_set.h"
#include "types/kinds.h"
#include "types/type.h"

namespace lazuli::types {

// The type variables that can be named at some point, innermost last.
using TypeVariables = std::vector<std::pair<Name, Type*>>;

class Environment {
 public:
  // Infers the kinds of all the modules.
  explicit Environment(syntax::ModuleSet& modules);

  syntax::ModuleSet& modules() { return modules_; }
  TypeStore& store() { return store_; }
  Kinds& kinds() { return kinds_; }

  // For a synonym, its expansion.
  const Scheme& scheme_of(const Entity& entity);
  void set_scheme(const Entity& entity, Scheme scheme) { schemes_[&entity] = std::move(scheme); }

  // Whether the library takes the class as proof of how a type is represented, and converts values on its
  // word.
  bool vouches_for_representation(const Entity& type_class);

  // Quantifies the signature's variables that are not among `outer`.
  Scheme convert(const syntax::QualifiedType& signature, const syntax::Module& module,
                 const TypeVariables& outer);
  // Likewise, but what the signature's own `forall` and context say stays inside the type.
  Scheme convert_in_pattern(const syntax::QualifiedType& signature, const syntax::Module& module,
                            const TypeVariables& outer);
  // A type of any kind without a `forall`, or a class with some of its arguments. Its other variables follow
  // `variables`.
  Scheme convert(const syntax::TypeExpr& type, const syntax::Module& module,
                 const std::vector<Name>& variables, const TypeVariables& outer = {});
  // The variables of the instance, its context, and the predicate that it gives.
  Scheme convert(const syntax::InstanceDecl& instance, const syntax::Module& module);
  // It must be one of this family. Its Bound variables are numbered from the left.
  Families::Equation convert(const syntax::Equation& equation, const Entity& family,
                             const syntax::Module& module);
  // With its own signature, or that of its default.
  Scheme method_scheme(const Entity& method, const syntax::QualifiedType& signature);
  // A data type applied to its parameters, or the head of a data instance.
  Scheme generic_type(const Entity& data_type);
  // The type whose constructors make it, with the arguments of that. That is its head, but for a data family
  // that has an instance for it.
  Spine declared_form(Type* type);

  // A package is a value with hidden types, and their context. It is written as a polytype under a mark that
  // no program can name.
  Type* package(const Polytype& contents) {
    return store_.apply(store_.constructor(&package_mark_), store_.close(contents));
  }
  Type* polytype_of_package(Type* type) const;  // Null for any other type.

  // Without the newtypes at its head: with a scope, only those whose constructors are in it.
  Type* representation(Type* type, const syntax::Scope* scope = nullptr);

  std::vector<Type*> field_types(const Entity& constructor);             // In terms of Bound parameters.
  const std::vector<Predicate>& superclasses(const Entity& type_class);  // Likewise.
  std::vector<Predicate> superclasses(Predicate predicate, Position position);
  bool has_dependencies(const Entity& type_class);  // Counting those of its superclasses.
  bool implies(Predicate stronger, Predicate weaker, Position position);  // Also if they are the same.

 private:
  class Converter;

  Scheme declared_scheme(const Entity& entity);
  Scheme synonym_scheme(const Entity& synonym);
  Scheme selector_scheme(const Entity& field);

  syntax::ModuleSet& modules_;
  Entity package_mark_{.kind = Entity::Kind::Data, .name = modules_.arena().intern("Hidden")};
  TypeStore store_;
  Kinds kinds_;
  absl::node_hash_map<const Entity*, Scheme> schemes_;
  absl::node_hash_map<const Entity*, std::vector<Predicate>> superclasses_;
  absl::flat_hash_set<const Entity*> dependent_;   // The classes in superclasses_ that have dependencies.
  absl::flat_hash_set<const Entity*> unfinished_;  // Synonyms and classes, to find cycles.
};

}  // namespace lazuli::types
