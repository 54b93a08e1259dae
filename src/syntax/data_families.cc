#include "syntax/data_families.h"

#include <algorithm>

namespace lazuli::syntax {

void join_data_families(const Module& module) {
  for (const TypeDecl* decl : module.types) {
    if (decl->instance_head == nullptr) continue;
    const TypeExpr& head = decl->instance_head->head();
    Entity* family = head.kind == TypeExpr::Kind::Con ? resolve_type(head, module) : nullptr;
    if (family == nullptr || family->declaration == nullptr || !family->declaration->is_data_family)
      fail(head.position, "the head of a data instance must start with a data family");
    family->declaration->data_instances.push_back(decl);
    std::ranges::copy(decl->entity->members, std::back_inserter(family->bundled));
    std::ranges::copy(decl->entity->fields, std::back_inserter(family->bundled));
  }
}

}  // namespace lazuli::syntax
