// Inferred types whose contexts have equalities, as in
//
//   weight t = product [n | (n, _) <- rows t]      :: (Table t, Row t ~ (n, name), Num n) => t -> n
//
// What uses an equality must be converted by it (see infer_equalities.cc), and these are known only once the
// group has been checked. So it is checked again, as if those types had been declared. But its
// uses of its own variables are still at the very types of the definition that they are in.
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "syntax/traverse.h"
#include "types/inference.h"

namespace lazuli::types {

using syntax::Binding;

// As in GHC, a group is not generalised over an equality that has a variable from outside it.
void Inference::lift_outer_equalities(const std::vector<Wanted>& wanted) {
  for (bool again = true; std::exchange(again, false);) {
    for (const Wanted& one : wanted) {
      if (!solver_.is_equality(one.predicate)) continue;
      bool has_outer = false;
      bool has_own = false;
      const auto note = [&](const Type* variable) {
        has_outer |= variable->level < level_;
        has_own |= variable->level >= level_ && variable->kind == Type::Kind::Unknown;
      };
      store_.for_each_variable(one.predicate.type, note, one.position);
      if (!has_outer || !has_own) continue;
      solver_.lift(one.predicate.type, level_, one.position);
      again = true;
    }
  }
}

// The group's variables have their schemes, which differ only in their types.
void Inference::check_again(const std::vector<Binding*>& group) {
  absl::flat_hash_set<const syntax::Expr*> parts;
  for (const Binding* binding : group) {
    const auto forget_expression = [&](const syntax::Expr& expr) {
      parts.insert(&expr);
      for (auto* notes : {&out_.arguments, &out_.annotation_parameters, &out_.polytype_parameters,
                          &out_.conversions, &out_.result_conversions})
        notes->erase(&expr);
    };
    const auto forget_binding = [&](const Binding& inner) {
      out_.binding_parameters.erase(&inner);
      for (const Entity* variable : inner.variables) out_.supplied.erase(variable);
    };
    for_each_part(*binding, forget_expression, forget_binding);
  }
  for (auto& [variable, outer] : open_)
    std::erase_if(outer.uses, [&](const syntax::Expr* use) { return parts.contains(use); });
  for (const Binding* binding : group) {
    const Scheme scheme = environment_.scheme_of(*binding->variables[0]);
    ++level_;
    const Polytype opened = store_.open(scheme, rigid_variables(scheme), binding->position);
    for (const Binding* partner : group) checked_again_[partner->variables[0]] = opened.variables;
    EvidenceList parameters =
        with_context(opened, binding->position, [&](Type* type) { check_binding(*binding, type); });
    out_.binding_parameters[binding] = std::move(parameters);
    --level_;
  }
  for (const Binding* binding : group) checked_again_.erase(binding->variables[0]);
}

}  // namespace lazuli::types
