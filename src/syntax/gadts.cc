#include "syntax/gadts.h"

#include <algorithm>

namespace lazuli::syntax {

namespace {

void lower(ConstructorDecl& constructor, const TypeDecl& type, Arena& arena) {
  const TypeExpr& result = *constructor.result;
  const TypeExpr& head = result.head();
  const size_t arguments = result.items.empty() ? 0 : result.items.size() - 1;
  if (head.kind != TypeExpr::Kind::Con || resolve_type(head, *type.entity->module) != type.entity ||
      arguments != type.parameters.size()) {
    fail(result.position, "the constructor `{}` must give a `{}`, with {} arguments", constructor.name,
         type.name, type.parameters.size());
  }
  const auto node = [&](TypeExpr::Kind kind, Name name, std::vector<const TypeExpr*> items = {}) {
    return arena.add(TypeExpr{kind, result.position, {.name = name}, std::move(items)});
  };
  std::vector<Name>& parameters = constructor.parameters;
  for (size_t i = 1; i <= arguments; ++i) {
    const TypeExpr* argument = result.items[i];
    // A repeated variable names the last of its parameters, since that is the one that `Foldable` folds.
    const auto is_same = [&](const TypeExpr* later) { return later->name.name == argument->name.name; };
    if (argument->kind == TypeExpr::Kind::Var &&
        std::ranges::none_of(std::span(result.items).subspan(i + 1), is_same)) {
      parameters.push_back(argument->name.name);
      continue;
    }
    parameters.push_back(arena.intern(fmt::format("parameter {}", i)));
    constructor.hidden.context.push_back(node(TypeExpr::Kind::App, {},
                                              {node(TypeExpr::Kind::Con, arena.intern("~")),
                                               node(TypeExpr::Kind::Var, parameters.back()), argument}));
  }
  constructor.hidden.variables = constructor.signature_variables;
  for (const Name name : parameters) std::erase(constructor.hidden.variables, name);
}

}  // namespace

void lower_gadts(Module& module, Arena& arena) {
  for (TypeDecl* type : module.types) {
    for (size_t i = 0; i < type->constructors.size(); ++i) {
      ConstructorDecl& constructor = type->constructors[i];
      if (constructor.result != nullptr) {
        lower(constructor, *type, arena);
        // GHC's rule for `Show`.
        constructor.is_infix = constructor.name.text().starts_with(':') && constructor.fields.size() == 2 &&
                               !constructor.fields[0].name && type->entity->members[i]->fixity;
      }
      if (constructor.is_existential() && type->kind == Entity::Kind::Newtype) {
        fail(constructor.position, "the constructor of a newtype cannot have a `forall` or a context{}",
             constructor.result != nullptr ? ", or refine its type" : "");
      }
    }
  }
}

}  // namespace lazuli::syntax
