// Cheap eagerness, decided at run time. A thunk often does little more than evaluate variables that turn out
// to be values already. Its cheap paths are copied before its allocation, which happens only if none of them
// applies. So a stream whose items each follow from the one before builds no chain of thunks.
//
//   let t = case x of Box n -> Box (n + 1) in b
//     =>  let join t = b; suspend _ = let t = case x of Box n -> Box (n + 1) in join t
//         in if IsEvaluated x then case x of Box n -> join (Box (n + 1)) else suspend 0
//
// Note [Eager paths]
// Which path is taken depends on timing, and nodes name values to each other by their places. So an eager
// path must leave exactly what entering the thunk at once would leave, which any evaluator may do anyway:
//
//   - It makes no closure itself. A copy of a lambda or of a thunk would have other code, and other fields.
//   - It gives a value, and never another thunk, which would then lie in this one's place.
//   - What follows is not copied, and nothing else may use IsEvaluated.

#include "core/eager_copy.h"
#include "core/passes.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostThunkSize = 40;
// The thunks of a row are all live across each other's paths, which takes quadratic code.
constexpr size_t kMostThunksInRow = 16;

class EagerPaths {
 public:
  explicit EagerPaths(Program& program) : program_(program), copier_(program) {}

  void run() {
    for (const auto& [var, value] : program_.globals) {
      if (!is_cold(var)) visit(value);
    }
  }

 private:
  // Adds the paths to every thunk in `expr`, which directly follows `row` others.
  void visit(Expr* expr, size_t row = 0) {
    if (expr->kind == Kind::Case && expr->alts.empty()) return;
    if (!is_let(expr)) fresh_thunk_ = nullptr;
    Expr* body = expr->body;
    if (expr->kind == Kind::Let && is_thunk(expr->bindings[0])) {
      visit_thunk(expr, row < kMostThunksInRow);
      return visit(body, row + 1);
    }
    for (const auto& [var, value] : expr->bindings) visit(value);
    if (body != nullptr) visit(body, is_let(expr) ? row : 0);
    for (const Alt& alt : expr->alts) visit(alt.body);
  }

  void visit_thunk(Expr* let, bool may_add) {
    const auto [var, value] = let->bindings[0];
    if (may_add && !starts_with_fresh_thunk(value) && code_size(value, kMostThunkSize) <= kMostThunkSize &&
        EagerCopier::has_cheap_path(value)) {
      add_paths(let);
    } else {
      fresh_thunk_ = var;
    }
    const Var* fresh = std::exchange(fresh_thunk_, nullptr);
    visit(value);
    fresh_thunk_ = fresh;
  }

  [[nodiscard]] bool starts_with_fresh_thunk(const Expr* expr) const {
    return expr->kind == Kind::Case && is_var(expr->body, fresh_thunk_);
  }

  void add_paths(Expr* let) {
    const auto [var, value] = let->bindings[0];
    const Exits exits{program_.new_var("join"), program_.new_var("suspend")};
    Expr* eager = copier_.rewrite(clone(program_, value), exits);
    let->bindings[0] = {exits.join, program_.lam({var}, let->body)};
    Var* thunk = program_.new_var(var->name);
    Expr* lazy = program_.let(thunk, value, copier_.result(program_.ref(thunk), exits));
    let->body = program_.let(exits.suspend, program_.lam({program_.new_var("_", Rep::Word)}, lazy), eager);
  }

  Program& program_;
  EagerCopier copier_;
  const Var* fresh_thunk_ = nullptr;  // Made since anything was last evaluated, so no test would pass.
};

}  // namespace

void add_eager_paths(Program& program) { EagerPaths(program).run(); }

}  // namespace lazuli::core
