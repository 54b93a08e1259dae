// Finds the parameters that may be evaluated early even though they are lazy, because every call passes a
// value, or a thunk that may be speculated. It hopes that all are, and gives up on those that a call refutes,
// so that a counter that only some paths read is unboxed all the way round its loop.

#include "core/analyses.h"
#include "core/speculation.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

class Readiness {
 public:
  Readiness(const Program& program, VarTable<Demand>& demands) : demands_(demands) {
    for (const Binding& data : program.data) ready_[data.var] = true;
    for (const Binding& global : program.globals) {
      if (global.var != program.entry) declare(global);
    }
    for (const Binding& global : program.globals) {
      for_each_node(static_cast<const Expr*>(global.value), [&](const Expr* node) { collect(node); });
    }
  }

  VarTable<bool> solve() && {
    const IsEvaluated is_ready = [&](const Var* var) { return ready_[var]; };
    for (bool changed = true; changed;) {
      changed = false;
      for (const auto& [var, source] : conditions_) {
        if (ready_[var] && !can_speculate(source, is_ready)) {
          ready_[var] = false;
          changed = true;
        }
      }
    }
    return std::move(ready_);
  }

 private:
  void declare(const Binding& binding) {
    const auto& [var, value] = binding;
    ready_[var] = is_value(value);
    if (value->kind != Kind::Lam || var->usage.fewest_args < value->params.size()) return;
    functions_[var] = value;
    note_first_evaluations(value);
    for (const Var* param : value->params) ready_[param] = true;
  }

  [[nodiscard]] bool is_forced(const Var* var) { return demands_[var].strictness == Strictness::Strict; }

  void collect(const Expr* node) {
    for (const Binding& binding : node->bindings) {
      declare(binding);
      if (node->kind == Kind::Let && !is_value(binding.value) && binding.var->inlining != Inlining::Never) {
        ready_[binding.var] = true;
        if (!is_forced(binding.var)) conditions_.emplace_back(binding.var, binding.value);
      }
    }
    for (const Var* param : node->params) {
      if (is_unboxed_anyway(param)) ready_[param] = true;
    }
    if (node->kind == Kind::Case) ready_[node->var] = true;
    for (const Alt& alt : node->alts) {
      for (size_t i = 0; alt.kind == Alt::Kind::Con && i < alt.vars.size(); ++i) {
        ready_[alt.vars[i]] = alt.constructor->fields[i].strict;
      }
    }
    const Expr* callee =
        node->kind == Kind::App && head_of(node) != nullptr ? functions_[head_of(node)] : nullptr;
    for (size_t i = 0; callee != nullptr && i < callee->params.size(); ++i) {
      if (!is_unboxed_anyway(callee->params[i])) conditions_.emplace_back(callee->params[i], node->args[i]);
    }
  }

  // In a function that always fails, no demand counts as strict. Those that it starts with are, all the same.
  void note_first_evaluations(const Expr* lambda) {
    for (const Expr* step = lambda->body; step->kind == Kind::Let || step->kind == Kind::Case;) {
      if (step->alts.empty()) {
        step = step->body;
        continue;
      }
      const Expr* first = step->body;
      if (step->alts.size() > 1 ||
          (first->kind != Kind::Var && (first->kind != Kind::Prim || !is_total(first))))
        return;
      if (first->kind == Kind::Var && std::ranges::count(lambda->params, first->var) > 0)
        is_first_[first->var] = true;
      step = step->alts[0].body;
    }
  }

  // A strict parameter will be evaluated by the call in any case, so evaluating it first adds no work.
  bool is_unboxed_anyway(const Var* param) {
    return param->is_evaluated || is_forced(param) ||
           (is_first_[param] && demands_[param].strictness == Strictness::Doomed);
  }

  VarTable<Demand>& demands_;
  VarTable<bool> ready_;
  VarTable<bool> is_first_;
  VarTable<const Expr*> functions_;                             // Those whose calls are all known.
  std::vector<std::pair<const Var*, const Expr*>> conditions_;  // A variable is ready only if its source is.
};

}  // namespace

VarTable<bool> find_ready_parameters(const Program& program, VarTable<Demand>& demands) {
  return Readiness(program, demands).solve();
}

}  // namespace lazuli::core
