#include "core/dependencies.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include <utility>

#include "core/traverse.h"

namespace lazuli::core {

Edges dependency_edges(const std::vector<Binding>& bindings) {
  absl::flat_hash_map<const Var*, uint32_t> position;
  for (uint32_t i = 0; i < bindings.size(); ++i) position[bindings[i].var] = i;

  Edges edges(bindings.size());
  for (size_t i = 0; i < bindings.size(); ++i) {
    for_each_node(bindings[i].value, [&](const Expr* node) {
      if (node->kind != Expr::Kind::Var) return;
      if (auto found = position.find(node->var); found != position.end()) edges[i].push_back(found->second);
    });
  }
  return edges;
}

std::vector<BindingGroup> dependency_groups(const std::vector<Binding>& bindings) {
  const Edges edges = dependency_edges(bindings);
  std::vector<BindingGroup> groups;
  for (const auto& component : strong_components(edges)) {
    BindingGroup& group = groups.emplace_back();
    for (const uint32_t member : component) group.bindings.push_back(bindings[member]);
    group.is_recursive = component.size() > 1 || std::ranges::count(edges[component[0]], component[0]) > 0;
  }
  return groups;
}

void remove_unreachable_globals(Program& program) {
  std::vector<Expr*> unreached(program.var_count());
  for (const Binding& global : program.globals) unreached[global.var->id] = global.value;

  std::vector<Binding> reached;
  const auto reach = [&](Var* var) {
    if (Expr* value = std::exchange(unreached[var->id], nullptr)) reached.push_back({var, value});
  };
  reach(program.entry);
  for (size_t next = 0; next < reached.size();) {
    for_each_node(reached[next++].value, [&](const Expr* node) {
      if (node->kind == Expr::Kind::Var) reach(node->var);
    });
  }
  program.globals = std::move(reached);
}

}  // namespace lazuli::core
