// Carriers: the `Just`, `Nothing` and tuples in which a generated view, such as a pattern synonym's matcher,
// gives its results. No program can name such a view. So a carrier may hold a polytype, and a `Just` may hold
// a package (see environment.h), which it makes and opens as an existential constructor would.
#include <algorithm>

#include "types/inference.h"

namespace lazuli::types {

using syntax::Expr;

namespace {

bool is_just(const Expr& carrier) { return carrier.entity->name.text() == "Just"; }

}  // namespace

// The arguments of the carrier's type, which are also the types of its fields.
std::vector<Type*> Inference::carried_types(const Expr& carrier, Type* expected) {
  const Entity& type = *carrier.entity->parent;
  std::vector<Type*> held = spine_of(expected).arguments;
  if (spine_of(expected).head->constructor == &type && held.size() == type.declaration->parameters.size())
    return held;
  held.resize(type.declaration->parameters.size());
  std::ranges::generate(held, [&] { return hole(); });
  unify(expected, store_.apply(store_.constructor(&type), held), carrier.position);
  return held;
}

void Inference::check_carrier(const Expr& expr, Type* expected) {
  const bool is_applied = expr.kind == Expr::Kind::App;
  const Expr& carrier = is_applied ? *expr.items[0] : expr;
  const std::span<Expr* const> results = std::span(expr.items).subspan(is_applied ? 1 : 0);
  if (is_applied && follow(expected)->is_hole) {
    std::vector<Type*> held;
    for (const Expr* result : results) held.push_back(infer_carried(*result));
    if (is_just(carrier)) held[0] = package_if_needed(held[0], carrier);
    return unify(expected, store_.apply(store_.constructor(carrier.entity->parent), held), expr.position);
  }
  std::vector<Type*> held = carried_types(carrier, expected);
  if (Type* package = is_just(carrier) ? environment_.polytype_of_package(held[0]) : nullptr) {
    const Polytype contents = store_.open(package, [&](Name /*hidden*/) { return fresh(); }, expr.position);
    for (const Predicate& provided : contents.context) want(provided, carrier);
    held[0] = contents.type;
  }
  for (size_t i = 0; i < results.size(); ++i) check(*results[i], held[i]);
}

// A polymorphic variable stays so.
Type* Inference::infer_carried(const Expr& result) {
  Type* own = result.kind == Expr::Kind::Var ? environment_.scheme_of(*result.entity).type : nullptr;
  Type* type = own != nullptr && is_polytype(own) ? own : hole();
  check(result, type);
  return type;
}

// For a matcher without a signature. That is at level 1, so only its pattern makes a deeper Rigid, or a
// given. It hides those that its results have, and provides each given that is about no other.
Type* Inference::package_if_needed(Type* results, const Expr& carrier) {
  if (!refinements_.empty())
    syntax::fail(carrier.position, "a pattern synonym that refines a type needs a signature");
  Polytype contents;
  absl::flat_hash_map<const Type*, Type*> hidden;
  const auto is_hidden = [](const Type* variable) {
    return variable->kind == Type::Kind::Rigid && variable->level > 1;
  };
  const auto hide = [&](Type* variable) {
    if (!is_hidden(variable)) return variable;
    Type*& entry = hidden[variable];
    return entry != nullptr ? entry
                            : entry = contents.variables.emplace_back(store_.quantified(variable->name));
  };
  contents.type = store_.map_variables(results, hide, carrier.position);
  for (const auto& [predicate, evidence] : givens_) {
    bool is_provided = evidence->kind == Evidence::Kind::Parameter;
    const auto note = [&](const Type* variable) {
      is_provided &= !is_hidden(variable) || hidden.contains(variable);
    };
    store_.for_each_variable(predicate.type, note, carrier.position);
    if (!is_provided) continue;
    want(predicate, carrier);
    contents.context.push_back(
        {predicate.type_class, store_.map_variables(predicate.type, hide, carrier.position)});
  }
  return contents.variables.empty() && contents.context.empty() ? results : environment_.package(contents);
}

void Inference::check_carrier_pattern(syntax::Pattern& pattern, Type* expected) {
  std::vector<Type*> held = carried_types(pattern, expected);
  if (Type* package = is_just(pattern) ? environment_.polytype_of_package(held[0]) : nullptr) {
    const Polytype contents =
        store_.open(package, [&](Name name) { return store_.rigid(name, level_ + 1); }, pattern.position);
    held[0] = contents.type;
    if (is_in_lazy_pattern_ && contents.variables.empty()) {
      // It hides no type, so it may match here, but it gives nothing.
      solver_.assume(contents.context, out_.annotation_parameters[&pattern], pattern.position);
    } else {
      open_scope(pattern, contents.context);
      refine(openings_.back().givens, pattern.position);
    }
  }
  for (size_t i = 0; i < pattern.items.size(); ++i) check_pattern(*pattern.items[i], held[i]);
}

}  // namespace lazuli::types
