// Many arguments are lazy only because their function may return at once: at the end of a list, or at the
// bottom of a search. So its first tests move to its callers, and the rest of it is strict in them.
//
//   f = \a l -> case l of { [] -> e; x : xs -> b }
//     =>  f  = \a l -> case l of { [] -> e; x : xs -> f' a x xs }       which is INLINE
//         f' = \a x xs -> b
//
// if b is strict in a, and some call passes a thunk for it. The same goes for a thunk that a local function
// mentions. The passes that follow move the thunk past the tests, and evaluate it there.

#include <absl/container/flat_hash_set.h>

#include "core/analyses.h"
#include "core/passes.h"
#include "core/speculation.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostTestsSize = 24;  // With their exits.
constexpr size_t kMostGrowth = 150;    // At all the calls of one function.
constexpr size_t kLargeSize = 200;
constexpr size_t kMostParameters = 9;

bool mentions(const Expr* expr, const Var* var) {
  bool is_found = false;
  for_each_node(expr, [&](const Expr* node) { is_found |= is_var(node, var); });
  return is_found;
}

bool is_test(const Expr* expr) {
  if (expr->kind != Kind::Case || expr->alts.empty()) return false;
  return expr->body->kind == Kind::Var || (expr->body->kind == Kind::Prim && is_total(expr->body));
}

struct Candidate {
  Binding function;
  Expr* let = nullptr;       // Null for a global.
  std::vector<Expr**> cuts;  // Where the function goes on after each test that has an exit.
};

class ExitSplitter {
 public:
  explicit ExitSplitter(Program& program) : program_(program) {}

  bool run() {
    for (const Binding& global : program_.globals) {
      if (is_cold(global.var)) continue;
      consider(global, nullptr);
      for_each_node(global.value, [&](Expr* node) {
        for (const Binding& binding : node->bindings) consider(binding, node);
      });
    }
    for (const Binding& global : program_.globals)
      for_each_node(global.value, [&](const Expr* node) { note_call(node); });
    VarTable<Demand> demands = analyse_demands(program_, &branches_);
    bool changed = false;
    // Inner functions come first.
    for (size_t i = candidates_.size(); i-- > 0;) {
      if (Expr** cut = best_cut(candidates_[i], demands)) changed |= split(candidates_[i], *cut);
    }
    return changed;
  }

 private:
  void consider(const Binding& binding, Expr* let) {
    const auto& [var, value] = binding;
    if (let != nullptr && let->kind == Kind::Let && is_thunk(binding)) is_thunk_[var] = true;
    if (value->kind != Kind::Lam || var->inlining != Inlining::Auto || var->usage.most_args == 0 ||
        var == program_.entry)
      return;
    Candidate candidate{binding, let};
    const size_t most_size = std::min(kMostTestsSize, kMostGrowth / var->usage.count);
    size_t size = 0;
    for (Expr* test = value->body; is_test(test);) {
      Alt& rest = *std::ranges::max_element(test->alts, {},
                                            [](const Alt& alt) { return code_size(alt.body, kLargeSize); });
      size += test->alts.size();
      for (const Alt& exit : test->alts) {
        if (&exit == &rest || size > most_size) continue;
        size += code_size(exit.body, most_size);
        if (size <= most_size && mentions(exit.body, var)) size += most_size;
      }
      if (size > most_size) break;
      if (test->alts.size() > 1) {
        candidate.cuts.push_back(&rest.body);
        branches_[rest.body];
      }
      test = rest.body;
    }
    if (candidate.cuts.empty()) return;
    lambdas_[var] = value;
    candidates_.push_back(std::move(candidate));
  }

  void note_call(const Expr* node) {
    const Expr* callee =
        node->kind == Kind::App && head_of(node) != nullptr ? lambdas_[head_of(node)] : nullptr;
    for (size_t i = 0; callee != nullptr && i < std::min(callee->params.size(), node->args.size()); ++i) {
      const Expr* arg = node->args[i];
      if (arg->kind == Kind::Var && is_thunk_[arg->var] && arg->var->usage.count == 1)
        is_thunk_[callee->params[i]] = true;
    }
  }

  // The first after which most thunks are needed, if any are.
  Expr** best_cut(const Candidate& candidate, VarTable<Demand>& demands) {
    std::vector<Var*> thunks = candidate.function.value->params;
    const Usage& usage = candidate.function.var->usage;
    if (candidate.let != nullptr) {
      for (Var* free : free_variables(candidate.function.value)) {
        if (free->usage.lambda_depth == usage.lambda_depth) thunks.push_back(free);
      }
    }
    std::erase_if(thunks, [&](const Var* var) {
      return !is_thunk_[var] || demands[var].strictness != Strictness::Lazy;
    });
    Expr** best = nullptr;
    ptrdiff_t most = 0;
    for (Expr** cut : candidate.cuts) {
      const Demands& rest = branches_.at(*cut);
      const ptrdiff_t count =
          std::ranges::count_if(thunks, [&](const Var* var) { return rest.is_strict(var); });
      if (count <= most) continue;
      most = count;
      best = cut;
    }
    return best;
  }

  // The variables that the tests bind, and the function's own.
  static absl::flat_hash_set<const Var*> bound_before(const Expr* expr, const Expr* rest) {
    absl::flat_hash_set<const Var*> bound;
    const auto visit = [&](const auto& self, const Expr* node) -> void {
      if (node == rest) return;
      for_each_binder(*node, [&](const Var* var) { bound.insert(var); });
      for_each_child(*node, [&](const Expr* child) { self(self, child); });
    };
    visit(visit, expr);
    return bound;
  }

  bool split(const Candidate& candidate, Expr*& cut) {
    const auto [var, lambda] = candidate.function;
    Expr* const rest = cut;
    const absl::flat_hash_set<const Var*> bound = bound_before(lambda, rest);
    std::vector<Var*> params = free_variables(rest);
    std::erase_if(params, [&](const Var* free) { return !bound.contains(free); });
    if (params.size() > kMostParameters) return false;

    Var* worker = program_.new_part(var, "'");
    worker->is_overgrown = var->is_overgrown;
    worker->origin = var->origin;
    worker->result = var->result;
    var->inlining = Inlining::Always;
    cut = program_.app(program_.ref(worker),
                       params.empty() ? std::vector{program_.word(0)} : refs(program_, params));
    const Expr original = std::exchange(*lambda, *clone(program_, lambda));
    note_values(original.body);
    for (Var* param : params) param->is_one_shot = false;
    if (params.empty()) params.push_back(program_.new_var("_", Rep::Word));
    const Binding binding{worker, program_.lam(std::move(params), rest)};

    Expr* const let = candidate.let;
    if (let == nullptr || let->kind == Kind::LetRec) {
      (let == nullptr ? program_.globals : let->bindings).push_back(binding);
    } else {
      let->body = program_.let(var, lambda, let->body);
      let->bindings[0] = binding;
    }
    return true;
  }

  // What the tests have evaluated stays known to be so.
  static void note_values(const Expr* test) {
    if (!is_test(test)) return;
    test->var->is_evaluated = test->var->rep == Rep::Pointer;
    for (const Alt& alt : test->alts) {
      for (size_t i = 0; alt.kind == Alt::Kind::Con && i < alt.vars.size(); ++i)
        alt.vars[i]->is_evaluated = alt.constructor->fields[i].strict && alt.vars[i]->rep == Rep::Pointer;
      note_values(alt.body);
    }
  }

  Program& program_;
  std::vector<Candidate> candidates_;
  BranchDemands branches_;
  VarTable<const Expr*> lambdas_;
  VarTable<bool> is_thunk_;  // Or a parameter for which some call passes one.
};

}  // namespace

bool split_early_exits(Program& program) { return ExitSplitter(program).run(); }

}  // namespace lazuli::core
