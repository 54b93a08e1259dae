#include "types/printer.h"

#include <algorithm>

#include "syntax/module.h"

namespace lazuli::types {

namespace {

constexpr size_t kMaxShownParts = 200;

std::string parenthesise(bool is_needed, const std::string& text) {
  return is_needed ? "(" + text + ")" : text;
}

}  // namespace

std::string Printer::show(Type* type, Place place) {
  if (++parts_ > kMaxShownParts) return "...";
  Spine spine = spine_of(type);
  if (spine.head->kind == Type::Kind::Family) {
    const std::vector<Type*> further = std::move(spine.arguments);
    spine = spine_of(spine.head->argument);
    spine.arguments.insert(spine.arguments.end(), further.begin(), further.end());
  }
  if (is_polytype(type)) return parenthesise(place != Place::Top, show_polytype(spine));
  if (std::string special = show_special(spine, place); !special.empty()) return special;
  std::string text = show_head(spine.head);
  for (Type* argument : spine.arguments) text += " " + show(argument, Place::Argument);
  return parenthesise(place == Place::Argument && !spine.arguments.empty(), text);
}

// A function, list, operator or tuple in its own syntax. Empty for any other type.
std::string Printer::show_special(const Spine& spine, Place place) {
  if (spine.head->kind != Type::Kind::Con) return "";
  const std::string_view name = spine.head->constructor->name.text();
  const std::vector<Type*>& arguments = spine.arguments;
  if (name == "[]" && arguments.size() == 1) return "[" + show(arguments[0]) + "]";
  if (name == "->" && arguments.size() == 2) {
    const std::string from = show(arguments[0], Place::LeftOfArrow);
    return parenthesise(place != Place::Top, from + " -> " + show(arguments[1]));
  }
  if (arguments.size() == 2 && (name.starts_with(':') || name == "~")) {
    const std::string left = show(arguments[0], Place::LeftOfArrow);
    return parenthesise(place != Place::Top,
                        fmt::format("{} {} {}", left, name, show(arguments[1], Place::LeftOfArrow)));
  }
  if (arguments.size() < 2 || name != syntax::tuple_name(arguments.size())) return "";
  std::string text;
  for (Type* argument : arguments) text += (text.empty() ? "" : ", ") + show(argument);
  return parenthesise(true, text);
}

std::string Printer::show_polytype(const Spine& spine) {
  std::string text;
  for (Type* variable : spine_of(spine.arguments[0]).arguments) text += " " + show(variable);
  if (!text.empty()) text = "forall" + text + ". ";
  for (Type* predicate : spine_of(spine.arguments[1]).arguments) text += show(predicate) + " => ";
  return text + show(spine.arguments[2]);
}

std::string Printer::show_head(const Type* head) {
  if (head->kind == Type::Kind::Con) {
    const Entity* entity = head->constructor;
    constructors_.push_back(entity);
    const bool is_first_of_its_name =
        *std::ranges::find(constructors_, entity->name, &Entity::name) == entity;
    if (!is_first_of_its_name) return syntax::qualified_name(*entity);
    return parenthesise(entity->name.text() == "->", std::string(entity->name.text()));
  }
  if (head->name) return std::string(head->name.text());
  if (std::ranges::count(unknowns_, head) == 0) unknowns_.push_back(head);
  return fmt::format("t{}", std::ranges::find(unknowns_, head) - unknowns_.begin());
}

}  // namespace lazuli::types
