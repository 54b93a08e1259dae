#include "types/pattern_synonyms.h"

#include <ranges>

namespace lazuli::types {

namespace {

size_t count_predicates(Type* context) {
  const Spine spine = spine_of(context);
  if (spine.head->constructor->kind == Entity::Kind::Class) return 1;
  size_t count = 0;
  for (Type* part : spine.arguments) count += count_predicates(part);
  return count;
}

// In `forall u. required => forall e. provided => arguments -> t`, a variable that no `forall` binds is
// hidden unless `t` or `required` has it. Takes what is provided out of the scheme, whose type is `t`.
Type* package_if_needed(Environment& environment, const Entity& synonym, Scheme& scheme, Type* results) {
  TypeStore& store = environment.store();
  const syntax::QualifiedType& written = *synonym.signature;
  const size_t required =
      written.context.empty()
          ? 0
          : count_predicates(environment.convert(*written.context[0], *synonym.module, {}).type);
  std::vector<Type*> variables(scheme.variables.size());
  for (size_t i = 0; i < written.variables.size(); ++i) variables[i] = store.bound(i, scheme.variables[i]);
  const auto keep = [&](Type* variable) { variables[variable->index] = variable; };
  store.for_each_variable(scheme.type, keep, synonym.position);
  for (size_t i = 0; i < required; ++i)
    store.for_each_variable(scheme.context[i].type, keep, synonym.position);

  Polytype contents;
  for (size_t i = 0; i < variables.size(); ++i) {
    if (variables[i] == nullptr)
      variables[i] = contents.variables.emplace_back(store.quantified(scheme.variables[i]));
  }
  for (const Predicate& provided : scheme.context | std::views::drop(required))
    contents.context.push_back(store.substitute(provided, variables, synonym.position));
  if (contents.variables.empty() && contents.context.empty()) return results;
  scheme.context.resize(required);
  contents.type = store.substitute(results, variables, synonym.position);
  return environment.package(contents);
}

}  // namespace

Scheme matcher_scheme(Environment& environment, const Entity& synonym) {
  TypeStore& store = environment.store();
  const auto builtin = [&](std::string_view name, std::span<Type* const> arguments) {
    return store.apply(store.constructor(environment.modules().builtin_type(name)), arguments);
  };
  Scheme scheme = environment.scheme_of(synonym);
  std::vector<Type*> arguments(synonym.index);
  for (Type*& argument : arguments) {
    if (!store.is_function(scheme.type))
      syntax::fail(synonym.position, "the pattern `{}` has more arguments than its signature", synonym.name);
    store.split_function(scheme.type, argument, scheme.type, synonym.position);
  }
  Type* results =
      arguments.size() == 1 ? arguments[0] : builtin(syntax::tuple_name(arguments.size()), arguments);
  results = package_if_needed(environment, synonym, scheme, results);
  scheme.type = store.function(scheme.type, builtin("Maybe", {&results, 1}));
  return scheme;
}

Scheme builder_scheme(Environment& environment, const Entity& synonym) {
  Scheme scheme = environment.scheme_of(*synonym.matcher);
  const std::vector<Type*> sides = spine_of(scheme.type).arguments;
  std::vector<Type*> arguments = spine_of(sides[1]).arguments;
  if (Type* package = environment.polytype_of_package(arguments[0])) {
    const auto bind = [&](Name name) {
      scheme.variables.push_back(name);
      return environment.store().bound(scheme.variables.size() - 1, name);
    };
    const Polytype contents = environment.store().open(package, bind, synonym.position);
    scheme.context.insert(scheme.context.end(), contents.context.begin(), contents.context.end());
    arguments = {contents.type};
  }
  if (synonym.index != 1) arguments = spine_of(arguments[0]).arguments;
  scheme.type = sides[0];
  for (Type* argument : arguments | std::views::reverse)
    scheme.type = environment.store().function(argument, scheme.type);
  return scheme;
}

}  // namespace lazuli::types
