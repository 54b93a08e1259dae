#include "types/kinds.h"

#include <absl/container/flat_hash_set.h>

#include "types/printer.h"

namespace lazuli::types {

using syntax::fail;
using syntax::TypeExpr;

Kinds::Kinds(syntax::ModuleSet& modules, TypeStore& store)
    : store_(store),
      star_entity_{.kind = Entity::Kind::Data, .name = modules.arena().intern("*")},
      star_(store.constructor(&star_entity_)) {}

void Kinds::infer(const std::vector<syntax::Module*>& modules) {
  absl::flat_hash_set<const syntax::Module*> seen;
  absl::flat_hash_set<const syntax::Module*> awaited;
  std::vector<const syntax::TypeDecl*> group;
  for (const syntax::Module* module : modules) {
    seen.insert(module);
    awaited.erase(module);
    for (const syntax::Import& import : module->imports) {
      if (!seen.contains(import.module)) awaited.insert(import.module);
    }
    group.insert(group.end(), module->types.begin(), module->types.end());
    if (awaited.empty()) infer_together(std::exchange(group, {}));
  }
}

void Kinds::infer_together(const std::vector<const syntax::TypeDecl*>& types) {
  for (const syntax::TypeDecl* decl : types) {
    Type* kind =
        decl->kind == Entity::Kind::Synonym || decl->kind == Entity::Kind::Family ? store_.unknown(0) : star_;
    for (size_t i = 0; i < decl->parameters.size(); ++i) kind = store_.function(store_.unknown(0), kind);
    kinds_[decl->entity] = kind;
  }
  for (const syntax::TypeDecl* decl : types) check_declaration(*decl, *decl->entity->module);
  for (const syntax::TypeDecl* decl : types) take_written_kinds(*decl);
  // A kind that nothing fixes is `*` where a type is written. Unification leaves it open, since GHC has
  // types, such as Proxy, that take an argument of any kind.
  for (const syntax::TypeDecl* decl : types) {
    const auto left_open = [&](Type* /*unknown*/) {
      return decl->name.text() == "->" ? star_ : store_.unknown(0);
    };
    store_.set_kind(decl->entity, store_.map_variables(kinds_[decl->entity], left_open, decl->position));
  }
  for (const syntax::TypeDecl* decl : types) {
    store_.for_each_variable(
        kinds_[decl->entity], [&](Type* unknown) { unknown->link = star_; }, decl->position);
  }
}

void Kinds::check_declaration(const syntax::TypeDecl& decl, const syntax::Module& module) {
  Context context{module};
  Type* result = kinds_[decl.entity];
  for (const Name parameter : decl.parameters) {
    store_.split_function(result, context.variables[parameter], result, decl.position);
  }
  if (decl.instance_head != nullptr) check(*decl.instance_head, star_, context);
  for (const syntax::ConstructorDecl& constructor : decl.constructors) {
    Context own{module};
    for (size_t i = 0; i < decl.parameters.size(); ++i)
      own.variables[decl.parameters_in(constructor)[i]] = context.variables[decl.parameters[i]];
    for (const Name name : constructor.hidden.variables) own.variables[name] = nullptr;
    for (const TypeExpr* constraint : constructor.hidden.context) check_constraint(*constraint, own);
    for (const syntax::FieldDecl& field : constructor.fields) check(*field.type, star_, own);
  }
  for (const syntax::TypeDecl* family : decl.families) share_with_family(*family, context);
  if (decl.is_closed) {
    for (const syntax::Equation& equation : decl.equations) check_equation(equation, *decl.entity, module);
  }
  for (const TypeExpr* superclass : decl.superclasses) check_constraint(*superclass, context);
  for (const auto* signatures : {&decl.methods.signatures, &decl.default_signatures}) {
    for (const auto& signature : *signatures) {
      Context own = context;
      check(*signature.value, own);
    }
  }
  context.allows_classes = module.extensions.has(syntax::Extension::ConstraintKinds);
  if (decl.expansion != nullptr) check(*decl.expansion, result, context);
}

void Kinds::share_with_family(const syntax::TypeDecl& family, const Context& of_class) {
  Type* rest = kinds_[family.entity];
  for (const Name name : family.parameters) {
    Type* parameter = nullptr;
    store_.split_function(rest, parameter, rest, family.position);
    if (const auto found = of_class.variables.find(name); found != of_class.variables.end())
      store_.unify(parameter, found->second, family.position);
  }
}

void Kinds::check_equation(const syntax::Equation& equation, const Entity& family,
                           const syntax::Module& module) {
  Context context{module};
  check(*equation.right, apply_kind(kind_of(family), *equation.left, context), context);
}

// A written kind settles what no use has. One that a use contradicts is passed over.
void Kinds::take_written_kinds(const syntax::TypeDecl& decl) {
  Type* rest = kinds_[decl.entity];
  for (const TypeExpr* kind : decl.written_kinds) {
    Type* parameter = nullptr;
    store_.split_function(rest, parameter, rest, decl.position);
    if (kind != nullptr && kind->kind == TypeExpr::Kind::App)
      store_.unify(parameter, convert(*kind), decl.position);
  }
  if (decl.kind == Entity::Kind::Family && decl.written_result_kind != nullptr)
    store_.unify(rest, convert(*decl.written_result_kind), decl.position);
}

// What a name stands for is left open, and so is `*` unless a use says otherwise.
Type* Kinds::convert(const TypeExpr& kind) {
  if (kind.kind != TypeExpr::Kind::App) return store_.unknown(0);
  return store_.function(convert(*kind.items[1]), convert(*kind.items[2]));
}

void Kinds::check_signature(const syntax::QualifiedType& signature, const syntax::Module& module) {
  Context context{module};
  check(signature, context);
}

void Kinds::check_instance(const syntax::QualifiedType& head, const syntax::Module& module) {
  Context context{module};
  check_constraint(*head.type, context);
  for (const TypeExpr* constraint : head.context) check_constraint(*constraint, context);
}

size_t Kinds::arity_of_last_parameter(const Entity& type_class) const {
  Type* last = star_;
  for (Type* kind = kinds_.at(&type_class); store_.is_function(kind);)
    store_.split_function(kind, last, kind, {});
  size_t arity = 0;
  for (; store_.is_function(last); ++arity) last = follow(last)->argument;
  return arity;
}

void Kinds::check(const syntax::QualifiedType& signature, Context& context) {
  std::vector<Type*> hidden;
  for (const Name name : signature.variables)
    hidden.push_back(std::exchange(context.variables[name], nullptr));
  for (const TypeExpr* constraint : signature.context) check_constraint(*constraint, context);
  check(*signature.type, star_, context);
  for (size_t i = hidden.size(); i-- > 0;) context.variables[signature.variables[i]] = hidden[i];
}

void Kinds::check_constraint(const TypeExpr& constraint, Context& context) {
  const TypeExpr& head = constraint.head();
  if (head.kind != TypeExpr::Kind::Con || head.name.name.text() == "->") {
    fail(constraint.position, "expected a class and a type, such as `Eq a`");
  }
  const Entity* entity = resolve_type(head, context.module);
  if (entity->name.text().starts_with('(')) {
    for (size_t i = 1; i < constraint.items.size(); ++i) check_constraint(*constraint.items[i], context);
    return;
  }
  if (entity->kind == Entity::Kind::Family) syntax::unsupported(head.position, "a family of constraints");
  if (entity->kind != Entity::Kind::Class && entity->kind != Entity::Kind::Synonym) {
    fail(head.position, "`{}` is a type, not a class", entity->name);
  }
  Type* kind = apply_kind(kind_of(*entity), constraint, context);
  if (store_.unify(kind, star_, head.position) != TypeStore::Outcome::Unified) {
    fail(head.position, "the class `{}` is given too few arguments", entity->name);
  }
}

void Kinds::check(const TypeExpr& type, Type* expected, Context& context) {
  Type* actual = kind_of(type, context);
  if (store_.unify(expected, actual, type.position) == TypeStore::Outcome::Unified) return;
  Printer printer;
  const std::string wanted = printer.show(expected);
  fail(type.position, "this type has the wrong number of arguments: expected the kind `{}`, but it has `{}`",
       wanted, printer.show(actual));
}

Type* Kinds::kind_of(const TypeExpr& type, Context& context) {
  if (type.kind == TypeExpr::Kind::Var) {
    Type*& kind = context.variables[type.name.name];
    if (kind == nullptr || type.name.name.text() == "_") kind = store_.unknown(0);
    return kind;
  }
  if (type.kind == TypeExpr::Kind::Con) {
    const Entity* entity = resolve_type(type, context.module);
    if (entity->kind == Entity::Kind::Class && !context.allows_classes) {
      fail(type.position, "`{}` is a class, not a type", entity->name);
    }
    return kind_of(*entity);
  }
  if (type.kind == TypeExpr::Kind::App) return apply_kind(kind_of(type.head(), context), type, context);
  check(*type.qualified, context);
  return star_;
}

// A constructor that is used as a type gives a `*`, whatever its own type. It and a few of the library's
// types take arguments of any kind.
Type* Kinds::kind_of(const Entity& entity) {
  if (entity.kind == Entity::Kind::Constructor) {
    Type* kind = star_;
    for (size_t i = 0; i < entity.constructor->fields.size(); ++i)
      kind = store_.function(store_.unknown(0), kind);
    return kind;
  }
  const std::string_view name = entity.module->file->is_library() ? entity.name.text() : "";
  const bool takes_one = name == "Proxy" || name == "Typeable";
  if (!takes_one && name != "Const" && name != "~" && name != "Coercible" && name != ":~:")
    return kinds_.at(&entity);
  Type* any = store_.unknown(0);
  Type* last = store_.function(any, star_);
  return takes_one ? last : store_.function(name == "Const" ? star_ : any, last);
}

// The kind of `type`, given that of its head.
Type* Kinds::apply_kind(Type* result, const TypeExpr& type, Context& context) {
  for (size_t i = 1; i < type.items.size(); ++i) {
    Type* parameter = nullptr;
    if (!store_.split_function(result, parameter, result, type.position)) {
      fail(type.position, "the type `{}` is given too many arguments", to_text(type.items[0]->name));
    }
    check(*type.items[i], parameter, context);
  }
  return result;
}

}  // namespace lazuli::types
