// A vector that is made only to be read once is not made. Its reader takes the items as they come.
//
//   let v = E[produce _ shape items] in ... consume _ v use ...   =>   ... E[use shape items] ...
//
// E is bindings, cases with one branch, and the readers of other vectors. The same holds for
// `tryConsume`, which is no part of E since it may ignore its reader. lib/Lazuli/Vector/Slice.hs has the
// three functions. They are NOINLINE until this has run, and are then inlined, so that list fusion does the
// rest.

#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr std::string_view kConsume = "Lazuli.Vector.Slice.consume";
constexpr std::string_view kTryConsume = "Lazuli.Vector.Slice.tryConsume";
constexpr std::string_view kProduce = "Lazuli.Vector.Slice.produce";

class Fuser {
 public:
  Fuser(Program& program, const Var* consume, const Var* try_consume, const Var* produce)
      : program_(program), consume_(consume), try_consume_(try_consume), produce_(produce) {}

  void run() {
    for (Binding& global : program_.globals) {
      note(global);
      for_each_node(global.value, [&](Expr* node) {
        if (node->kind == Kind::Let) note(node->bindings[0]);
      });
    }
    for (Binding& global : program_.globals) visit(global.value);
  }

 private:
  void note(Binding& binding) {
    const Usage& usage = binding.var->usage;
    if (usage.count == 1 && !usage.is_repeated && !usage.is_copied && !usage.is_loop_breaker &&
        binding.var->inlining != Inlining::Never && binding.var != program_.entry) {
      used_once_[binding.var] = &binding.value;
    }
  }

  // Where the value of an atom is, if this is its only use.
  Expr** only_use(const Expr* atom) { return atom->kind == Kind::Var ? used_once_[atom->var] : nullptr; }

  static bool calls(const Expr* expr, const Var* function) {
    return function != nullptr && expr->kind == Kind::App && head_of(expr) == function &&
           expr->args.size() >= 3;
  }

  // The call of `produce` that gives every result of `expr`, if there is one.
  Expr* producer(Expr* expr) {
    std::vector<const Var*> passed;
    while (!calls(expr, produce_)) {
      if (is_let(expr)) {
        passed.push_back(expr->bindings[0].var);
        expr = expr->body;
      } else if (expr->alts.size() == 1) {
        expr = expr->alts[0].body;
      } else {
        // It must move with the vector, or the new reader would not be in its scope.
        const Var* name = reader(expr);
        if (std::ranges::count(passed, name) == 0 || used_once_[name] == nullptr) return nullptr;
        const Expr* lambda = *used_once_[name];
        if (lambda->kind != Kind::Lam || lambda->params.size() != 2) return nullptr;
        expr = lambda->body;
      }
    }
    return expr->args.size() == 3 ? expr : nullptr;
  }

  // The function to which a call gives two arguments, by way of `consume` or not.
  [[nodiscard]] const Var* reader(const Expr* call) const {
    if (call->kind == Kind::App && call->args.size() == 2) return head_of(call);
    return calls(call, consume_) && call->args.size() == 3 ? head_of(call->args[2]) : nullptr;
  }

  void visit(Expr*& expr) {
    for_each_child(*expr, [&](Expr*& child) { visit(child); });
    Expr** vector = calls(expr, consume_) || calls(expr, try_consume_) ? only_use(expr->args[1]) : nullptr;
    Expr* call = vector != nullptr ? producer(*vector) : nullptr;
    if (call == nullptr) return;
    call->body = expr->args[2];
    call->args.erase(call->args.begin());
    call->args.insert(call->args.end(), expr->args.begin() + 3, expr->args.end());
    expr = std::exchange(*vector, program_.bytes(""));  // The binding is dead.
  }

  Program& program_;
  const Var* consume_;
  const Var* try_consume_;
  const Var* produce_;
  VarTable<Expr**> used_once_;
};

// Has the library's function inlined from now on. Null if the program does not use it.
const Var* release(Program& program, std::string_view name) {
  for (const Binding& global : program.globals) {
    if (!is_library_name(global.var, name)) continue;
    global.var->inlining = Inlining::Always;
    return global.var;
  }
  return nullptr;
}

}  // namespace

bool fuse_vectors(Program& program) {
  const Var* consume = release(program, kConsume);
  const Var* try_consume = release(program, kTryConsume);
  const Var* produce = release(program, kProduce);
  if (produce != nullptr) Fuser(program, consume, try_consume, produce).run();
  return consume != nullptr || try_consume != nullptr || produce != nullptr;
}

}  // namespace lazuli::core
