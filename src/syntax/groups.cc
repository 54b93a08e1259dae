#include "syntax/groups.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/strong_components.h"

namespace lazuli::syntax {

std::vector<BindingGroup> binding_groups(const std::vector<Binding*>& bindings, Follow follow) {
  absl::flat_hash_map<const Binding*, uint32_t> index_of;
  for (uint32_t i = 0; i < bindings.size(); ++i) index_of[bindings[i]] = i;

  std::vector<std::vector<uint32_t>> edges(bindings.size());
  for (size_t i = 0; i < bindings.size(); ++i) {
    for (const Entity* used : bindings[i]->uses) {
      if (follow == Follow::UsesButOfBuilders && used->matcher != nullptr) used = used->matcher;
      const auto found = index_of.find(used->binding);
      if (found != index_of.end() && (follow != Follow::UsesWithoutSignature || !used->has_declared_type()))
        edges[i].push_back(found->second);
    }
  }

  std::vector<BindingGroup> groups;
  for (const std::vector<uint32_t>& component : strong_components(edges)) {
    BindingGroup& group = groups.emplace_back();
    for (const uint32_t member : component) group.bindings.push_back(bindings[member]);
    group.is_recursive = component.size() > 1 || std::ranges::count(edges[component[0]], component[0]) > 0;
  }
  return groups;
}

void refuse_recursive_synonyms(const std::vector<Binding*>& bindings) {
  for (const BindingGroup& group : binding_groups(bindings, Follow::UsesButOfBuilders)) {
    for (const Binding* binding : group.bindings) {
      const Entity* synonym = binding->pattern == nullptr ? binding->variables[0]->builder : nullptr;
      if (group.is_recursive && synonym != nullptr)
        fail(binding->position, "the pattern `{}` is defined in terms of itself", synonym->name);
    }
  }
}

}  // namespace lazuli::syntax
