#include "types/pattern_synonyms.h"

#include <ranges>

namespace lazuli::types {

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
  scheme.type = store.function(scheme.type, builtin("Maybe", {&results, 1}));
  return scheme;
}

Scheme builder_scheme(Environment& environment, const Entity& synonym) {
  Scheme scheme = environment.scheme_of(*synonym.matcher);
  const std::vector<Type*> sides = spine_of(scheme.type).arguments;
  std::vector<Type*> arguments = spine_of(sides[1]).arguments;
  if (synonym.index != 1) arguments = spine_of(arguments[0]).arguments;
  scheme.type = sides[0];
  for (Type* argument : arguments | std::views::reverse)
    scheme.type = environment.store().function(argument, scheme.type);
  return scheme;
}

}  // namespace lazuli::types
