#include "syntax/define.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include "syntax/packages.h"

namespace lazuli::syntax {

namespace {

using Kind = Entity::Kind;

// The pattern is still as it was parsed, so it has field names and may have stray operators.
void for_each_variable(Pattern& pattern, absl::FunctionRef<void(Pattern&)> visit) {
  if (pattern.kind == Expr::Kind::Var) visit(pattern);
  if (pattern.kind == Expr::Kind::TupleSection) return;
  if (pattern.has_wildcard) unsupported(pattern.position, "a record wildcard in a top-level binding");
  const size_t first = pattern.kind == Expr::Kind::View ? 1 : 0;
  for (size_t i = first; i < pattern.items.size(); i += pattern.kind == Expr::Kind::Record ? 2 : 1) {
    for_each_variable(*pattern.items[i], visit);
  }
}

// The entities of one block of declarations.
class Definer {
 public:
  Definer(Module* module, Arena& arena) : module_(module), arena_(arena) {}

  std::vector<Entity*> take() { return std::move(entities_); }

  void bindings(const Declarations& declarations) {
    for (Binding* binding : declarations.bindings) {
      if (binding->pattern == nullptr) {
        variable(*binding, binding->name, binding->position);
      } else {
        for_each_variable(*binding->pattern, [&](Pattern& name) {
          name.entity = variable(*binding, name.name.name, name.position);
        });
      }
    }
  }

  void signatures(const Declarations& declarations) {
    for (const auto& signature : declarations.signatures) {
      Entity& entity = subject(signature, "signature");
      if (entity.signature != nullptr || entity.kind != Kind::Variable) {
        fail(signature.position, "`{}` has a signature already", signature.name);
      }
      entity.signature = signature.value;
    }
  }

  void fixities(const Declarations& declarations) {
    for (const auto& fixity : declarations.fixities) {
      // It is for both a type and a value of its name.
      if (const auto type = by_name_.find(std::pair(Namespace::Type, fixity.name)); type != by_name_.end()) {
        type->second->fixity = fixity.value;
        if (!by_name_.contains(std::pair(Namespace::Value, fixity.name))) continue;
      }
      Entity& entity = subject(fixity, "fixity declaration");
      if (entity.fixity) fail(fixity.position, "`{}` has a fixity already", fixity.name);
      entity.fixity = fixity.value;
    }
  }

  void pragmas(const Declarations& declarations) {
    for (const auto& pragma : declarations.pragmas) subject(pragma, "pragma").inlining = pragma.value;
  }

  void type(TypeDecl& decl) {
    Entity* type = decl.entity = define(decl.kind, decl.name, decl.position);
    type->declaration = &decl;
    for (const ConstructorDecl& constructor_decl : decl.constructors) constructor(*type, constructor_decl);
    for (const auto& signature : decl.methods.signatures) {
      member(*type, Kind::Method, signature.name, signature.position)->signature = signature.value;
    }
    for (const TypeDecl* family : decl.families) type->bundled.push_back(family->entity);
    fixities(decl.methods);
  }

  TypeDecl& declared_type(Name name, Position position) {
    const auto found = by_name_.find(std::pair(Namespace::Type, name));
    if (found == by_name_.end()) fail(position, "this module does not declare the type `{}`", name);
    return *found->second->declaration;
  }

  void kind_signature(const Property<const TypeExpr*>& signature) {
    TypeDecl& decl = declared_type(signature.name, signature.position);
    decl.written_result_kind = signature.value;
    for (const TypeExpr*& kind : decl.written_kinds) {
      if (decl.written_result_kind->kind != TypeExpr::Kind::App) return;
      kind = decl.written_result_kind->items[1];
      decl.written_result_kind = decl.written_result_kind->items[2];
    }
  }

  void roles(const RoleAnnotation& annotation) {
    TypeDecl& decl = declared_type(annotation.type, annotation.position);
    if (decl.kind == Kind::Synonym || decl.kind == Kind::Family)
      fail(annotation.position, "`{}` is a synonym or a family, which has no roles", decl.name);
    if (decl.annotation || decl.parameters.size() != annotation.roles.size())
      fail(annotation.position, "`{}` takes one role for each parameter", decl.name);
    decl.annotation = annotation;
  }

  void synonym(const PatternSynonym& decl) {
    Entity* entity = by_name_.at(std::pair(Namespace::Value, decl.name));
    entity->matcher = by_name_.at(std::pair(Namespace::Value, decl.matcher));
    entity->matcher->builder = entity;
    entity->matcher->inlining = Inlining::Always;
    entity->binding->uses.push_back(entity->matcher);
    entity->index = decl.arity;
    decl.matched->entity = entity;
  }

  void primitive(const PrimitiveDecl& decl) {
    Entity* entity = define(Kind::Variable, decl.name, decl.position);
    entity->signature = decl.type;
    entity->primitive = decl.primitive;
    entity->inlining = Inlining::Always;
  }

 private:
  Entity* define(Kind kind, Name name, Position position) {
    const bool is_syntax = name.text() == ":" || name.text() == "->" ||
                           (name.text() == "~" && kind >= Kind::Data) || name.text().find_first_of("([") == 0;
    if (is_syntax && !position.file->is_library())
      fail(position, "`{}` is built-in syntax, and cannot be defined", name);
    Entity* entity = arena_.add(Entity{.kind = kind, .name = name, .position = position, .module = module_});
    const auto [entry, is_new] = by_name_.emplace(std::pair(entity->space(), name), entity);
    if (!is_new) {
      const auto [first, second] = std::minmax({entry->second->position.offset, position.offset});
      fail({position.file, second}, "`{}` is defined twice: also at {}", name,
           to_text(Position{position.file, first}));
    }
    return entities_.emplace_back(entity);
  }

  template <typename Value>
  Entity& subject(const Property<Value>& property, std::string_view what) {
    const auto found = by_name_.find(std::pair(Namespace::Value, property.name));
    if (found == by_name_.end()) {
      fail(property.position, "the {} of `{}` has no definition beside it", what, property.name);
    }
    return *found->second;
  }

  Entity* variable(Binding& binding, Name name, Position position, Kind kind = Kind::Variable) {
    Entity* entity = define(kind, name, position);
    entity->binding = &binding;
    return binding.variables.emplace_back(entity);
  }

  Entity* member(Entity& parent, Kind kind, Name name, Position position) {
    Entity* entity = define(kind, name, position);
    entity->parent = &parent;
    entity->index = parent.members.size();
    return parent.members.emplace_back(entity);
  }

  static bool mentions(const TypeExpr& type, const std::vector<Name>& variables) {
    const auto in_part = [&](const TypeExpr* part) { return mentions(*part, variables); };
    if (type.kind == TypeExpr::Kind::Var) return std::ranges::count(variables, type.name.name) > 0;
    return type.qualified != nullptr ? in_part(type.qualified->type)
                                     : std::ranges::any_of(type.items, in_part);
  }

  // A field of an existential type gets a selector without clauses, which nothing may call.
  void constructor(Entity& type, const ConstructorDecl& decl) {
    Entity* entity = member(type, Kind::Constructor, decl.name, decl.position);
    entity->constructor = &decl;
    for (const FieldDecl& field_decl : decl.fields) {
      if (!field_decl.name) continue;
      Entity* selector = field(type, field_decl);
      if (std::ranges::count(entity->fields, selector) > 0) {
        fail(field_decl.position, "the constructor `{}` has the field `{}` twice", decl.name,
             field_decl.name);
      }
      entity->fields.push_back(selector);
      if (mentions(*field_decl.type, decl.hidden.variables)) continue;
      if (selector->binding->clauses.empty()) module_->values.bindings.push_back(selector->binding);
      selector->binding->clauses.push_back(selector_clause(entity, selector, field_decl.position));
    }
  }

  Entity* field(Entity& type, const FieldDecl& decl) {
    const auto found = by_name_.find(std::pair(Namespace::Value, decl.name));
    if (found != by_name_.end() && found->second->parent == &type) return found->second;
    Binding* binding = arena_.add(Binding{.position = decl.position, .name = decl.name});
    Entity* entity = variable(*binding, decl.name, decl.position, Kind::Field);
    entity->parent = &type;
    return type.fields.emplace_back(entity);
  }

  // field Constructor {field = x} = x
  Clause selector_clause(Entity* constructor, Entity* field, Position position) {
    const auto name = [&](Expr::Kind kind, Entity* entity) {
      return arena_.add(
          Expr{.kind = kind, .position = position, .name = {.name = entity->name}, .entity = entity});
    };
    Entity* value = arena_.add(Entity{.name = field->name, .position = position});
    Pattern* pattern =
        arena_.add(Expr{.kind = Expr::Kind::Record,
                        .position = position,
                        .items = {name(Expr::Kind::Con, constructor), name(Expr::Kind::Var, field),
                                  name(Expr::Kind::Var, value)}});
    return {.position = position, .patterns = {pattern}, .bodies = {{.body = name(Expr::Kind::Var, value)}}};
  }

  Module* module_;
  Arena& arena_;
  absl::flat_hash_map<std::pair<Namespace, Name>, Entity*> by_name_;
  std::vector<Entity*> entities_;
};

void attach_properties(Definer& definer, const Declarations& declarations) {
  definer.signatures(declarations);
  definer.fixities(declarations);
  definer.pragmas(declarations);
}

}  // namespace

void define_top_level(Module& module, Arena& arena) {
  for (const Binding* binding : module.values.bindings) {
    if (binding->is_strict()) fail(binding->position, "a top-level binding cannot be strict");
  }
  Definer definer(&module, arena);
  definer.bindings(module.values);
  for (TypeDecl* decl : module.types) definer.type(*decl);
  for (const auto& signature : module.kind_signatures) definer.kind_signature(signature);
  for (const RoleAnnotation& annotation : module.annotations) definer.roles(annotation);
  for (const PatternSynonym& decl : module.pattern_synonyms) definer.synonym(decl);
  for (const PrimitiveDecl& decl : module.primitives) definer.primitive(decl);
  attach_properties(definer, module.values);
  module.entities = definer.take();
  const Name qualifier = arena.intern(without_package(module.name.text()));
  for (Entity* entity : module.entities) {
    module.scope.add({.name = entity->name}, entity);
    module.scope.add({qualifier, entity->name}, entity);
  }
}

std::vector<Entity*> define_locals(const Declarations& declarations, Arena& arena) {
  Definer definer(nullptr, arena);
  definer.bindings(declarations);
  attach_properties(definer, declarations);
  return definer.take();
}

std::vector<Name> names_bound(const std::vector<Statement>& statements,
                              absl::FunctionRef<void(Pattern&)> expand_wildcards) {
  std::vector<Name> names;
  absl::flat_hash_set<Name> seen;
  const auto add = [&](Name name) {
    if (seen.insert(name).second) names.push_back(name);
  };
  const auto add_pattern = [&](Pattern& pattern) {
    expand_wildcards(pattern);
    for_each_variable(pattern, [&](const Pattern& variable) { add(variable.name.name); });
  };
  for (const Statement& statement : statements) {
    if (statement.pattern != nullptr) add_pattern(*statement.pattern);
    if (statement.declarations == nullptr) continue;
    for (const Binding* binding : statement.declarations->bindings)
      binding->pattern != nullptr ? add_pattern(*binding->pattern) : add(binding->name);
  }
  return names;
}

std::vector<Entity*> define_method_bodies(const Declarations& declarations, bool has_own_signatures,
                                          Module& module, Arena& arena) {
  for (const Binding* binding : declarations.bindings) {
    if (binding->pattern != nullptr) fail(binding->position, "a method cannot be defined by a pattern");
  }
  Definer definer(&module, arena);
  definer.bindings(declarations);
  if (has_own_signatures) definer.signatures(declarations);
  definer.pragmas(declarations);
  std::vector<Entity*> bodies = definer.take();
  for (Entity* body : bodies) body->is_instance_method = has_own_signatures;
  return bodies;
}

}  // namespace lazuli::syntax
