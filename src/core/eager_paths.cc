// Cheap eagerness, decided at run time. A thunk often does little more than evaluate variables that turn out
// to be values already. Its cheap paths are copied before its allocation, which happens only if none of them
// applies.
//
//   let t = case x of Box n -> Box (n + 1) in b
//     =>  let join t = b; suspend _ = let t = case x of Box n -> Box (n + 1) in join t
//         in if IsEvaluated x then case x of Box n -> join (Box (n + 1)) else suspend 0
//
// A path that ends in a variable gives it unevaluated, so a selection from a known value makes no thunk at
// all.
//
// A stream is a function that suspends a call of itself, as `map` does. If all its paths are cheap it gets a
// twin, which makes a few cells at a time with no thunks between them, and gives a thunk where it has to
// stop:
//
//   twin = \xs fuel -> if fuel > 0 and IsEvaluated xs then case xs of ... twin rest (fuel - 1) ...
//                      else let t = stream xs in (# t #)

#include "core/eager_copy.h"
#include "core/passes.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostThunkSize = 40;
constexpr size_t kMostStreamSize = 120;
constexpr int64_t kStreamFuel = 8;
// The thunks of a row are all live across each other's paths, which takes quadratic code.
constexpr size_t kMostThunksInRow = 16;

// The position of the parameter that a function starts by evaluating.
std::optional<size_t> first_inspected(const Expr* lambda) {
  const Expr* expr = lambda->body;
  while (is_let(expr)) expr = expr->body;
  if (expr->kind != Kind::Case) return std::nullopt;
  const auto found = std::ranges::find(lambda->params, head_of(expr->body));
  return found != lambda->params.end() ? std::optional<size_t>(found - lambda->params.begin()) : std::nullopt;
}

// Most Integers are small, so a twin seldom gets this far.
bool is_large_integer_step(const Expr* expr) {
  return expr->kind == Kind::Prim && info(expr->primitive).name.starts_with("Integer");
}

class EagerPaths {
 public:
  explicit EagerPaths(Program& program) : program_(program), copier_(program) {}

  void run() {
    add_twins(program_.globals);
    for (const auto& [var, value] : program_.globals) {
      if (!is_twin_[var] && !is_cold(var)) visit(value, full_fuel_);
    }
  }

 private:
  // Adds the paths to every thunk in `expr`, which directly follows `row` others.
  void visit(Expr* expr, Expr* fuel, size_t row = 0) {
    if (expr->kind == Kind::Case && expr->alts.empty()) return;
    if (expr->kind == Kind::LetRec && !expr->bindings[0].var->usage.is_join) add_twins(expr->bindings);
    if (!is_let(expr)) fresh_thunk_ = nullptr;
    Expr* body = expr->body;
    if (expr->kind == Kind::Let && is_thunk(expr->bindings[0])) {
      Expr* value = expr->bindings[0].value;
      if (++row <= kMostThunksInRow && !starts_with_fresh_thunk(value) && !add_paths(expr, fuel))
        fresh_thunk_ = expr->bindings[0].var;
      const Var* fresh = std::exchange(fresh_thunk_, nullptr);
      visit(value, full_fuel_);
      fresh_thunk_ = fresh;
    } else {
      for (const auto& [var, value] : expr->bindings) {
        if (!is_twin_[var]) visit(value, var->usage.is_join ? fuel : full_fuel_);
      }
    }
    if (body != nullptr) visit(body, fuel, is_let(expr) ? row : 0);
    for (const Alt& alt : expr->alts) visit(alt.body, fuel);
  }

  [[nodiscard]] bool starts_with_fresh_thunk(const Expr* expr) const {
    return expr->kind == Kind::Case && is_var(expr->body, fresh_thunk_);
  }

  bool add_paths(Expr* let, Expr* fuel) {
    const auto [var, value] = let->bindings[0];
    if (code_size(value, kMostThunkSize) > kMostThunkSize || !copier_.has_cheap_path(value, false))
      return false;
    const Exits exits{program_.new_var("join"), program_.new_var("suspend"), fuel};
    Expr* eager = copier_.rewrite(clone(program_, value), exits);
    let->bindings[0] = {exits.join, program_.lam({var}, let->body)};
    let->body = with_suspension(exits, suspended(var->name, value, exits), eager);
    return true;
  }

  Expr* suspended(const std::string& name, Expr* value, const Exits& exits) {
    Var* thunk = program_.new_var(name);
    return program_.let(thunk, value, copier_.result(program_.ref(thunk), exits));
  }

  Expr* with_suspension(const Exits& exits, Expr* lazy, Expr* eager) {
    return program_.let(exits.suspend, program_.lam({program_.new_var("_", Rep::Word)}, lazy), eager);
  }

  // Whether a twin would give up, and waste its work, even if all its inputs were values.
  bool has_costly_path(const Expr* expr, const Var* function) {
    if (expr->kind == Kind::App && head_of(expr) == function) return false;
    if (is_let(expr)) {
      const auto& [var, value] = expr->bindings[0];
      return expr->kind == Kind::LetRec || has_costly_path(expr->body, function) ||
             (var->usage.is_join && (value->kind != Kind::Lam || has_costly_path(value->body, function)));
    }
    if (is_large_integer_step(expr->kind == Kind::Case ? expr->body : expr)) return false;
    if (expr->kind != Kind::Case) return !copier_.has_cheap_path(expr, true);
    const auto is_costly = [&](const Alt& alt) { return has_costly_path(alt.body, function); };
    return !expr->alts.empty() &&
           (!EagerCopier::is_cheap_scrutinee(expr->body) || std::ranges::any_of(expr->alts, is_costly));
  }

  void add_twins(std::vector<Binding>& group) {
    for (const auto& [var, value] : std::vector(group)) {
      if (value->kind != Kind::Lam || !var->usage.is_loop_breaker || var->inlining == Inlining::Never)
        continue;
      if (code_size(value, kMostStreamSize) > kMostStreamSize || suspended_calls(value->body, var) != 1)
        continue;
      if (has_costly_path(value->body, var) || (var->is_global && is_cold(var))) continue;
      Var* twin = program_.new_var(var->name + "!");
      twin->is_global = var->is_global;
      is_twin_[twin] = true;
      copier_.twin(var) = {twin, value->params.size(), first_inspected(value)};
      group.push_back({twin, make_twin(var, value)});
    }
  }

  Expr* make_twin(Var* stream, const Expr* lambda) {
    Expr* twin = clone(program_, lambda);
    Var* fuel = program_.new_var("fuel", Rep::Word);
    Var* left = program_.new_var("left", Rep::Word);
    const Exits exits{nullptr, program_.new_var("suspend"), program_.ref(left)};
    Expr* eager = copier_.rewrite(twin->body, exits);
    visit(eager, exits.fuel);
    Expr* lazy = suspended("rest", program_.app(program_.ref(stream), refs(program_, twin->params)), exits);
    twin->body = with_suspension(exits, lazy, copier_.spend(fuel, left, eager, exits));
    twin->params.push_back(fuel);
    return twin;
  }

  Program& program_;
  EagerCopier copier_;
  Expr* full_fuel_ = program_.word(kStreamFuel);
  VarTable<bool> is_twin_;
  const Var* fresh_thunk_ = nullptr;  // Made since anything was last evaluated, so no test would pass.
};

}  // namespace

void add_eager_paths(Program& program) { EagerPaths(program).run(); }

}  // namespace lazuli::core
