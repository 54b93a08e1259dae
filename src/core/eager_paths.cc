// Cheap eagerness, decided at run time. A thunk often does little more than evaluate variables that turn out
// to be values already. Its cheap paths are copied before its allocation, which happens only if none of them
// applies. So a stream whose items each follow from the one before builds no chain of thunks.
//
//   let t = case x of Box n -> Box (n + 1) in b
//     =>  let join t = b; suspend _ = let t = case x of Box n -> Box (n + 1) in join t
//         in if IsEvaluated x then case x of Box n -> join (Box (n + 1)) else suspend 0
//
// A stream is a function that suspends a call of itself, as `map` does. If all its paths are cheap it gets a
// twin, which the copy of that thunk calls in its place. The twin's own thunks get eager paths in turn, until
// its fuel runs out, so a few cells are made at a time with no thunks between them.
//
// Note [Eager paths]
// Which path is taken depends on timing, and nodes name values to each other by their places. So an eager
// path must leave exactly what entering the thunk at once would leave, which any evaluator may do anyway:
//
//   - It makes no closure itself. A copy of a lambda or of a thunk would have other code, and other fields.
//   So
//     each thunk of a stream moves to a function, its maker, which the stream and its twin both call.
//   - It gives a value, and never another thunk, which would then lie in this one's place.
//   - What follows is not copied, and nothing else may use IsEvaluated.

#include "core/eager_copy.h"
#include "core/passes.h"
#include "core/traverse.h"
#include "core/twins.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostThunkSize = 40;
constexpr int64_t kStreamFuel = 8;
// The thunks of a row are all live across each other's paths, which takes quadratic code.
constexpr size_t kMostThunksInRow = 16;

class EagerPaths {
 public:
  explicit EagerPaths(Program& program) : program_(program), copier_(program), twins_(program, copier_) {}

  void run() {
    twins_.add_to(program_.globals);
    for (const auto& [var, value] : program_.globals) {
      if (!is_cold(var)) visit_binding(var, value, full_fuel_);
    }
  }

 private:
  void visit_binding(const Var* var, Expr* value, Expr* fuel) {
    const Twins::Addition& added = twins_.addition(var);
    if (added.thunk != nullptr) return visit(added.thunk, full_fuel_);
    if (added.cheap_paths != nullptr) return visit(added.cheap_paths, added.fuel);
    visit(value, var->usage.is_join ? fuel : full_fuel_);
  }

  // Adds the paths to every thunk in `expr`, which directly follows `row` others.
  void visit(Expr* expr, Expr* fuel, size_t row = 0) {
    if (expr->kind == Kind::Case && expr->alts.empty()) return;
    if (expr->kind == Kind::LetRec) twins_.add_to(expr->bindings);
    if (!is_let(expr)) fresh_thunk_ = nullptr;
    Expr* body = expr->body;
    if (expr->kind == Kind::Let && is_thunk(expr->bindings[0])) {
      visit_thunk(expr, fuel, row < kMostThunksInRow);
      return visit(body, fuel, row + 1);
    }
    for (const auto& [var, value] : expr->bindings) visit_binding(var, value, fuel);
    if (body != nullptr) visit(body, fuel, is_let(expr) ? row : 0);
    for (const Alt& alt : expr->alts) visit(alt.body, fuel);
  }

  void visit_thunk(Expr* let, Expr* fuel, bool may_add) {
    const auto [var, value] = let->bindings[0];
    if (may_add && !starts_with_fresh_thunk(value) && code_size(value, kMostThunkSize) <= kMostThunkSize &&
        EagerCopier::has_cheap_path(value, {twins_.source(var).twin})) {
      add_paths(let, fuel);
    } else {
      *let = *suspension(var, var, value, let->body);
      fresh_thunk_ = var;
    }
    if (twins_.source(var).maker_call != nullptr) return;
    const Var* fresh = std::exchange(fresh_thunk_, nullptr);
    visit(value, full_fuel_);
    fresh_thunk_ = fresh;
  }

  [[nodiscard]] bool starts_with_fresh_thunk(const Expr* expr) const {
    return expr->kind == Kind::Case && is_var(expr->body, fresh_thunk_);
  }

  void add_paths(Expr* let, Expr* fuel) {
    const auto [var, value] = let->bindings[0];
    const Exits exits{program_.new_var("join"), program_.new_var("suspend"), fuel, {twins_.source(var).twin}};
    Expr* eager = copier_.rewrite(clone(program_, value), exits);
    let->bindings[0] = {exits.join, program_.lam({var}, let->body)};
    Var* thunk = program_.new_var(var->name);
    Expr* lazy = suspension(var, thunk, value, copier_.result(program_.ref(thunk), exits));
    let->body = program_.let(exits.suspend, program_.lam({program_.new_var("_", Rep::Word)}, lazy), eager);
  }

  // Makes the thunk that `original` was bound to, under the name `thunk`.
  Expr* suspension(const Var* original, Var* thunk, Expr* value, Expr* body) {
    Expr* call = twins_.source(original).maker_call;
    if (call == nullptr) return program_.let(thunk, value, body);
    return program_.case_of(call, program_.new_var("_"),
                            {{.kind = Alt::Kind::Tuple, .vars = {thunk}, .body = body}});
  }

  Program& program_;
  EagerCopier copier_;
  Twins twins_;
  Expr* full_fuel_ = program_.word(kStreamFuel);
  const Var* fresh_thunk_ = nullptr;  // Made since anything was last evaluated, so no test would pass.
};

}  // namespace

void add_eager_paths(Program& program) { EagerPaths(program).run(); }

}  // namespace lazuli::core
