#include "syntax/visibility.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "syntax/packages.h"
#include "syntax/unsupported.h"

namespace lazuli::syntax {

namespace {

// Adds the constructors, fields or methods of `parent` that the item asks for, of those in `scope`.
void select_members(const ListItem& item, const Entity& parent, const Scope& scope,
                    std::vector<Entity*>& out) {
  std::vector<Entity*> visible = parent.members;
  visible.insert(visible.end(), parent.fields.begin(), parent.fields.end());
  visible.insert(visible.end(), parent.bundled.begin(), parent.bundled.end());
  std::erase_if(visible, [&](const Entity* member) { return !scope.has_under_any_name(member); });
  if (item.has_all_members) out.insert(out.end(), visible.begin(), visible.end());
  for (const LocatedName& member : item.members) {
    const auto found = std::ranges::find(visible, member.name.name, &Entity::name);
    if (found == visible.end()) {
      fail(member.position, "`{}` is not a visible constructor, field or method of `{}`", member.name.name,
           parent.name);
    }
    out.push_back(*found);
  }
}

Namespace space_of(const ListItem& item) {
  return item.kind == ListItem::Kind::Type ? Namespace::Type : Namespace::Value;
}

std::vector<Entity*> listed_in(const Import& import) {
  const Scope& exports = import.module->exports;
  std::vector<Entity*> listed;
  for (const ListItem& item : import.items) {
    if (import.is_hiding && item.kind == ListItem::Kind::Type) {  // It may name a constructor.
      std::ranges::copy(exports.find(Namespace::Value, item.name), std::back_inserter(listed));
    }
    const std::span<Entity* const> found = exports.find(space_of(item), item.name);
    if (!found.empty() && item.kind != ListItem::Kind::Module) {
      listed.push_back(found[0]);
      select_members(item, *found[0], exports, listed);
    } else if (!import.is_hiding) {
      refuse_if_unsupported_name(item.name.name.text(), item.position);
      fail(item.position, "the module `{}` does not export `{}`", import.module_name, to_text(item.name));
    }
  }
  return listed;
}

std::vector<Entity*> imported_by(const Import& import) {
  std::vector<Entity*> listed = listed_in(import);
  if (!import.is_hiding) return listed;
  const absl::flat_hash_set<const Entity*> hidden(listed.begin(), listed.end());
  std::vector<Entity*> entities = import.module->exports.entities();
  std::erase_if(entities, [&](const Entity* entity) { return hidden.contains(entity); });
  return entities;
}

std::vector<Entity*> exported_by(const ListItem& item, const Module& module) {
  const Scope& scope = module.scope;
  if (item.kind != ListItem::Kind::Module) {
    std::vector<Entity*> entities = {scope.resolve(space_of(item), item.name, item.position)};
    for (const LocatedName& member : item.members) {
      std::ranges::copy_if(scope.find(Namespace::Value, member.name),
                           std::back_inserter(entities[0]->bundled),
                           [](const Entity* entity) { return entity->matcher != nullptr; });
    }
    select_members(item, *entities[0], scope, entities);
    return entities;
  }
  const Name alias = item.name.name;
  if (alias.text() != without_package(module.name.text()) &&
      std::ranges::count(module.imports, alias, &Import::alias) == 0) {
    fail(item.position, "the module `{}` is exported, but it is not imported", alias);
  }
  std::vector<Entity*> entities = scope.entities();
  std::erase_if(entities, [&](const Entity* entity) {
    return !scope.has({alias, entity->name}, entity) || !scope.has({.name = entity->name}, entity);
  });
  return entities;
}

}  // namespace

void add_imports(Module& module) {
  for (const Import& import : module.imports) {
    for (Entity* entity : imported_by(import)) {
      module.scope.add({import.alias, entity->name}, entity);
      if (!import.is_qualified) module.scope.add({.name = entity->name}, entity);
    }
  }
}

void add_early_exports(Module& module) {
  std::vector<Entity*> entities = module.export_list ? std::vector<Entity*>() : module.entities;
  for (ListItem item : module.export_list.value_or(std::vector<ListItem>())) {
    std::erase_if(item.members, [&](const LocatedName& member) {
      return module.scope.find(Namespace::Value, member.name).empty();
    });
    const bool is_own = item.kind == ListItem::Kind::Module
                            ? item.name.name.text() == without_package(module.name.text())
                            : !module.scope.find(space_of(item), item.name).empty();
    if (is_own) std::ranges::copy(exported_by(item, module), std::back_inserter(entities));
  }
  for (Entity* entity : entities) {
    if (entity->has_declared_type() && entity->matcher == nullptr && entity->builder == nullptr &&
        !entity->fixity)
      module.exports.add({.name = entity->name}, entity);
  }
}

void add_exports(Module& module) {
  if (!module.export_list) {
    for (Entity* entity : module.entities) module.exports.add({.name = entity->name}, entity);
    return;
  }
  for (const ListItem& item : *module.export_list) {
    for (Entity* entity : exported_by(item, module)) {
      module.exports.add({.name = entity->name}, entity);
      if (module.exports.find(entity->space(), {.name = entity->name}).size() > 1) {
        fail(item.position, "two different things are exported as `{}`", entity->name);
      }
    }
  }
}

}  // namespace lazuli::syntax
