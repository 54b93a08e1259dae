#include "types/roles.h"

#include <algorithm>
#include <array>

#include "base/error.h"

namespace lazuli::types {

namespace {

struct Declared {
  std::string_view type;
  std::string_view roles;  // The first letter of each.
};

// Keys and indices have their order, a thread its state, and an unboxed element or a narrow integer its
// width.
constexpr auto kDeclared = std::to_array<Declared>({{"Map", "nr"},
                                                    {"HashMap", "nr"},
                                                    {"Table", "nn"},
                                                    {"Array", "nr"},
                                                    {"UArray", "nn"},
                                                    {"ST", "nr"},
                                                    {"STRef", "nr"},
                                                    {"STArray", "nnr"},
                                                    {"STUArray", "nnn"},
                                                    {"IOArray", "nr"},
                                                    {"IOUArray", "nn"},
                                                    {"Mutable", "nnn"},
                                                    {"Pointers", "r"},
                                                    {"Narrow", "n"},
                                                    {"Proxy", "p"},
                                                    {"Const", "rp"}});

Role role_of(char initial) {
  return initial == 'n' ? Role::Nominal : initial == 'r' ? Role::Representational : Role::Phantom;
}

}  // namespace

void Roles::check_annotation(const Entity& type) {
  const std::optional<syntax::RoleAnnotation>& annotation = type.declaration->annotation;
  for (size_t i = 0; annotation && i < annotation->roles.size(); ++i) {
    const Role role = of(type)[i];
    if (annotation->roles[i] == '_' || role == role_of(annotation->roles[i])) continue;
    syntax::fail(annotation->position, "the role of `{}` in `{}` must be {}", type.declaration->parameters[i],
                 type.name, role == Role::Nominal ? "nominal" : "at least representational");
  }
}

// The least fixed point, over all the types that this one leads to.
const std::vector<Role>& Roles::of(const Entity& type) {
  const std::vector<Role>& result = so_far(type);
  for (bool again = true; again;) {
    again = false;
    for (size_t next = 0; next < unsettled_.size(); ++next) {
      for (Type* part : unsettled_[next].parts)
        again |= mark(part, Role::Representational, *unsettled_[next].roles);
    }
  }
  unsettled_.clear();
  return result;
}

const std::vector<Role>& Roles::so_far(const Entity& type) {
  if (type.kind == Entity::Kind::Constructor) return roles_[&type];  // Its arguments are all nominal.
  Role least = type.module->file->is_library() ? Role::Representational : Role::Phantom;
  if (type.kind == Entity::Kind::Class && &type != environment_.modules().builtin_type("Coercible"))
    least = Role::Nominal;
  if (type.declaration->is_data_family || type.declaration->instance_head != nullptr) least = Role::Nominal;
  const auto [entry, is_new] = roles_.try_emplace(&type, type.declaration->parameters.size(), least);
  std::vector<Role>& roles = entry->second;
  if (!is_new || type.kind == Entity::Kind::Class) return roles;
  const auto* declared = std::ranges::find(kDeclared, type.name.text(), &Declared::type);
  if (declared != kDeclared.end() && type.module->file->is_library()) {
    LAZULI_CHECK(declared->roles.size() == roles.size());
    std::ranges::transform(declared->roles, roles.begin(), role_of);
    return roles;
  }
  if (const auto& annotation = type.declaration->annotation) {
    for (size_t i = 0; i < roles.size(); ++i) roles[i] = std::max(roles[i], role_of(annotation->roles[i]));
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

bool Roles::mark(Type* part, Role place, std::vector<Role>& roles) {
  if (!part->has_bound || place == Role::Phantom) return false;
  const Spine spine = spine_of(part);
  const Type& head = *spine.head;
  bool has_changed = head.kind == Type::Kind::Bound && head.index < roles.size() && roles[head.index] < place;
  if (has_changed) roles[head.index] = place;
  if (head.kind == Type::Kind::Family) has_changed = mark(head.argument, Role::Nominal, roles);
  for (size_t i = 0; i < spine.arguments.size(); ++i) {
    Role inner = head.kind == Type::Kind::Forall ? place : Role::Nominal;
    if (place != Role::Nominal && head.kind == Type::Kind::Con && i < so_far(*head.constructor).size()) {
      inner = so_far(*head.constructor)[i];
    }
    has_changed |= mark(spine.arguments[i], inner, roles);
  }
  return has_changed;
}

}  // namespace lazuli::types
