#include "core/traverse.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

namespace lazuli::core {

namespace {

using Kind = Expr::Kind;

class Cloner {
 public:
  Cloner(Program& program, const std::vector<std::pair<Var*, Var*>>& renaming)
      : program_(program), renaming_(renaming.begin(), renaming.end()) {}

  Expr* copy(const Expr* original) {
    Expr* expr = program_.add(*original);
    if (expr->kind == Kind::Var) {
      if (auto found = renaming_.find(expr->var); found != renaming_.end()) expr->var = found->second;
      return expr;
    }
    for_each_binder(*expr, [&](Var*& var) { var = renaming_[var] = clone_var(program_, var); });
    for_each_child(*expr, [&](Expr*& child) { child = copy(child); });
    return expr;
  }

 private:
  Program& program_;
  absl::flat_hash_map<const Var*, Var*> renaming_;
};

}  // namespace

std::vector<Var*> free_variables(const Expr* expr) {
  std::vector<Var*> result;
  absl::flat_hash_set<const Var*> seen;
  for_each_node(expr, [&](const Expr* node) {
    if (node->kind != Kind::Var) {
      for_each_binder(*node, [&](const Var* var) { seen.insert(var); });
    } else if (!node->var->is_global && seen.insert(node->var).second) {
      result.push_back(node->var);
    }
  });
  return result;
}

std::vector<Var*> globals_used(const Expr* expr) {
  std::vector<Var*> result;
  absl::flat_hash_set<const Var*> seen;
  for_each_node(expr, [&](const Expr* node) {
    if (node->kind == Kind::Var && node->var->is_global && seen.insert(node->var).second) {
      result.push_back(node->var);
    }
  });
  return result;
}

Var* clone_var(Program& program, const Var* var) {
  Var* copy = program.new_var({});
  const uint32_t id = copy->id;
  *copy = *var;
  copy->id = id;
  copy->is_global = false;
  return copy;
}

Expr* clone(Program& program, const Expr* expr, const std::vector<std::pair<Var*, Var*>>& renaming) {
  return Cloner(program, renaming).copy(expr);
}

Expr* move_to_function(Program& program, const Expr* expr, const std::vector<Var*>& free, Var* function) {
  std::vector<Var*> params;
  std::vector<Expr*> args;
  std::vector<std::pair<Var*, Var*>> renaming;
  for (Var* var : free) {
    params.push_back(program.new_var(var->name, var->rep));
    args.push_back(program.ref(var));
    renaming.emplace_back(var, params.back());
  }
  if (params.empty()) {
    params.push_back(program.new_var("_", Rep::Word));
    args.push_back(program.word(0));
  }
  function->inlining = Inlining::Never;
  program.globals.push_back({function, program.lam(std::move(params), clone(program, expr, renaming))});
  return program.app(program.ref(function), std::move(args));
}

}  // namespace lazuli::core
