// What a name refers to, and the table that says so at the top level of a module. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "syntax/ast.h"

namespace lazuli::syntax {

struct ConstructorDecl;
struct Module;
struct TypeDecl;

enum class Namespace : uint8_t { Value, Type };

struct Entity {
  enum class Kind : uint8_t { Variable, Field, Method, Constructor, Data, Newtype, Synonym, Family, Class };
  Kind kind = Kind::Variable;
  Inlining inlining = Inlining::Auto;
  bool is_instance_method = false;
  uint32_t index = 0;  // A constructor's or method's position in its declaration. A pattern synonym's arity.
  Name name;
  Position position;
  Module* module = nullptr;  // Null for a local variable.
  std::optional<Fixity> fixity;

  Entity* parent = nullptr;         // The type of a constructor or field, or the class of a method.
  std::vector<Entity*> members;     // The constructors of a type, or the methods of a class.
  std::vector<Entity*> fields;      // Of a type, or in order of a constructor with record syntax.
  TypeDecl* declaration = nullptr;  // Of a type or class.
  const ConstructorDecl* constructor = nullptr;

  Binding* binding = nullptr;  // Null for a method, a primitive and a variable of an argument's pattern.
  const QualifiedType* signature = nullptr;
  Name primitive;

  // A pattern synonym is a Variable, which builds its values. `matcher` gives Just its arguments, or Nothing.
  // The type of one follows from the other's: from the synonym's signature, or else from the matcher's
  // pattern.
  Entity* matcher = nullptr;
  Entity* builder = nullptr;  // Of a matcher.
  // Of a type: the pattern synonyms that an export list has bundled with it. Of a class: its families.
  // Of a data family: the constructors and fields of its instances.
  std::vector<Entity*> bundled;

  [[nodiscard]] Namespace space() const { return kind >= Kind::Data ? Namespace::Type : Namespace::Value; }
  [[nodiscard]] bool has_declared_type() const {
    return signature != nullptr || kind != Kind::Variable || matcher != nullptr ||
           (builder != nullptr && builder->signature != nullptr);
  }
  [[nodiscard]] bool has_type_of_pattern() const { return matcher != nullptr && signature == nullptr; }
  // The library has only its name and type: see Note [Left-out names].
  [[nodiscard]] bool is_left_out() const;
  [[nodiscard]] bool is_hidden_field() const;  // Its type is existential, so it has no selector.
};

std::string qualified_name(const Entity& entity);  // Of a top-level entity: "Data.List.sort".

class Scope {
 public:
  // Names that this scope does not have are looked up in `outer`.
  void set_outer(const Scope* outer) { outer_ = outer; }

  void add(QualifiedName name, Entity* entity);
  [[nodiscard]] std::span<Entity* const> find(Namespace space, QualifiedName name) const;

  // The one entity of this name. Refuses a name that has none, or several. `exporter` is a module to suggest.
  [[nodiscard]] Entity* resolve(Namespace space, QualifiedName name, Position position,
                                std::string_view exporter = {}) const;

  [[nodiscard]] bool has(QualifiedName name, const Entity* entity) const;
  [[nodiscard]] bool has_under_any_name(const Entity* entity) const;

  // Each entity once, in the order of arrival.
  [[nodiscard]] const std::vector<Entity*>& entities() const { return entities_; }

 private:
  [[nodiscard]] std::string suggestion(Namespace space, QualifiedName name, std::string_view exporter) const;

  const Scope* outer_ = nullptr;
  absl::flat_hash_map<std::tuple<Namespace, Name, Name>, absl::InlinedVector<Entity*, 1>> table_;
  absl::flat_hash_map<const Entity*, Name> first_qualifier_;
  std::vector<Entity*> entities_;
};

}  // namespace lazuli::syntax
