#include "syntax/entity.h"

#include <algorithm>

#include "syntax/module.h"
#include "syntax/unsupported.h"

namespace lazuli::syntax {
namespace {

// Whether one added, dropped or changed letter, or two that change places, make one name of the other.
bool is_misspelling(std::string_view a, std::string_view b) {
  constexpr size_t kShortestName = 4;
  if (a.size() < kShortestName) return false;
  for (; !a.empty() && !b.empty() && a.front() == b.front(); b.remove_prefix(1)) a.remove_prefix(1);
  for (; !a.empty() && !b.empty() && a.back() == b.back(); b.remove_suffix(1)) a.remove_suffix(1);
  return std::max(a.size(), b.size()) == 1 ||
         (a.size() == 2 && b.size() == 2 && a[0] == b[1] && a[1] == b[0]);
}

}  // namespace

bool Entity::is_hidden_field() const { return kind == Kind::Field && binding->clauses.empty(); }

bool Entity::is_left_out() const {
  if (primitive) return primitive.text().starts_with(kLeftOutPrimitive);
  return kind == Kind::Method && module->file->is_library() &&
         (parent->name.text() == "Data" || name.text() == "fromException");
}

std::string qualified_name(const Entity& entity) {
  return to_text(QualifiedName{entity.module->name, entity.name});
}

Entity* resolve_type(const TypeExpr& name, const Module& module) {
  const Scope& scope = module.scope;
  const bool is_promoted = name.is_promoted || (module.extensions.has(Extension::DataKinds) &&
                                                scope.find(Namespace::Type, name.name).empty() &&
                                                !scope.find(Namespace::Value, name.name).empty());
  Entity* entity = scope.resolve(is_promoted ? Namespace::Value : Namespace::Type, name.name, name.position);
  if (is_promoted && entity->kind != Entity::Kind::Constructor)
    fail(name.position, "`{}` is no constructor, so it cannot be used as a type", entity->name);
  return entity;
}

void Scope::add(QualifiedName name, Entity* entity) {
  auto& entities = table_[{entity->space(), name.qualifier, name.name}];
  if (std::ranges::count(entities, entity) == 0) entities.push_back(entity);
  if (first_qualifier_.emplace(entity, name.qualifier).second) entities_.push_back(entity);
}

std::span<Entity* const> Scope::find(Namespace space, QualifiedName name) const {
  if (const auto found = table_.find({space, name.qualifier, name.name}); found != table_.end()) {
    return {found->second.data(), found->second.size()};
  }
  return outer_ == nullptr ? std::span<Entity* const>() : outer_->find(space, name);
}

Entity* Scope::resolve(Namespace space, QualifiedName name, Position position,
                       std::string_view exporter) const {
  const std::span<Entity* const> found = find(space, name);
  if (found.size() == 1) return found[0];
  if (found.empty()) {
    refuse_if_unsupported_name(name.name.text(), position);
    fail(position, "{}`{}` is not in scope{}", space == Namespace::Type ? "the type or class " : "",
         to_text(name), suggestion(space, name, exporter));
  }
  const auto origin = [&](const Entity* entity) {
    const bool is_imported = entity->module->file->is_library() && first_qualifier_.contains(entity);
    return is_imported ? first_qualifier_.at(entity) : entity->module->name;
  };
  fail(position, "`{}` is ambiguous: it may be the one from {} or the one from {}; qualify it, or hide one",
       to_text(name), origin(found[0]), origin(found[1]));
}

bool Scope::has(QualifiedName name, const Entity* entity) const {
  return std::ranges::count(find(entity->space(), name), entity) > 0;
}

bool Scope::has_under_any_name(const Entity* entity) const { return first_qualifier_.contains(entity); }

std::string Scope::suggestion(Namespace space, QualifiedName name, std::string_view exporter) const {
  for (const Entity* entity : entities_) {
    if (entity->name != name.name || entity->space() != space) continue;
    return fmt::format("; did you mean `{}`?",
                       to_text(QualifiedName{first_qualifier_.at(entity), name.name}));
  }
  if (!exporter.empty()) return fmt::format("; import it from {}", exporter);
  for (const Entity* entity : entities_) {
    const QualifiedName similar{name.qualifier, entity->name};
    if (is_misspelling(name.name.text(), entity->name.text()) && !find(space, similar).empty())
      return fmt::format("; did you mean `{}`?", to_text(similar));
  }
  return "";
}

}  // namespace lazuli::syntax
