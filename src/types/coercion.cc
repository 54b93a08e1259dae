// Coercible. Two types are coercible if they differ only in newtypes whose constructors are in scope, and not
// in any nominal argument (see roles.h). The evidence is the library's one instance, with parts for
// whatever else the proof rests on.
#include <algorithm>
#include <array>

#include "types/printer.h"
#include "types/solver.h"

namespace lazuli::types {

namespace {

[[noreturn]] void refuse_coercion(Type* from, Type* to, Position position, std::string_view detail = "") {
  Printer printer;
  const std::string source = printer.show(from);
  syntax::fail(position, "`{}` cannot be coerced to `{}`{}", source, printer.show(to), detail);
}

// Whether it would be unwrapped, had it all its arguments.
bool is_partial_newtype(Type* type, const syntax::Scope& scope) {
  const Spine spine = spine_of(type);
  const Entity* head = spine.head->constructor;
  return head != nullptr && head->kind == Entity::Kind::Newtype &&
         spine.arguments.size() < head->declaration->parameters.size() &&
         scope.has_under_any_name(head->members[0]);
}

}  // namespace

Predicate Solver::coercion(Type* from, Type* to) {
  return {coercible_, store_.apply(store_.predicate(coercible_, from).type, to)};
}

// Unwrapping would never show this of a recursive newtype.
bool Solver::differ_only_in_phantoms(Type* from, Type* to, Position position) {
  const Spine left = spine_of(from);
  const Spine right = spine_of(to);
  const Entity* head = left.head->constructor;
  if (head == nullptr || head != right.head->constructor || head->kind != Entity::Kind::Newtype) return false;
  const std::vector<Role>& roles = roles_.of(*head);
  if (left.arguments.size() != roles.size() || right.arguments.size() != roles.size()) return false;
  for (size_t i = 0; i < roles.size(); ++i) {
    if (roles[i] != Role::Phantom && !store_.equal(left.arguments[i], right.arguments[i], position))
      return false;
  }
  return true;
}

void Solver::reduce_coercion(const Wanted& wanted, const std::vector<Given>& givens, Care care, size_t depth,
                             std::vector<Wanted>& out) {
  const Position position = wanted.position;
  const syntax::Scope& scope = wanted.module->scope;
  const std::vector<Type*> sides = spine_of(wanted.predicate.type).arguments;
  Type* from = environment_.representation(sides[0], &scope);
  Type* to = environment_.representation(sides[1], &scope);
  const Given* given = nullptr;
  const auto is_evident = [&](Type* a, Type* b) {
    if (store_.equal(a, b, position)) return true;
    // What is given of `f` and `g` holds of `f x` and `g x`.
    for (;; a = follow(a->function), b = follow(b->function)) {
      given = find(givens, coercion(a, b), position);
      if (given == nullptr) given = find(givens, coercion(b, a), position);
      a = follow(a);
      b = follow(b);
      if (given != nullptr || a->kind != Type::Kind::App || b->kind != Type::Kind::App || a->has_forall ||
          b->has_forall || !store_.equal(a->argument, b->argument, position))
        return given != nullptr;
    }
  };
  const bool holds = is_evident(sides[0], sides[1]) || is_evident(from, to) ||
                     differ_only_in_phantoms(sides[0], sides[1], position);
  const bool has_variables =
      is_polytype(from) || is_partial_newtype(from, scope) || is_partial_newtype(to, scope);
  bool is_open = std::ranges::any_of(
      std::array{from, to}, [](Type* type) { return spine_of(type).head->kind == Type::Kind::Unknown; });
  if (has_variables || store_.has_family(coercion(from, to).type, position)) {
    store_.for_each_variable(
        wanted.predicate.type,
        [&](const Type* variable) { is_open |= variable->kind == Type::Kind::Unknown; }, position);
  }
  if (!holds && is_open && care == Care::WaitForGivens) return out.push_back(wanted);

  *wanted.evidence = {.kind = Evidence::Kind::Instance,
                      .type_class = coercible_,
                      .instance = instances_.candidates(wanted.predicate, *wanted.module)[0]};
  if (given != nullptr) wanted.evidence->parts = {given->evidence};
  if (holds) return;
  if (from != sides[0] || to != sides[1]) {
    reduce(want_part(wanted, coercion(from, to)), givens, care, depth + 1, out);
  } else if (!has_variables || !coerce_for_all(wanted, from, to, givens, depth)) {
    coerce_parts(wanted, from, to, givens, care, depth, out);
  }
}

// Neither type can be unwrapped.
void Solver::coerce_parts(const Wanted& wanted, Type* from, Type* to, const std::vector<Given>& givens,
                          Care care, size_t depth, std::vector<Wanted>& out) {
  const Position position = wanted.position;
  const Spine left = spine_of(from);
  const Spine right = spine_of(to);
  const Entity* head = left.head->constructor;
  if (head == nullptr || head != right.head->constructor || left.arguments.size() != right.arguments.size()) {
    if (store_.unify(from, to, position) != TypeStore::Outcome::Unified) refuse_coercion(from, to, position);
    return;
  }
  const std::vector<Role>& roles = roles_.of(*head);
  for (size_t i = 0; i < left.arguments.size(); ++i) {
    const Role role = i < roles.size() ? roles[i] : Role::Nominal;
    if (role == Role::Phantom) continue;
    if (role == Role::Representational) {
      reduce(want_part(wanted, coercion(left.arguments[i], right.arguments[i])), givens, care, depth + 1,
             out);
    } else if (store_.unify(left.arguments[i], right.arguments[i], position) != TypeStore::Outcome::Unified) {
      refuse_coercion(from, to, position,
                      fmt::format(": argument {} of `{}` must stay the same", i + 1, head->name));
    }
  }
}

// For polytypes, and for type constructors that lack arguments: compares them at new rigid variables. Those
// mean nothing outside, so nothing that has them is left for later. False if the types have another form.
bool Solver::coerce_for_all(const Wanted& wanted, Type* from, Type* to, const std::vector<Given>& givens,
                            size_t depth) {
  const Position position = wanted.position;
  const auto is_unknown = [](Type* type) { return spine_of(type).head->kind == Type::Kind::Unknown; };
  if (const auto opened = store_.open_together(from, to, position)) {
    const auto& [left, right] = *opened;
    for (size_t i = 0; i < left.context.size(); ++i) {
      if (store_.unify(left.context[i].type, right.context[i].type, position) !=
          TypeStore::Outcome::Unified) {
        refuse_coercion(from, to, position);
      }
    }
    from = left.type;
    to = right.type;
  } else if (is_polytype(from) || is_polytype(to) || is_unknown(from) || is_unknown(to)) {
    return false;
  } else {
    Type* argument = store_.rigid({}, UINT32_MAX);
    from = store_.apply(from, argument);
    to = store_.apply(to, argument);
  }
  std::vector<Wanted> left_over;
  reduce(want_part(wanted, coercion(from, to)), givens, Care::UseInstances, depth + 1, left_over);
  if (!left_over.empty()) refuse_coercion(from, to, position);
  return true;
}

}  // namespace lazuli::types
