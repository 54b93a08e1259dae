// A loop holds all that it mentions until it has ended. So one over a short literal list, whose last turn may
// be the last to read a top-level stream, is unrolled, as in GHC. That turn then frees the stream behind it.
//
//   letrec go = \xs -> e in go [a]   =>   let go2 = \_ -> let xs = [] in e; go1 = \xs -> e[go2/go] in go1 [a]
//
// if each call in e passes the tail of xs. The original is left for the simplifier to drop.
#include "core/passes.h"
#include "core/streams.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostItems = 32;
constexpr size_t kMostUnrolledSize = 20000;
constexpr size_t kMostLoops = 32;  // That are looked into. Each takes a walk of the program.

class Unroller {
 public:
  explicit Unroller(Program& program)
      : program_(program), groups_(dependency_groups(program.globals)), streams_(program, groups_) {}

  bool run() {
    if (streams_.empty()) return false;
    for (const Binding& global : program_.globals) {
      values_[global.var] = global.value;
      note(global.value);
    }
    for (const Binding& global : program_.globals) visit(global.value);
    return changed_;
  }

 private:
  struct Loop {
    Expr* letrec = nullptr;
    Expr* call = nullptr;
    size_t parameter = 0;
    size_t items = 0;
  };

  void note(Expr* expr) {
    if (expr->kind == Kind::App && head_of(expr) != nullptr && is_in_body_[head_of(expr)])
      first_calls_[head_of(expr)] = expr;
    for (const auto& [var, value] : expr->bindings) {
      values_[var] = value;
      note(value);
    }
    for (const Binding& binding : expr->bindings) is_in_body_[binding.var] = true;
    if (expr->body != nullptr) note(expr->body);
    for (const Alt& alt : expr->alts) note(alt.body);
  }

  // What follows a loop is part of it, so inner ones go first.
  void visit(Expr* expr) {
    for_each_child(*expr, [&](Expr* child) { visit(child); });
    const Loop loop = literal_loop(expr);
    if (loop.items > 0 && looks_++ < kMostLoops && streams_.may_be_read_last_by(expr->bindings[0].value))
      unroll(loop);
  }

  Loop literal_loop(Expr* expr) {
    if (expr->kind != Kind::LetRec || expr->bindings.size() != 1) return {};
    const auto& [var, value] = expr->bindings[0];
    Expr* call = first_calls_[var];
    if (call == nullptr || !streams_.may_be_last(var)) return {};
    for (size_t i = 0; i < std::min(value->params.size(), call->args.size()); ++i) {
      const size_t items = items_of(call->args[i]);
      if (items > 0 && code_size(value, kMostUnrolledSize) * items <= kMostUnrolledSize &&
          takes_a_cell_a_turn(var, value, i))
        return {expr, call, i, items};
    }
    return {};
  }

  // Whether the function mentions itself only in calls that pass the tail of this parameter.
  bool takes_a_cell_a_turn(const Var* function, const Expr* lambda, size_t parameter) const {
    std::vector<const Var*> tails;
    size_t mentions = 0;
    size_t steps = 0;
    for_each_node(lambda, [&](const Expr* node) {
      for (const Alt& alt : node->alts) {
        if (alt.constructor == program_.cons && is_var(node->body, lambda->params[parameter]))
          tails.push_back(alt.vars[1]);
      }
      if (is_var(node, function)) ++mentions;
      if (node->kind != Kind::App || head_of(node) != function || node->args.size() <= parameter) return;
      if (std::ranges::any_of(tails, [&](const Var* tail) { return is_var(node->args[parameter], tail); }))
        ++steps;
    });
    return steps == mentions;
  }

  // Or 0, unless it is a short literal list.
  size_t items_of(const Expr* list) {
    for (size_t items = 0; items <= kMostItems; ++items, list = list->args[1]) {
      if (list->kind == Kind::Var) list = values_[list->var];
      if (list == nullptr || list->kind != Kind::Con || list->constructor->type != program_.cons->type) break;
      if (list->args.empty()) return items;
    }
    return 0;
  }

  void unroll(const Loop& loop) {
    const auto& [var, value] = loop.letrec->bindings[0];
    Expr** scope = &loop.letrec->body;
    Var* next = var;
    for (size_t turn = 0; turn <= loop.items; ++turn) {
      Expr* copy = clone(program_, value, {{var, next}});
      if (turn == 0) {
        Var* list =
            std::exchange(copy->params[loop.parameter], clone_var(program_, value->params[loop.parameter]));
        list->is_evaluated = list->is_one_shot = false;
        copy->body = program_.let(list, program_.con(other_constructor(program_.cons), {}), copy->body);
      }
      next = clone_var(program_, var);
      *scope = program_.let(next, copy, *scope);
      scope = &(*scope)->body;
    }
    loop.call->body = program_.ref(next);
    changed_ = true;
  }

  Program& program_;
  std::vector<BindingGroup> groups_;
  Streams streams_;
  VarTable<const Expr*> values_;
  VarTable<bool> is_in_body_;    // `note` has passed its definition.
  VarTable<Expr*> first_calls_;  // Of a local function, from outside its definition.
  bool changed_ = false;
  size_t looks_ = 0;
};

}  // namespace

bool unroll_readers(Program& program) { return Unroller(program).run(); }

}  // namespace lazuli::core
