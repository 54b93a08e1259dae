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

// A signature is `forall u. required => forall e. provided => arguments -> t`.
size_t count_required(Environment& environment, const Entity& synonym) {
  const std::vector<const syntax::TypeExpr*>& contexts = synonym.signature->context;
  return contexts.empty() ? 0 : count_predicates(environment.convert(*contexts[0], *synonym.module, {}).type);
}

// For each of the signature's variables. One that no `forall` binds is hidden unless `t` or `required` has
// it.
std::vector<bool> hidden_variables(Environment& environment, const Entity& synonym, const Scheme& scheme) {
  TypeStore& store = environment.store();
  std::vector<bool> is_hidden(scheme.variables.size(), true);
  std::fill_n(is_hidden.begin(), synonym.signature->variables.size(), false);
  const auto show = [&](const Type* variable) { is_hidden[variable->index] = false; };
  Type* result = scheme.type;
  for (size_t i = 0; i < synonym.index && store.is_function(result); ++i) result = result->argument;
  store.for_each_variable(result, show, synonym.position);
  for (const Predicate& required : scheme.context | std::views::take(count_required(environment, synonym)))
    store.for_each_variable(required.type, show, synonym.position);
  return is_hidden;
}

// Takes what is provided out of the scheme.
Type* package_if_needed(Environment& environment, const Entity& synonym, Scheme& scheme, Type* results) {
  TypeStore& store = environment.store();
  const size_t required = count_required(environment, synonym);
  const std::vector<bool> is_hidden = hidden_variables(environment, synonym, environment.scheme_of(synonym));
  Polytype contents;
  std::vector<Type*> variables;
  for (size_t i = 0; i < is_hidden.size(); ++i) {
    const Name name = scheme.variables[i];
    variables.push_back(is_hidden[i] ? contents.variables.emplace_back(store.quantified(name))
                                     : store.bound(i, name));
  }
  for (const Predicate& provided : scheme.context | std::views::drop(required))
    contents.context.push_back(store.substitute(provided, variables, synonym.position));
  if (contents.variables.empty() && contents.context.empty()) return results;
  scheme.context.resize(required);
  contents.type = store.substitute(results, variables, synonym.position);
  return environment.package(contents);
}

}  // namespace

Scheme with_hidden_variables_last(Environment& environment, const Entity& synonym, const Scheme& written) {
  const std::vector<bool> is_hidden = hidden_variables(environment, synonym, written);
  std::vector<Name> names;
  std::vector<Type*> renumbered(is_hidden.size());
  for (const bool hidden : {false, true}) {
    for (size_t i = 0; i < is_hidden.size(); ++i) {
      if (is_hidden[i] != hidden) continue;
      renumbered[i] = environment.store().bound(names.size(), written.variables[i]);
      names.push_back(written.variables[i]);
    }
  }
  const Polytype opened = environment.store().open(written, renumbered, synonym.position);
  return {.variables = names, .scoped = written.scoped, .context = opened.context, .type = opened.type};
}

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
