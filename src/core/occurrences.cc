// Counts occurrences, finds join points, splits recursive groups and chooses their loop breakers. On the way:
//
//   let x = e in b                       =>  b      if x is dead
//   case primitive of x -> b             =>  b      if x is dead and the primitive has no effect
//   case e of { C x -> C x; ... y -> y } =>  e

#include "core/occurrences.h"

#include <span>
#include <utility>

#include "core/dependencies.h"
#include "core/loop_breakers.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

// Whether `body` tests the first of an optional result's registers, only to give the same result either way.
bool rebuilds_optional(const Expr* body, const std::vector<Var*>& registers) {
  if (body->alts.size() != 2 || !is_var(body->body, registers[0])) return false;
  return std::ranges::all_of(body->alts, [&](const Alt& alt) {
    const std::vector<Expr*>& args = alt.body->args;
    if (alt.kind != Alt::Kind::Word || alt.body->kind != Kind::Tuple || args.size() != registers.size())
      return false;
    if (args[0]->kind != Kind::Word || args[0]->word != alt.word) return false;
    return alt.body->is_padded || std::equal(args.begin() + 1, args.end(), registers.begin() + 1, is_var);
  });
}

bool rebuilds_scrutinee(const Expr* expr, const Alt& alt) {
  const Expr* body = alt.body;
  if (alt.kind == Alt::Kind::Tuple && rebuilds_optional(body, alt.vars)) return true;
  if (alt.kind != Alt::Kind::Tuple && is_var(body, expr->var)) return true;
  const bool same_form = alt.kind == Alt::Kind::Tuple
                             ? body->kind == Kind::Tuple
                             : alt.kind == Alt::Kind::Con && body->constructor == alt.constructor;
  return same_form && std::ranges::equal(body->args, alt.vars, is_var);
}

// A match against a product is kept, as the evidence that lets it be unboxed.
bool is_identity(const Expr* expr) {
  return !expr->alts.empty() && std::ranges::all_of(expr->alts, [&](const Alt& alt) {
    return rebuilds_scrutinee(expr, alt) &&
           (alt.kind != Alt::Kind::Con || !is_product(alt.constructor) || expr->body->kind != Kind::Var);
  });
}

class Analyser {
 public:
  explicit Analyser(Program& program) : program_(program) {}

  // Analyses an expression whose result is not that of the enclosing one.
  Expr* operand(Expr* expr) {
    const size_t mark = tail_calls_.size();
    expr = tail(expr);
    forget_tail_calls(mark);
    return expr;
  }

  void global(Binding& binding, bool is_entry) {
    const bool repeats = !is_entry && binding.value->kind == Kind::Lam;
    depth_ = repeats ? 1 : 0;
    if (is_entry && binding.value->kind == Kind::Lam) {
      for (Var* param : binding.value->params) param->is_one_shot = true;
    }
    globals_used_.clear();
    nodes_ = 0;
    binding.value = operand(binding.value);
    binding.var->usage.nodes = nodes_;
    if (binding.var->inlining == Inlining::Always) {
      for (Var* used : globals_used_) used->usage.is_copied = true;
    }
  }

  [[nodiscard]] const std::vector<Var*>& globals_used() const { return globals_used_; }

 private:
  void declare(Var* var) const { var->usage = {.lambda_depth = depth_}; }

  static void end_scope(Var* var) { var->usage.is_only_result = var->usage.tail_count == var->usage.count; }

  void occur(Var* var, size_t arg_count) {
    Usage& usage = var->usage;
    usage.count += 1;
    usage.is_repeated |= depth_ > usage.lambda_depth;
    const auto args = static_cast<uint16_t>(std::min<size_t>(arg_count, UINT16_MAX));
    usage.fewest_args = std::min(usage.fewest_args, args);
    usage.most_args = std::max(usage.most_args, args);
    if (var->is_global) globals_used_.push_back(var);
  }

  void occur_in_tail(Var* var, size_t arg_count) {
    occur(var, arg_count);
    var->usage.tail_count += 1;
    tail_calls_.push_back(var);
  }

  void forget_tail_calls(size_t mark) {
    for (Var* var : std::span(tail_calls_).subspan(mark)) var->usage.tail_count -= 1;
    tail_calls_.resize(mark);
  }

  Expr* tail(Expr* expr) {
    nodes_ += 1 + expr->args.size();
    switch (expr->kind) {
      case Kind::Lam: {
        const size_t mark = tail_calls_.size();
        lambda_body(expr, !is_one_shot(expr));
        forget_tail_calls(mark);
        return expr;
      }
      case Kind::Let:
        return let(expr);
      case Kind::LetRec:
        return let_rec(expr);
      case Kind::Case:
        return case_of(expr);
      default:
        break;
    }
    if (Var* head = head_of(expr)) {
      occur_in_tail(head, expr->args.size());
    } else if (expr->body != nullptr) {
      expr->body = operand(expr->body);
    }
    for (const Expr* arg : expr->args) {
      if (arg->kind == Kind::Var) occur(arg->var, 0);
    }
    return expr;
  }

  void lambda_body(Expr* lambda, bool repeats) {
    depth_ += repeats ? 1 : 0;
    for (Var* param : lambda->params) declare(param);
    lambda->body = tail(lambda->body);
    for (Var* param : lambda->params) end_scope(param);
    depth_ -= repeats ? 1 : 0;
  }

  // What an INLINE function mentions will be copied with it.
  static void note_copies(const Binding& binding) {
    if (binding.var->inlining != Inlining::Always || binding.value->kind != Kind::Lam) return;
    for (Var* var : free_variables(binding.value)) var->usage.is_copied = true;
  }

  Expr* let(Expr* expr) {
    Binding& binding = expr->bindings[0];
    declare(binding.var);
    expr->body = tail(expr->body);
    Usage& usage = binding.var->usage;
    if (usage.count == 0) return expr->body;
    end_scope(binding.var);
    usage.is_join = can_be_join(binding.var, binding.value);
    if (!usage.is_join) {
      binding.value = operand(binding.value);
    } else if (binding.value->kind == Kind::Lam) {
      lambda_body(binding.value, false);
    } else {
      binding.value = tail(binding.value);
    }
    note_copies(binding);
    return expr;
  }

  // Rebinds a group as nested smaller ones, if it falls apart.
  bool split(Expr* expr) {
    std::vector<BindingGroup> groups = dependency_groups(expr->bindings);
    if (groups.size() == 1 && groups[0].is_recursive) return false;
    const auto bind = [](Expr* node, BindingGroup& group) {
      node->kind = group.is_recursive ? Kind::LetRec : Kind::Let;
      node->bindings = std::move(group.bindings);
    };
    for (size_t i = groups.size(); i-- > 1;) {
      expr->body = program_.add({.body = expr->body});
      bind(expr->body, groups[i]);
    }
    bind(expr, groups[0]);
    return true;
  }

  Expr* let_rec(Expr* expr) {
    if (expr->bindings.empty()) return tail(expr->body);
    if (expr->bindings.size() > 1 && split(expr)) return tail(expr);
    std::vector<Binding>& bindings = expr->bindings;
    for (const Binding& binding : bindings) declare(binding.var);
    expr->body = tail(expr->body);
    const auto is_dead = [](const Binding& binding) { return binding.var->usage.count == 0; };
    if (std::ranges::all_of(bindings, is_dead)) return expr->body;

    const uint32_t outside_count = bindings[0].var->usage.count;
    recursive_values(bindings);
    if (bindings.size() > 1) {
      bindings = choose_loop_breakers(bindings, dependency_edges(bindings));
    } else if (bindings[0].var->usage.count == outside_count) {
      expr->kind = Kind::Let;
    } else {
      bindings[0].var->usage.is_loop_breaker = true;
    }
    return expr;
  }

  void recursive_values(std::vector<Binding>& bindings) {
    const size_t mark = tail_calls_.size();
    for (Binding& binding : bindings) {
      if (binding.value->kind == Kind::Lam) {
        lambda_body(binding.value, true);
      } else {
        binding.value = operand(binding.value);
      }
      note_copies(binding);
    }
    for (const Binding& binding : bindings) end_scope(binding.var);
    const bool are_joins = std::ranges::all_of(bindings, [](const Binding& binding) {
      return binding.value->kind == Kind::Lam && can_be_join(binding.var, binding.value);
    });
    for (const Binding& binding : bindings) binding.var->usage.is_join = are_joins;
    if (!are_joins) forget_tail_calls(mark);
  }

  Expr* case_of(Expr* expr) {
    if (is_identity(expr)) return tail(expr->body);
    for_each_binder(*expr, [&](Var* var) { declare(var); });
    for (Alt& alt : expr->alts) alt.body = tail(alt.body);
    for_each_binder(*expr, end_scope);
    if (expr->alts.size() == 1 && is_droppable(expr->body)) {
      uint32_t uses = 0;
      for_each_binder(*expr, [&](const Var* var) { uses += var->usage.count; });
      if (uses == 0) return expr->alts[0].body;
    }
    expr->body = operand(expr->body);
    return expr;
  }

  Program& program_;
  uint32_t depth_ = 0;            // How many enclosing lambdas may run more than once.
  std::vector<Var*> tail_calls_;  // Those that give the result of the expression being analysed.
  std::vector<Var*> globals_used_;
  uint32_t nodes_ = 0;
};

}  // namespace

bool can_be_join(const Var* var, const Expr* value) {
  const Usage& usage = var->usage;
  if (!usage.is_only_result || usage.fewest_args != usage.most_args) return false;
  if (value->kind == Kind::Lam) return usage.most_args == value->params.size();
  return usage.most_args == 0 && !is_value(value) && var->inlining != Inlining::Never;
}

Expr* analyse_occurrences(Program& program, Expr* expr) { return Analyser(program).operand(expr); }

void analyse_occurrences(Program& program) {
  VarTable<Expr*> unreached;
  for (const Binding& global : program.globals) {
    global.var->usage = {};
    unreached[global.var] = global.value;
  }
  for (const Binding& data : program.data) data.var->usage = {};
  VarTable<uint32_t> position;
  std::vector<Binding> reached;
  const auto reach = [&](Var* var) {
    if (Expr* value = std::exchange(unreached[var], nullptr)) {
      position[var] = reached.size();
      reached.push_back({var, value});
    }
    return position[var];
  };
  reach(program.entry);

  Analyser analyser(program);
  Edges edges;
  while (edges.size() < reached.size()) {
    analyser.global(reached[edges.size()], edges.empty());
    auto& targets = edges.emplace_back();
    for (Var* used : analyser.globals_used()) {
      if (!used->is_evaluated) targets.push_back(reach(used));
    }
  }
  program.globals = choose_loop_breakers(reached, edges);
}

}  // namespace lazuli::core
