//   go = \xs -> case xs of [] -> []; x : r -> let t = go r in x : t
//
// gets these, and both of the lets then get eager paths that call the twin, and otherwise the maker:
//
//   maker = \r -> let t = go r in (# t #)
//   twin = \xs fuel -> if fuel = 0 or not IsEvaluated xs then (# 0, dummy #)
//                      else case xs of [] -> (# 1, [] #); x : r -> let t = go r in (# 1, x : t #)
#include "core/twins.h"

#include "base/error.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostStreamSize = 120;

// The position of the parameter that a function starts by evaluating.
std::optional<size_t> first_inspected(const Expr* lambda) {
  const Expr* expr = lambda->body;
  while (is_let(expr)) expr = expr->body;
  if (expr->kind != Kind::Case || expr->body->kind != Kind::Var) return std::nullopt;
  const auto found = std::ranges::find(lambda->params, expr->body->var);
  return found != lambda->params.end() ? std::optional<size_t>(found - lambda->params.begin()) : std::nullopt;
}

// Most Integers are small, so a twin seldom gets this far.
bool is_large_integer_step(const Expr* expr) {
  return expr->kind == Kind::Prim && info(expr->primitive).name.starts_with("Integer");
}

// Those that a function's own paths make, and its twin may. They come in the same order in a copy.
void find_thunks(const Expr* expr, std::vector<Binding>& thunks) {
  if (expr->kind == Kind::Let) {
    const Binding& binding = expr->bindings[0];
    if (is_thunk(binding)) thunks.push_back(binding);
    if (binding.var->usage.is_join && binding.value->kind == Kind::Lam)
      find_thunks(binding.value->body, thunks);
    find_thunks(expr->body, thunks);
  }
  for (const Alt& alt : expr->alts) find_thunks(alt.body, thunks);
}

// Whether a twin would give up, and waste its work, even if all its inputs were values.
bool has_costly_path(const Expr* expr, const Var* function) {
  if (expr->kind == Kind::App && head_of(expr) == function) return false;
  if (is_let(expr)) {
    const auto& [var, value] = expr->bindings[0];
    if (expr->kind == Kind::LetRec || has_costly_path(expr->body, function)) return true;
    return var->usage.is_join ? value->kind != Kind::Lam || has_costly_path(value->body, function)
                              : value->kind == Kind::Lam;
  }
  if (is_large_integer_step(expr->kind == Kind::Case ? expr->body : expr)) return false;
  if (expr->kind != Kind::Case) return !EagerCopier::has_cheap_path(expr, {.is_body = true});
  const auto is_costly = [&](const Alt& alt) { return has_costly_path(alt.body, function); };
  return !expr->alts.empty() &&
         (!EagerCopier::is_cheap_scrutinee(expr->body) || std::ranges::any_of(expr->alts, is_costly));
}

bool is_stream(const Binding& function) {
  const auto& [var, value] = function;
  if (value->kind != Kind::Lam || !var->usage.is_loop_breaker || var->usage.is_join) return false;
  if (var->inlining == Inlining::Never || (var->is_global && is_cold(var))) return false;
  return code_size(value, kMostStreamSize) <= kMostStreamSize && suspended_calls(value->body, var) == 1 &&
         !has_costly_path(value->body, var);
}

}  // namespace

void Twins::add_to(std::vector<Binding>& group) {
  if (!kTwins) return;
  for (const Binding& stream : std::vector(group)) {
    if (!is_stream(stream)) continue;
    Expr* copy = clone(program_, stream.value);
    std::vector<Binding> thunks;
    std::vector<Binding> copies;
    find_thunks(stream.value->body, thunks);
    find_thunks(copy->body, copies);
    LAZULI_CHECK(thunks.size() == copies.size());
    const Twin& twin = twins_.emplace_back(stream.var, copy->params.size(), first_inspected(copy),
                                           program_.new_part(stream.var, "!"));
    for (size_t i = 0; i < thunks.size(); ++i) group.push_back(make_maker(twin, thunks[i], copies[i]));
    group.push_back(make_twin(twin, copy));
  }
}

// It is passed the thunk's variables, except for the functions from outside, which may have to be called by
// name.
Binding Twins::make_maker(const Twin& twin, const Binding& thunk, const Binding& copy) {
  const std::vector<Var*> free = free_variables(thunk.value);
  const std::vector<Var*> copied = free_variables(copy.value);
  std::vector<Var*> params;
  std::vector<std::pair<Var*, Var*>> renaming;
  std::vector<Expr*> args;
  std::vector<Expr*> copied_args;
  for (size_t i = 0; i < free.size(); ++i) {
    if (free[i] == copied[i] && free[i]->usage.most_args > 0) continue;
    params.push_back(program_.new_var(free[i]->name, free[i]->rep));
    renaming.emplace_back(free[i], params.back());
    args.push_back(program_.ref(free[i]));
    copied_args.push_back(program_.ref(copied[i]));
  }
  if (params.empty()) {
    params = {program_.new_var("_", Rep::Word)};
    args = copied_args = {program_.word(0)};
  }
  Var* maker = program_.new_part(twin.stream, "." + thunk.var->name);
  sources_[thunk.var] = {&twin, program_.app(program_.ref(maker), std::move(args))};
  sources_[copy.var] = {&twin, program_.app(program_.ref(maker), std::move(copied_args))};
  Var* made = clone_var(program_, thunk.var);
  Expr* value = additions_[maker].thunk = clone(program_, thunk.value, renaming);
  return {maker,
          program_.lam(std::move(params), program_.let(made, value, program_.tuple({program_.ref(made)})))};
}

Binding Twins::make_twin(const Twin& twin, Expr* copy) {
  Var* fuel = copy->params.emplace_back(program_.new_var("fuel", Rep::Word));
  Var* left = program_.new_var("left", Rep::Word);
  Var* value = program_.new_var("value");
  const Exits exits{program_.new_var("done"), program_.new_var("give_up"), program_.ref(left), {&twin, true}};
  Expr* eager = copier_.rewrite(copy->body, exits);
  additions_[twin.function] = {.cheap_paths = eager, .fuel = exits.fuel};
  Expr* done = program_.lam({value}, program_.tuple({program_.word(1), program_.ref(value)}));
  Expr* give_up = program_.lam({program_.new_var("_", Rep::Word)},
                               program_.tuple({program_.word(0), dummy(program_, Rep::Pointer)}));
  copy->body = program_.let(exits.join, done,
                            program_.let(exits.suspend, give_up, copier_.spend(fuel, left, eager, exits)));
  return {twin.function, copy};
}

}  // namespace lazuli::core
