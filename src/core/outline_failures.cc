// Moves the code that builds an error's message out of line, so that it is not copied, and does not count
// against inlining, with the function that it is in.
//
//   case e of {}   =>   case failure x y of {}      with a new global  failure = \x y -> case e of {}

#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostFreeVariables = 4;

class Outliner {
 public:
  Outliner(Program& program, const Var* owner) : program_(program), owner_(owner) {}

  void visit(Expr* expr) {
    for (Alt& alt : expr->alts) {
      if (expr->alts.size() > 1 && is_worth_moving(alt.body)) alt.body = outline(alt.body);
    }
    for_each_child(*expr, [&](Expr* child) { visit(child); });
  }

 private:
  static bool is_worth_moving(const Expr* expr) {
    const Expr* end = expr;
    while (is_let(end) || (end->alts.size() == 1 && is_droppable(end->body)))
      end = is_let(end) ? end->body : end->alts[0].body;
    return end->kind == Kind::Case && end->alts.empty() && (end != expr || head_of(end->body) == nullptr);
  }

  // Only a plain value can be passed: a local function may have to be called by name.
  static bool can_pass(const Var* var) { return var->usage.most_args == 0 && !var->usage.is_join; }

  Expr* outline(Expr* expr) {
    const std::vector<Var*> free = free_variables(expr);
    if (free.size() > kMostFreeVariables || !std::ranges::all_of(free, can_pass)) return expr;
    Expr* call = move_to_function(program_, expr, free, program_.new_part(owner_, ".failure"));
    return program_.case_of(call, program_.new_var("_"), {});
  }

  Program& program_;
  const Var* owner_;
};

}  // namespace

void outline_failures(Program& program) {
  for (const Binding& global : std::vector(program.globals))
    Outliner(program, global.var).visit(global.value);
}

}  // namespace lazuli::core
