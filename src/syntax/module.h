// The syntax tree of a module, and the arena that owns all syntax. Not thread-safe.
#pragma once

#include <deque>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "syntax/ast.h"
#include "syntax/entity.h"
#include "syntax/extensions.h"

namespace lazuli::syntax {

struct LocatedName {
  Position position;
  QualifiedName name;
};

// An entry of an export or import list.
struct ListItem {
  enum class Kind : uint8_t { Value, Type, Module };
  Kind kind = Kind::Value;
  Position position;
  QualifiedName name;
  bool has_all_members = false;  // T(..)
  std::vector<LocatedName> members;
};

struct Import {
  Position position;
  Name module_name;
  Name alias;              // The module's name, if there is no `as`.
  bool is_source = false;  // It may close a cycle: see Note [Cycles of imports].
  bool is_qualified = false;
  bool is_hiding = true;  // An import without a list hides nothing.
  std::vector<ListItem> items;
  const Module* module = nullptr;
};

struct FieldDecl {
  Position position;
  Name name;  // Absent without record syntax.
  const TypeExpr* type = nullptr;
  bool is_strict = false;
};

struct ConstructorDecl {
  Position position;
  Name name;
  bool is_infix = false;
  std::vector<FieldDecl> fields;
  QualifiedType hidden;  // Its existential variables and its context. The type is null.
  // Only of one that is declared by its signature.
  const TypeExpr* result = nullptr;
  std::vector<Name> signature_variables;  // In the order of type arguments.
  std::vector<Name> parameters;           // Its own names for those of the type.

  [[nodiscard]] bool is_existential() const { return !hidden.variables.empty() || !hidden.context.empty(); }
};

// How an instance is derived.
struct Derivation {
  enum class Strategy : uint8_t { Unstated, Stock, Newtype, AnyClass, Via };
  Strategy strategy = Strategy::Unstated;
  const TypeExpr* via = nullptr;
};

struct DerivedClass {
  const TypeExpr* constraint = nullptr;  // Without its last argument.
  Derivation derivation;
};

// The parameters of a class, by index, that determine others.
struct Dependency {
  std::vector<size_t> from;
  std::vector<size_t> to;
};

// Of a type family. In `left`, each `_` is a variable of its own.
struct Equation {
  const TypeExpr* left = nullptr;
  const TypeExpr* right = nullptr;
  std::vector<const TypeExpr*> annotated;  // Those of its parts whose kinds are written.
};

// `type role`.
struct RoleAnnotation {
  Position position;
  Name type;
  std::string roles;  // The first letter of each, or `_`.
};

// A declaration of a data type, a newtype, a synonym, a family or a class.
struct TypeDecl {
  Entity::Kind kind = Entity::Kind::Data;
  Position position;
  Name name;
  std::vector<Name> parameters;
  std::vector<const TypeExpr*> written_kinds;  // Of each parameter, or null.
  const TypeExpr* written_result_kind = nullptr;
  std::optional<RoleAnnotation> annotation;
  std::vector<ConstructorDecl> constructors;
  std::vector<DerivedClass> derived;
  const TypeExpr* expansion = nullptr;  // Of a synonym.
  std::vector<const TypeExpr*> superclasses;
  std::vector<Dependency> dependencies;
  Declarations methods;  // Their signatures and defaults.
  std::vector<Property<const QualifiedType*>> default_signatures;
  std::vector<TypeDecl*> families;  // Of a class. They are among the module's types too, before it.
  std::vector<Equation> equations;  // Of a closed family. For a class, the defaults of its families.
  bool is_closed = false;
  // See Note [Data families].
  bool is_data_family = false;
  std::vector<const TypeDecl*> data_instances;
  const TypeExpr* instance_head = nullptr;  // Of one of those.
  Entity* entity = nullptr;

  [[nodiscard]] const std::vector<Name>& parameters_in(const ConstructorDecl& constructor) const {
    return constructor.result != nullptr ? constructor.parameters : parameters;
  }
};

struct InstanceDecl {
  const QualifiedType* head = nullptr;
  std::vector<const TypeExpr*> annotated;  // Those parts of the head whose kinds are written.
  bool is_incoherent = false;
  std::optional<Derivation> derivation;  // Of `deriving instance`.
  Declarations methods;
  std::vector<Equation> equations;
};

// The parser has made a binding of each name.
struct PatternSynonym {
  Name name;
  Name matcher;
  uint32_t arity = 0;
  Expr* matched = nullptr;  // The result of the matcher's first clause.
};

// In the library: `foreign import prim "Add" name :: type`.
struct PrimitiveDecl {
  Position position;
  Name name;
  Name primitive;
  const QualifiedType* type = nullptr;
};

// In the library: `{-# SPECIALIZE function :: type = replacement #-}`. Each side is a Typed Var.
struct Specialisation {
  Expr* function = nullptr;
  Expr* replacement = nullptr;
};

struct Module {
  const SourceFile* file = nullptr;
  Extensions extensions;
  Name name;
  Position position;
  bool has_header = false;  // Without one, GHC exports only `main`.
  std::optional<std::vector<ListItem>> export_list;
  std::vector<Import> imports;
  std::vector<TypeDecl*> types;
  std::vector<InstanceDecl*> instances;
  std::vector<Equation> equations;  // `type instance`.
  std::vector<RoleAnnotation> annotations;
  std::vector<Property<const TypeExpr*>> kind_signatures;
  std::vector<PatternSynonym> pattern_synonyms;
  std::vector<PrimitiveDecl> primitives;
  std::vector<Specialisation> specialisations;
  std::optional<std::vector<const TypeExpr*>> default_types;
  Declarations values;
  std::vector<TypeExpr*> type_chains;      // To be associated once fixities are known.
  std::vector<const TypeExpr*> annotated;  // All the types whose kinds are written.

  std::vector<Entity*> entities;  // Those that it defines.
  Scope scope;
  Scope exports;  // Unqualified.
};

// What a Con names: a type, a class, or a constructor that is used as a type.
Entity* resolve_type(const TypeExpr& name, const Module& module);

class Arena {
 public:
  template <typename Node>
  Node* add(Node node) {
    return &std::get<std::deque<Node>>(nodes_).emplace_back(std::move(node));
  }
  Name intern(std::string_view text) { return names_.intern(text); }
  Names& names() { return names_; }

 private:
  Names names_;
  std::tuple<std::deque<SourceFile>, std::deque<Module>, std::deque<TypeDecl>, std::deque<InstanceDecl>,
             std::deque<Declarations>, std::deque<Binding>, std::deque<Expr>, std::deque<TypeExpr>,
             std::deque<QualifiedType>, std::deque<Entity>>
      nodes_;
};

// "()", "(,)", "(,,)" and so on.
inline std::string tuple_name(size_t size) { return "(" + std::string(size == 0 ? 0 : size - 1, ',') + ")"; }

}  // namespace lazuli::syntax
