#include "types/roles.h"

#include <algorithm>
#include <array>

#include "base/error.h"

namespace lazuli::types {

namespace {

struct Declared {
  std::string_view type;
  std::string_view roles;  // Nominal or representational, for each parameter.
};

// Keys and indices have their order, a thread its state, and an unboxed element or a narrow integer its
// width.
constexpr auto kDeclared = std::to_array<Declared>({{"Map", "nr"},
                                                    {"Array", "nr"},
                                                    {"UArray", "nn"},
                                                    {"ST", "nr"},
                                                    {"STRef", "nr"},
                                                    {"STArray", "nnr"},
                                                    {"STUArray", "nnn"},
                                                    {"Narrow", "n"}});

}  // namespace

// The least fixed point, over all the types that this one leads to.
const std::vector<bool>& Roles::nominal(const Entity& type) {
  const std::vector<bool>& result = so_far(type);
  for (bool again = true; again;) {
    again = false;
    for (size_t next = 0; next < unsettled_.size(); ++next) {
      for (Type* part : unsettled_[next].parts) again |= mark(part, false, *unsettled_[next].roles);
    }
  }
  unsettled_.clear();
  return result;
}

const std::vector<bool>& Roles::so_far(const Entity& type) {
  const auto [entry, is_new] =
      roles_.try_emplace(&type, type.declaration->parameters.size(), type.kind == Entity::Kind::Class);
  std::vector<bool>& roles = entry->second;
  if (!is_new || type.kind == Entity::Kind::Class) return roles;
  const auto* declared = std::ranges::find(kDeclared, type.name.text(), &Declared::type);
  if (declared != kDeclared.end() && type.module->file->is_library()) {
    LAZULI_CHECK(declared->roles.size() == roles.size());
    for (size_t i = 0; i < roles.size(); ++i) roles[i] = declared->roles[i] == 'n';
    return roles;
  }
  std::vector<Type*>& parts = unsettled_.emplace_back(Unsettled{&roles}).parts;
  for (const Entity* constructor : type.members) {
    std::ranges::copy(environment_.field_types(*constructor), std::back_inserter(parts));
    for (const Predicate& predicate : environment_.scheme_of(*constructor).context)
      parts.push_back(predicate.type);
  }
  for (Type* part : parts) environment_.store().refuse_if_large(part, type.position);
  return roles;
}

bool Roles::mark(Type* part, bool is_nominal, std::vector<bool>& roles) {
  if (!part->has_bound) return false;
  const Spine spine = spine_of(part);
  const Type& head = *spine.head;
  bool has_changed =
      is_nominal && head.kind == Type::Kind::Bound && head.index < roles.size() && !roles[head.index];
  if (has_changed) roles[head.index] = true;
  for (size_t i = 0; i < spine.arguments.size(); ++i) {
    const bool is_nominal_place = head.kind == Type::Kind::Con
                                      ? i >= so_far(*head.constructor).size() || so_far(*head.constructor)[i]
                                      : head.kind != Type::Kind::Forall;
    has_changed |= mark(spine.arguments[i], is_nominal || is_nominal_place, roles);
  }
  return has_changed;
}

}  // namespace lazuli::types
