// A kind is compared as text, such as "(Type->Size)". An empty text says that it is not known.
#include "types/kind_guard.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <array>

#include "types/type.h"

namespace lazuli::types {

namespace {

using syntax::Extension;
using syntax::Module;
using syntax::TypeExpr;

constexpr std::string_view kType = "Type";

template <typename Test>
bool any_own_module(const syntax::ModuleSet& modules, const Test& test) {
  return std::ranges::any_of(
      modules.modules(), [&](const Module* module) { return !module->file->is_library() && test(*module); });
}

bool uses(const syntax::ModuleSet& modules, Extension extension) {
  return any_own_module(modules, [&](const Module& module) { return module.extensions.has(extension); });
}

std::string arrow(const std::string& from, const std::string& to) {
  return from.empty() || to.empty() ? "" : fmt::format("({}->{})", from, to);
}

std::string text_of(const TypeExpr& written) {
  if (written.kind == TypeExpr::Kind::App)
    return arrow(text_of(*written.items[1]), text_of(*written.items[2]));
  return written.kind == TypeExpr::Kind::Con ? std::string(written.name.name.text()) : "";
}

// As it is without DataKinds and PolyKinds.
std::string text_of(Type* sort) {
  const std::vector<Type*> sides = sort != nullptr ? spine_of(sort).arguments : std::vector<Type*>();
  return sides.size() == 2 ? arrow(text_of(sides[0]), text_of(sides[1])) : std::string(kType);
}

bool has_variable(const TypeExpr* written) { return written != nullptr && written->has_variable(); }

bool is_left_open(Type* sort) {
  if (sort == nullptr) return true;
  const Spine spine = spine_of(sort);
  return spine.head->kind == Type::Kind::Unknown || std::ranges::any_of(spine.arguments, is_left_open);
}

// Of an argument, or of what the head gives once it has all its parameters.
Type* sort_at(const Type& head, size_t place) {
  const size_t parameters = head.constructor->declaration->parameters.size();
  Type* sort = head.sort;
  for (size_t i = 0; sort != nullptr && i <= place && i < parameters; ++i) {
    const std::vector<Type*> sides = spine_of(sort).arguments;
    sort = sides.size() == 2 ? sides[i == place ? 0 : 1] : nullptr;
  }
  return sort;
}

bool is_promoted(const Entity* head) { return head != nullptr && head->kind == Entity::Kind::Constructor; }
bool has_several_kinds(const Entity* head) {
  return is_promoted(head) && !head->parent->declaration->parameters.empty();
}

// Of an argument of a type, a class or a family. For a family, the place after the last is its result.
bool is_open(const Type& head, size_t place) {
  const Entity* const entity = head.constructor;
  if (entity == nullptr) return head.kind != Type::Kind::Forall;
  if (entity->module->file->is_library()) {
    constexpr std::array kPolymorphic{"Proxy", "Typeable", ":~:",       "~",       "Coercible",
                                      "Const", "Constant", "Compose",   "Product", "Sum",
                                      "Ap",    "Alt",      "Backwards", "Reverse"};
    if (std::ranges::count(kPolymorphic, entity->name.text()) == 0) return false;
    return entity->declaration == nullptr || entity->name.text() == ":~:" ||
           is_left_open(sort_at(head, place));
  }
  if (!entity->module->extensions.has(Extension::PolyKinds)) return false;
  const syntax::TypeDecl& decl = *entity->declaration;
  const bool is_result = place >= decl.written_kinds.size();
  if (const TypeExpr* written = is_result ? decl.written_result_kind : decl.written_kinds[place])
    return has_variable(written);
  return is_left_open(sort_at(head, place));
}

bool is_own(const Entity* head) { return head != nullptr && !head->module->file->is_library(); }

// That which the library asks of `part`, if it is an argument of one of the library's types in `whole`.
std::string kind_by_place(Type* whole, const Type* part) {
  const Spine spine = spine_of(whole);
  const Entity* const head = spine.head->constructor;
  const bool is_library = head != nullptr && !is_own(head) && head->declaration != nullptr;
  for (size_t i = 0; i < spine.arguments.size(); ++i) {
    if (is_library && follow(spine.arguments[i]) == part && !is_open(*spine.head, i))
      return text_of(sort_at(*spine.head, i));
    if (std::string inner = kind_by_place(spine.arguments[i], part); !inner.empty()) return inner;
  }
  return "";
}

// A synonym is gone once it is expanded, and so is whatever it said of kinds.
bool has_own_synonym(const TypeExpr& type, const Module& module) {
  const Entity* const named = type.kind == TypeExpr::Kind::Con ? resolve_type(type, module) : nullptr;
  return (is_own(named) && named->kind == Entity::Kind::Synonym) ||
         std::ranges::any_of(type.items,
                             [&](const TypeExpr* part) { return has_own_synonym(*part, module); });
}

// How a part of a clause uses one of its variables.
struct Uses {
  Name name;
  Type* sort = nullptr;
  size_t count = 0;
  bool is_at_other_place = false;  // Than an open one.
  bool is_given_to_own = false;    // To a declaration of the program's, or to a promoted constructor.
  bool is_inner = false;  // It is inside a type, and so the head of the clause says nothing of its kind.
};

class Places {
 public:
  void walk(Type* type, bool is_at_open, bool is_given_to_own = false, bool is_inner = false) {
    type = follow(type);
    const Spine spine = spine_of(type->kind == Type::Kind::Family ? type->argument : type);
    if (spine.head->kind == Type::Kind::Family) walk(spine.head, is_at_open, is_given_to_own, is_inner);
    if (spine.head->kind == Type::Kind::Bound) {
      Uses& uses = variables[spine.head->index];
      uses.name = spine.head->name;
      if (uses.sort == nullptr) uses.sort = spine.head->sort;
      ++uses.count;
      uses.is_at_other_place |= !is_at_open;
      uses.is_given_to_own |= is_given_to_own;
      uses.is_inner |= is_inner;
    }
    const Entity* const head = spine.head->constructor;
    has_unsettled_constructor |= is_at_open && has_several_kinds(head) && !has_type_of_one_kind(type);
    has_unfilled_open_place |= is_at_open && lacks_open_argument(spine);
    for (size_t i = 0; i < spine.arguments.size(); ++i) {
      // A promoted constructor's own kind settles those of its arguments.
      walk(spine.arguments[i],
           is_promoted(head) ? is_at_open && has_several_kinds(head) && !has_type_of_one_kind(type)
                             : is_open(*spine.head, i),
           is_given_to_own || is_promoted(head) || is_own(head), is_inner || !is_promoted(head));
    }
  }

  absl::btree_map<size_t, Uses> variables;
  bool has_unsettled_constructor = false;
  bool has_unfilled_open_place = false;

 private:
  // As a bare Proxy does, which therefore has several kinds.
  static bool lacks_open_argument(const Spine& spine) {
    const Entity* const head = spine.head->constructor;
    if (head == nullptr || is_promoted(head) || head->declaration == nullptr) return false;
    for (size_t i = spine.arguments.size(); i < head->declaration->parameters.size(); ++i) {
      if (is_open(*spine.head, i)) return true;
    }
    return false;
  }

  // As in '[Int]. A constructor with several parameters may still have several kinds.
  static bool has_type_of_one_kind(Type* type) {
    const Spine spine = spine_of(type);
    const Entity* const head = spine.head->constructor;
    if (!has_several_kinds(head)) return head != nullptr;
    return head->parent->declaration->parameters.size() == 1 &&
           std::ranges::any_of(spine.arguments, has_type_of_one_kind);
  }
};

// Such a family's equations can differ in nothing but the kinds of their results.
bool has_free_result_kind(const syntax::TypeDecl& family) {
  return has_variable(family.written_result_kind) && std::ranges::none_of(family.written_kinds, has_variable);
}

bool writes_kind_variable(const syntax::QualifiedType& written);

bool writes_kind_variable(const TypeExpr* type) {
  return type != nullptr &&
         (has_variable(type->written_kind) ||
          (type->qualified != nullptr && writes_kind_variable(*type->qualified)) ||
          std::ranges::any_of(type->items, [](const TypeExpr* part) { return writes_kind_variable(part); }));
}

bool writes_kind_variable(const syntax::QualifiedType& written) {
  return writes_kind_variable(written.type) || std::ranges::any_of(written.context, [](const TypeExpr* part) {
           return writes_kind_variable(part);
         });
}

}  // namespace

bool has_unlisted_kind_variable(const Entity& entity) {
  if (entity.signature != nullptr && !entity.signature->has_forall && writes_kind_variable(*entity.signature))
    return true;
  const syntax::ConstructorDecl* const constructor = entity.constructor;
  if (constructor != nullptr && constructor->result != nullptr) {
    const auto writes_one = [](const syntax::FieldDecl& field) { return writes_kind_variable(field.type); };
    return writes_kind_variable(constructor->result) || std::ranges::any_of(constructor->fields, writes_one);
  }
  return entity.parent != nullptr &&
         std::ranges::any_of(entity.parent->declaration->written_kinds, has_variable);
}

KindGuard::KindGuard(const Clause& clause, const syntax::ModuleSet& modules) : modules_(&modules) {
  const Spine pattern = spine_of(clause.pattern);
  Places left;
  for (size_t i = 0; i < pattern.arguments.size(); ++i)
    left.walk(pattern.arguments[i], is_open(*pattern.head, i));
  Places right;
  for (Type* predicate : clause.context) right.walk(predicate, false);
  if (clause.result != nullptr) right.walk(clause.result, is_open(*pattern.head, pattern.arguments.size()));

  const bool may_hide_kinds = std::ranges::any_of(
      clause.written, [&](const TypeExpr* part) { return has_own_synonym(*part, *clause.module); });
  const bool has_poly_kinds = clause.module->extensions.has(Extension::PolyKinds);
  const bool writes_kinds = may_hide_kinds || !clause.annotated.empty();
  is_doubtful_ = (left.has_unsettled_constructor && (writes_kinds || !has_poly_kinds)) ||
                 (clause.result != nullptr && has_free_result_kind(*pattern.head->constructor->declaration));
  for (const auto& [index, in_pattern] : left.variables) {
    const Uses& used = right.variables[index];
    if (in_pattern.count > 1) repeated_.emplace_back(index, !in_pattern.is_at_other_place);
    if (in_pattern.is_at_other_place) continue;
    const auto is_it = [&](const TypeExpr* part) {
      return part->kind == TypeExpr::Kind::Var && part->name.name == in_pattern.name;
    };
    const auto own = std::ranges::find_if(clause.annotated, is_it);
    const bool is_named =
        own != clause.annotated.end() && (in_pattern.name.text() != "_" || left.variables.size() == 1);
    // A lone kind variable says nothing, unless another part has it too.
    const bool says_any_kind = is_named && !may_hide_kinds && clause.annotated.size() == 1 &&
                               (*own)->written_kind->kind == TypeExpr::Kind::Var &&
                               (*own)->written_kind->name.name;
    const bool may_be_settled = used.is_at_other_place || (in_pattern.is_inner && used.is_given_to_own);
    if (has_poly_kinds && (!writes_kinds || says_any_kind) && !may_be_settled) continue;
    const TypeExpr* written = is_named ? (*own)->written_kind : nullptr;
    if (written == nullptr && clause.result != nullptr && clause.result->kind == Type::Kind::Bound &&
        clause.result->index == index)
      written = pattern.head->constructor->declaration->written_result_kind;
    const std::string shape = text_of(in_pattern.sort != nullptr ? in_pattern.sort : used.sort);
    const bool may_be_promoted = shape == kType && (in_pattern.is_given_to_own || used.is_given_to_own) &&
                                 uses(modules, Extension::DataKinds);
    needs_.emplace_back(index, written != nullptr                ? text_of(*written)
                               : writes_kinds || may_be_promoted ? ""
                                                                 : shape);
  }
}

std::string KindGuard::kind_of(Type* type) const {
  const Spine spine = spine_of(type);
  const Entity* const head = spine.head->constructor;
  if (is_promoted(head)) {
    const bool is_whole = spine.arguments.size() == head->constructor->fields.size();
    return is_whole && !has_several_kinds(head) ? std::string(head->parent->name.text()) : "";
  }
  std::string shape = text_of(type->sort);
  if (head != nullptr && (shape == kType || head->module->file->is_library())) return shape;
  if (uses(*modules_, Extension::DataKinds)) return "";
  if (type->sort != nullptr) return shape;
  // Nothing has applied this variable, so only a written kind can make it another than Type.
  const auto writes_its_kind = [&](const Module& module) {
    return std::ranges::any_of(module.annotated, [&](const TypeExpr* part) {
      return part->name.name == type->name && text_of(*part->written_kind) != kType;
    });
  };
  const bool is_type = type->kind == Type::Kind::Rigid && !uses(*modules_, Extension::PolyKinds) &&
                       !any_own_module(*modules_, writes_its_kind);
  return is_type ? shape : "";
}

KindGuard::Fit KindGuard::fit(Type* whole, std::span<Type* const> variables) const {
  Fit result = is_doubtful_ ? Fit::Doubtful : Fit::Sure;
  // Two types that are the same here may differ in the kind of a part.
  for (const auto& [index, is_loose] : repeated_) {
    Places matched;
    matched.walk(variables[index], is_loose);
    if (matched.has_unsettled_constructor || matched.has_unfilled_open_place) result = Fit::Doubtful;
  }
  for (const auto& [index, needed] : needs_) {
    Type* const type = follow(variables[index]);
    std::string found = kind_of(type);
    if (found.empty()) found = kind_by_place(whole, type);
    if (!needed.empty() && found == needed) continue;
    result =
        std::min(result, found.empty() && type->kind == Type::Kind::Unknown ? Fit::Undecided : Fit::Doubtful);
  }
  return result;
}

}  // namespace lazuli::types
