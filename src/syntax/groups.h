// Splits resolved bindings into the smallest recursive groups.
#pragma once

#include <cstdint>
#include <vector>

#include "syntax/entity.h"

namespace lazuli::syntax {

struct BindingGroup {
  std::vector<Binding*> bindings;
  bool is_recursive = false;
};

enum class Follow : uint8_t {
  AllUses,
  UsesWithoutSignature,  // What type inference needs: a declared type breaks a cycle.
  UsesButOfBuilders,     // A pattern synonym leads only to its pattern, and not to its `where`.
};

// A group comes after those that it uses, and otherwise in the order of the source.
std::vector<BindingGroup> binding_groups(const std::vector<Binding*>& bindings, Follow follow);

// As in GHC, a pattern synonym's pattern may not lead back to it, even through a function.
void refuse_recursive_synonyms(const std::vector<Binding*>& bindings);

}  // namespace lazuli::syntax
