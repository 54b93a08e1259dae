#include "core/origins.h"

#include "core/traverse.h"

namespace lazuli::core {

Origins::Origins(const Program& program) {
  for (const auto& [var, value] : program.data) bind(var, value);
  for (const auto& [var, value] : program.globals) bind(var, value);
  for (const Binding& global : program.globals) {
    for_each_node(global.value, [&](const Expr* node) { collect(node); });
  }
}

const DataType* Origins::type_of(const Expr* value) {
  ++search_;
  for (std::vector<const Expr*> open{value}; !open.empty();) {
    const Expr* expr = open.back();
    open.pop_back();
    if (expr->kind == Kind::Con) return expr->constructor->type;
    if (is_let(expr) || expr->kind == Kind::Lam) open.push_back(expr->body);
    for (const Alt& alt : expr->alts) open.push_back(alt.body);
    if (head_of(expr) == nullptr) continue;
    Known& known = known_[head_of(expr)];
    if (std::exchange(known.search, search_) != search_)
      open.insert(open.end(), known.sources.begin(), known.sources.end());
  }
  return nullptr;
}

void Origins::bind(const Var* var, const Expr* value) {
  known_[var].value = value;
  known_[var].sources.push_back(value);
}

void Origins::collect(const Expr* node) {
  for (const auto& [var, value] : node->bindings) bind(var, value);
  if (node->kind == Kind::Case) known_[node->var].sources.push_back(node->body);
  const Expr* callee = head_of(node) != nullptr ? known_[head_of(node)].value : nullptr;
  for (size_t i = 0; callee != nullptr && i < std::min(node->args.size(), callee->params.size()); ++i) {
    known_[callee->params[i]].sources.push_back(node->args[i]);
  }
}

}  // namespace lazuli::core
