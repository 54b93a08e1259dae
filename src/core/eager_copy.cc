#include "core/eager_copy.h"

#include <bit>

#include "core/speculation.h"

namespace lazuli::core {

namespace {

constexpr int64_t kLoopFuel = 12;

bool is_division(Primitive primitive) {
  return primitive == Primitive::Quot || primitive == Primitive::Rem ||
         primitive == Primitive::QuotUnsigned || primitive == Primitive::RemUnsigned;
}

bool is_indexing(const Expr* expr) {
  return expr->primitive == Primitive::ArrayIndex || (item_bytes(expr->primitive) > 0 && is_droppable(expr));
}

// Whether a primitive is safe, or a test of its arguments can make it so.
bool can_guard(const Expr* expr) {
  return is_total(expr) || is_division(expr->primitive) || is_indexing(expr) ||
         expr->primitive == Primitive::ConstructorIndex;
}

bool has_only_atoms(const Expr* expr) { return std::ranges::all_of(expr->args, is_atom); }

bool is_flat_constructor(const Expr* expr) { return expr->kind == Kind::Con && has_only_atoms(expr); }

bool is_cheap_scrutinee(const Expr* expr) {
  return expr->kind == Kind::Var || (expr->kind == Kind::Prim && can_guard(expr) && has_only_atoms(expr));
}

}  // namespace

bool EagerCopier::has_cheap_path(const Expr* expr) {
  if (is_let(expr)) {
    const auto& [var, value] = expr->bindings[0];
    if (expr->bindings.size() > 1 || !has_cheap_path(expr->body)) return false;
    if (var->usage.is_join) return value->kind == Kind::Lam && has_cheap_path(value->body);
    return expr->kind == Kind::Let && is_flat_constructor(value);
  }
  if (expr->kind == Kind::Case)
    return is_cheap_scrutinee(expr->body) && std::ranges::any_of(expr->alts, has_cheap_path, &Alt::body);
  if (expr->kind == Kind::App) {
    const Var* head = head_of(expr);
    return head != nullptr && has_only_atoms(expr) && head->usage.is_join;
  }
  return expr->kind == Kind::Var || is_flat_constructor(expr);
}

Expr* EagerCopier::rewrite(Expr* expr, const Exits& exits) {
  if (!has_cheap_path(expr)) return give_up(exits);
  if (is_atom(expr)) return if_evaluated(expr, result(expr, exits), exits);
  switch (expr->kind) {
    case Kind::App:
      return rewrite_jump(expr);
    case Kind::Case:
      return rewrite_case(expr, exits);
    case Kind::LetRec:
      return rewrite_loop(expr, exits);
    case Kind::Let: {
      const auto [var, value] = expr->bindings[0];
      if (var->usage.is_join) value->body = rewrite(value->body, exits);
      expr->body = rewrite(expr->body, exits);
      return expr;
    }
    default: {
      Var* value = program_.new_var("eager");
      return program_.let(value, expr, result(program_.ref(value), exits));
    }
  }
}

Expr* EagerCopier::rewrite_loop(Expr* expr, const Exits& exits) {
  const auto [var, value] = expr->bindings[0];
  Var* fuel = program_.new_var("fuel", Rep::Word);
  Var* left = program_.new_var("left", Rep::Word);
  value->params.push_back(fuel);
  loop_fuel_[var] = program_.ref(left);
  value->body = spend(fuel, left, rewrite(value->body, exits), exits);
  loop_fuel_[var] = program_.word(kLoopFuel);
  expr->body = rewrite(expr->body, exits);
  return expr;
}

Expr* EagerCopier::rewrite_jump(Expr* jump) {
  if (Expr* fuel = loop_fuel_[head_of(jump)]) jump->args.push_back(fuel);
  return jump;
}

Expr* EagerCopier::rewrite_case(Expr* expr, const Exits& exits) {
  for (Alt& alt : expr->alts) alt.body = rewrite(alt.body, exits);
  if (!is_exhaustive(expr)) expr->alts.push_back({.body = give_up(exits)});
  if (expr->body->kind == Kind::Var) return if_evaluated(expr->body, expr, exits);
  if (is_total(expr->body)) return expr;
  const std::vector<Expr*>& args = expr->body->args;
  if (is_division(expr->body->primitive)) {
    return branch(Primitive::Lt, {program_.word(0), args[1]}, expr, give_up(exits));
  }
  if (is_indexing(expr->body)) {
    Var* length = program_.new_var("length", Rep::Word);
    Var* items = program_.new_var("items", Rep::Word);
    Expr* shift = program_.word(std::countr_zero(std::max(item_bytes(expr->body->primitive), 1U)));
    expr = branch(Primitive::LtUnsigned, {args[1], program_.ref(items)}, expr, give_up(exits));
    expr = force(program_, program_.prim(Primitive::ShiftRightUnsigned, {program_.ref(length), shift}), items,
                 expr);
    expr = force(program_, program_.prim(Primitive::ArrayLength, {args[0]}), length, expr);
  }
  return if_evaluated(args[0], expr, exits);
}

Expr* EagerCopier::result(Expr* atom, const Exits& exits) {
  return program_.app(program_.ref(exits.join), {atom});
}

Expr* EagerCopier::spend(Var* fuel, Var* left, Expr* then, const Exits& exits) {
  Expr* less = program_.prim(Primitive::Sub, {program_.ref(fuel), program_.word(1)});
  return branch(Primitive::Ne, {program_.ref(fuel), program_.word(0)}, force(program_, less, left, then),
                give_up(exits));
}

Expr* EagerCopier::give_up(const Exits& exits) {
  return program_.app(program_.ref(exits.suspend), {program_.word(0)});
}

Expr* EagerCopier::if_evaluated(Expr* atom, Expr* then, const Exits& exits) {
  if (atom->kind != Kind::Var || atom->var->rep != Rep::Pointer) return then;
  return branch(Primitive::IsEvaluated, {program_.ref(atom->var)}, then, give_up(exits));
}

Expr* EagerCopier::branch(Primitive test, std::vector<Expr*> args, Expr* then, Expr* otherwise) {
  return program_.case_of(program_.prim(test, std::move(args)), program_.new_var("_", Rep::Word),
                          {{.kind = Alt::Kind::Word, .word = 0, .body = otherwise}, {.body = then}});
}

}  // namespace lazuli::core
