#include "types/equations.h"

#include <algorithm>

namespace lazuli::types {

using syntax::Equation;
using syntax::fail;

namespace {

const Entity& family_of(const Equation& equation, const syntax::Module& module) {
  const syntax::TypeExpr& head = equation.left->head();
  const Entity* family = head.kind == syntax::TypeExpr::Kind::Con ? resolve_type(head, module) : nullptr;
  if (family == nullptr || family->kind != Entity::Kind::Family)
    fail(head.position, "the left side of an equation must start with a type family");
  return *family;
}

// As with a method, any name under which it is in scope will do.
const Entity& family_of(const Equation& equation, const Entity& type_class, const syntax::Module& module) {
  const Name name = equation.left->head().name.name;
  const std::vector<syntax::TypeDecl*>& families = type_class.declaration->families;
  const auto found = std::ranges::find(families, name, &syntax::TypeDecl::name);
  if (found == families.end() || (*found)->is_data_family ||
      !module.scope.has_under_any_name((*found)->entity))
    fail(equation.left->position, "`{}` is not a visible type family of the class `{}`", name,
         type_class.name);
  return *(*found)->entity;
}

Families::Equation convert_default(const Equation& equation, const Entity& type_class,
                                   Environment& environment) {
  const Families::Equation result =
      environment.convert(equation, family_of(equation, type_class, *type_class.module), *type_class.module);
  const std::vector<Type*> patterns = spine_of(result.left).arguments;
  for (size_t i = 0; i < patterns.size(); ++i) {
    if (patterns[i]->kind != Type::Kind::Bound || patterns[i]->index != i)
      fail(result.position, "the left side of a default must have a different variable for each argument");
  }
  return result;
}

// The family at the predicate's arguments. Its other parameters are the variables from `first` on.
Type* family_at(const syntax::TypeDecl& family, Predicate predicate, size_t first, TypeStore& store) {
  const std::vector<Name>& of_class = predicate.type_class->declaration->parameters;
  const std::vector<Type*> arguments = spine_of(predicate.type).arguments;
  Type* applied = store.constructor(family.entity);
  for (const Name name : family.parameters) {
    const size_t place = std::ranges::find(of_class, name) - of_class.begin();
    applied = store.apply(applied, place < arguments.size() ? arguments[place] : store.bound(first++, name));
  }
  return applied;
}

void add_unwritten(const Instance& instance, const syntax::TypeDecl& family, Environment& environment) {
  TypeStore& store = environment.store();
  const size_t first = instance.head.variables.size();
  Families::Equation equation{instance.position, first + family.parameters.size(),
                              family_at(family, instance.predicate(), first, store)};
  if (instance.source == Instance::Source::Borrowed) {
    equation.right = store.family(family_at(family, instance.borrowed, first, store));
    return store.families().add(equation);
  }
  for (const Equation& written : instance.type_class->declaration->equations) {
    if (written.left->head().name.name != family.name) continue;
    equation.right = store.substitute(convert_default(written, *instance.type_class, environment).right,
                                      spine_of(equation.left).arguments, instance.position);
    store.families().add(equation);
  }
}

// It reduces nothing, since a data family makes no node of a family. It is there to be checked.
Families::Equation as_equation(const syntax::TypeDecl& data_instance, Environment& environment) {
  TypeStore& store = environment.store();
  Families::Equation equation{data_instance.position, 0, environment.generic_type(*data_instance.entity).type,
                              store.constructor(data_instance.entity)};
  for (const Name name : data_instance.parameters)
    equation.right = store.apply(equation.right, store.bound(equation.variables++, name));
  return equation;
}

}  // namespace

void add_equations(const syntax::Module& module, Environment& environment) {
  Families& families = environment.store().families();
  for (const syntax::TypeDecl* decl : module.types) {
    if (decl->instance_head != nullptr) families.add(as_equation(*decl, environment));
    for (const Equation& equation : decl->equations) {
      if (decl->kind == Entity::Kind::Class) {
        convert_default(equation, *decl->entity, environment);
      } else if (&family_of(equation, module) == decl->entity) {
        families.add(environment.convert(equation, *decl->entity, module));
      } else {
        fail(equation.left->position, "each equation here must be one of `{}`", decl->name);
      }
    }
  }
  for (const Equation& equation : module.equations) {
    const Entity& family = family_of(equation, module);
    if (family.declaration->is_closed)
      fail(equation.left->position, "the type family `{}` is closed, and takes no more equations",
           family.name);
    families.add(environment.convert(equation, family, module));
  }
}

void add_equations(const Instance& instance, const std::vector<Equation>& written, Environment& environment) {
  std::vector<syntax::TypeDecl*> unwritten = instance.type_class->declaration->families;
  for (const Equation& equation : written) {
    const Entity& family = family_of(equation, *instance.type_class, *instance.module);
    environment.store().families().add(environment.convert(equation, family, *instance.module));
    std::erase(unwritten, family.declaration);
  }
  for (const syntax::TypeDecl* family : unwritten) {
    if (!family->is_data_family) add_unwritten(instance, *family, environment);
  }
}

}  // namespace lazuli::types
