#include "syntax/expand.h"

#include <algorithm>

namespace lazuli::syntax {

namespace {

using Kind = Expr::Kind;

// Where the constructor has this field, or its number of fields if it has not.
size_t index_of(const Entity& constructor, const Entity* field) {
  const auto found = std::ranges::find(constructor.fields, field);
  return found == constructor.fields.end() ? constructor.constructor->fields.size()
                                           : found - constructor.fields.begin();
}

// What a construction or a pattern gives for each of its constructor's fields, or null.
std::vector<Expr*> by_position(const Expr& record) {
  const Entity& constructor = *record.items[0]->entity;
  std::vector<Expr*> values(constructor.constructor->fields.size());
  for (size_t i = 1; i < record.items.size(); i += 2) {
    const Expr& field = *record.items[i];
    const size_t index = index_of(constructor, field.entity);
    if (index == values.size()) {
      fail(field.position, "the constructor `{}` has no field `{}`", constructor.name, field.entity->name);
    }
    values[index] = record.items[i + 1];
  }
  return values;
}

}  // namespace

Expr* Expander::node(Kind kind, std::vector<Expr*> items) {
  return modules_.arena().add(
      Expr{.kind = kind, .is_expansion = true, .position = position_, .items = std::move(items)});
}

Expr* Expander::text(Kind kind, std::string_view value) {
  Expr* result = node(kind);
  result->name.name = modules_.arena().intern(value);
  if (kind == Kind::String) result->entity = modules_.builtin_value("unpackString");
  return result;
}

Expr* Expander::ref(Entity* entity) {
  Expr* result = node(entity->kind == Entity::Kind::Constructor ? Kind::Con : Kind::Var);
  result->name.name = entity->name;
  result->entity = entity;
  return result;
}

Entity* Expander::fresh(std::string_view name) {
  return modules_.arena().add(Entity{.name = modules_.arena().intern(name), .position = position_});
}

Expr* Expander::let(Declarations* declarations, Expr* body) {
  Expr* result = node(Kind::Let, {body});
  result->declarations = declarations;
  return result;
}

Clause Expander::clause(std::vector<Pattern*> patterns, Expr* body) {
  return {.position = position_, .patterns = std::move(patterns), .bodies = {{.body = body}}};
}

Clause Expander::fallback(std::vector<Pattern*> patterns, Expr* body) {
  Clause result = clause(std::move(patterns), body);
  result.is_fallback = true;
  return result;
}

Expr* Expander::lambda(std::vector<Clause> clauses) {
  Expr* result = node(Kind::Lambda);
  result->clauses = std::move(clauses);
  return result;
}

Expr* Expander::case_of(std::vector<Expr*> scrutinees, std::vector<Clause> clauses) {
  Expr* result = node(Kind::Case, std::move(scrutinees));
  result->clauses = std::move(clauses);
  return result;
}

Expr* Expander::apply(Expr* function, const std::vector<Expr*>& arguments) {
  if (arguments.empty()) return function;
  Expr* result = node(Kind::App, {function});
  result->items.insert(result->items.end(), arguments.begin(), arguments.end());
  return result;
}

Expr* Expander::call(std::string_view builtin, const std::vector<Expr*>& arguments) {
  return apply(ref(modules_.builtin_value(builtin)), arguments);
}

Expr* Expander::right_section(Expr* op, Expr* operand) {
  Entity* left = fresh("left");
  const auto section = [&](Expr* right) {
    Expr* function = lambda({clause({ref(left)}, apply(op, {ref(left), right}))});
    function->is_section = true;
    return function;
  };
  if (operand->kind == Kind::Var) return section(operand);
  Entity* right = fresh("right");
  return case_of({operand}, {clause({ref(right)}, section(ref(right)))});
}

Expr* Expander::tuple_section(const std::vector<Expr*>& components) {
  std::vector<Expr*> given;
  std::vector<Pattern*> given_names;
  std::vector<Pattern*> missing_names;
  std::vector<Expr*> all;
  for (Expr* component : components) {
    Entity* name = fresh("component");
    all.push_back(ref(name));
    (component == nullptr ? missing_names : given_names).push_back(ref(name));
    if (component != nullptr) given.push_back(component);
  }
  return case_of(given,
                 {clause(given_names, lambda({clause(missing_names, call(tuple_name(all.size()), all))}))});
}

Expr* Expander::overloaded_string(const Expr& string) {
  return call("fromString", {text(Kind::String, string.name.name.text())});
}

Expr* Expander::overloaded_list(const std::vector<Expr*>& items) {
  return call("fromListN", {text(Kind::Integer, std::to_string(items.size())),
                            items.empty() ? call("[]", {}) : node(Kind::List, items)});
}

Expr* Expander::do_block(const std::vector<Statement>& statements) {
  Expr* rest = statements.back().value;
  for (size_t i = statements.size() - 1; i-- > 0;) {
    const Statement& statement = statements[i];
    position_ = statement.position;
    if (statement.declarations != nullptr) {
      rest = let(statement.declarations, rest);
    } else if (statement.pattern == nullptr) {
      rest = call(">>", {statement.value, rest});
    } else {
      std::string message = "Pattern match failure in do expression";
      if (!position_.file->is_library())
        message += fmt::format(" at {}:{}", position_.file->base_name(), statement.span);
      Expr* failure = call("fail", {text(Kind::String, message)});
      rest = call(">>=", {statement.value, lambda({clause({statement.pattern}, rest),
                                                   fallback({node(Kind::Wildcard)}, failure)})});
    }
  }
  return rest;
}

Expr* Expander::comprehension(Expr* element, const std::vector<Statement>& qualifiers) {
  // rests[i] names the list that follows all that qualifier i yields.
  std::vector<Entity*> rests = {fresh("nil")};
  for (const Statement& qualifier : qualifiers) {
    rests.push_back(qualifier.pattern == nullptr ? rests.back() : fresh("rest"));
  }
  Entity* cons = fresh("cons");
  Expr* body = apply(ref(cons), {element, ref(rests.back())});
  for (size_t i = qualifiers.size(); i-- > 0;) {
    body = Expander(modules_, qualifiers[i].position).qualify(qualifiers[i], rests[i], rests[i + 1], body);
  }
  return call("build", {lambda({clause({ref(cons), ref(rests[0])}, body)})});
}

Statement Expander::zipped(const Branch& left, const Branch& right) {
  // A balanced tree of pairs, since tuples and nesting both have limits.
  const auto tuple = [&](std::vector<Expr*> parts) {
    if (parts.empty()) return call(tuple_name(0), {});
    for (size_t i = 0; i + 1 < parts.size(); i += 2)
      parts.push_back(call(tuple_name(2), {parts[i], parts[i + 1]}));
    return parts.back();
  };
  std::vector<Expr*> lists;
  std::vector<Pattern*> patterns;
  for (const Branch* branch : {&left, &right}) {
    std::vector<Expr*> sources;
    std::vector<Pattern*> receivers;
    for (const Name name : branch->variables) {
      sources.emplace_back(text(Kind::Var, name.text()))->leaves_branch = true;
      receivers.emplace_back(text(Kind::Var, name.text()))->source = sources.back();
    }
    lists.push_back(comprehension(tuple(sources), branch->qualifiers));
    patterns.push_back(tuple(receivers));
  }
  return {.position = position_,
          .pattern = call(tuple_name(2), patterns),
          .value = call("zip", lists),
          .joins_branches = true};
}

Expr* Expander::qualify(const Statement& qualifier, Entity* rest, Entity* inner_rest, Expr* inner) {
  if (qualifier.declarations != nullptr) return let(qualifier.declarations, inner);
  if (qualifier.pattern == nullptr) return node(Kind::If, {qualifier.value, inner, ref(rest)});
  Entity* skipped = fresh("rest");
  Expr* step = lambda({clause({qualifier.pattern, ref(inner_rest)}, inner),
                       fallback({node(Kind::Wildcard), ref(skipped)}, ref(skipped))});
  Expr* fold = call("foldr", {step, ref(rest), qualifier.value});
  fold->joins_branches = qualifier.joins_branches;
  return fold;
}

Expr* Expander::record_construction(const Expr& record) {
  const ConstructorDecl& constructor = *record.items[0]->entity->constructor;
  std::vector<Expr*> values = by_position(record);
  for (size_t i = 0; i < values.size(); ++i) {
    if (values[i] != nullptr) continue;
    const FieldDecl& field = constructor.fields[i];
    if (field.is_strict) fail(position_, "`{}` needs its strict field `{}`", constructor.name, field.name);
    values[i] = text(Kind::Failure,
                     fmt::format("`{}` was built without its field `{}`", constructor.name, field.name));
  }
  return apply(record.items[0], values);
}

Expr* Expander::record_update(const Expr& record) {
  if (record.items.size() == 1) fail(position_, "a record update needs at least one field");
  std::vector<Entity*> constructors;
  for (Entity* constructor : record.items[1]->entity->parent->members) {
    bool has_all = true;
    for (size_t i = 1; i < record.items.size(); i += 2) {
      has_all = has_all && std::ranges::count(constructor->fields, record.items[i]->entity) > 0;
    }
    if (has_all) constructors.push_back(constructor);
  }
  if (constructors.empty()) fail(position_, "no constructor has all the fields of this update");
  // A value that goes straight into its field can be polymorphic.
  const bool is_only = constructors.size() == 1;
  Expr* result = node(Kind::Case, {record.items[0]});
  for (size_t i = 2; i < record.items.size() && !is_only; i += 2) result->items.push_back(record.items[i]);
  for (Entity* constructor : constructors)
    result->clauses.push_back(update_clause(record, constructor, is_only));
  return result;
}

Clause Expander::update_clause(const Expr& record, Entity* constructor, bool is_only) {
  std::vector<Pattern*> old_values;
  std::vector<Expr*> new_values;
  for (const Entity* field : constructor->fields) {
    Entity* value = fresh(field->name.text());
    old_values.push_back(ref(value));
    new_values.push_back(ref(value));
  }
  std::vector<Pattern*> patterns = {apply(ref(constructor), old_values)};
  for (size_t i = 1; i < record.items.size(); i += 2) {
    Expr*& use = new_values[index_of(*constructor, record.items[i]->entity)] = record.items[i + 1];
    if (is_only) continue;
    Entity* value = fresh(record.items[i]->entity->name.text());
    patterns.push_back(ref(value));
    use = ref(value);
    use->position = record.items[i + 1]->position;
  }
  return clause(patterns, apply(ref(constructor), new_values));
}

Pattern* Expander::record_pattern(const Pattern& record) {
  std::vector<Pattern*> fields = by_position(record);
  Pattern& constructor = *record.items[0];
  std::vector<uint32_t> order;
  for (size_t i = 1; i < record.items.size(); i += 2)
    order.push_back(index_of(*constructor.entity, record.items[i]->entity));
  const bool is_in_order = std::ranges::is_sorted(order);
  for (size_t i = 0; i < fields.size(); ++i) {
    if (fields[i] != nullptr) continue;
    fields[i] = node(Kind::Wildcard);
    order.push_back(i);
  }
  if (!is_in_order) constructor.written_order = std::move(order);
  return apply(&constructor, fields);
}

Clause Expander::entry(QualifiedName main) {
  Entity* ignored = fresh("ignored");
  Expr* action = node(Kind::Var);
  action->name = main;
  return clause({ref(ignored)}, call("runMain", {action, ref(ignored)}));
}

Expr* Expander::carrier(std::string_view constructor, const std::vector<Expr*>& arguments) {
  Expr* function = call(constructor, {});
  function->only_carries = true;
  return apply(function, arguments);
}

Expr* Expander::just(const std::vector<Expr*>& arguments) {
  return carrier("Just",
                 {arguments.size() == 1 ? arguments[0] : carrier(tuple_name(arguments.size()), arguments)});
}

Pattern* Expander::synonym_pattern(const Pattern& pattern) {
  return node(Kind::View, {ref(pattern.entity->matcher), just(pattern.items)});
}

Pattern* Expander::through_variable(const Pattern& resolved) {
  Entity* subject = fresh("subject");
  const bool is_view = resolved.kind == Kind::View;
  Expr* body = is_view ? apply(resolved.items[0], {ref(subject)}) : ref(subject);
  return node(Kind::View, {lambda({clause({ref(subject)}, body)}),
                           is_view ? resolved.items[1] : modules_.arena().add(resolved)});
}

Pattern* Expander::through_carrier(Pattern* resolved) {
  Entity* subject = fresh("subject");
  Pattern* found = carrier("Just", {});
  found->items = {resolved};
  return node(Kind::View, {lambda({clause({ref(subject)}, just({ref(subject)}))}), found});
}

Pattern* Expander::list_pattern(const std::vector<Pattern*>& elements) {
  Pattern* rest = call("[]", {});
  for (size_t i = elements.size(); i-- > 0;) rest = call(":", {elements[i], rest});
  return rest;
}

Pattern* Expander::overloaded_list_pattern(const std::vector<Pattern*>& elements) {
  return node(Kind::View, {call("toList", {}), list_pattern(elements)});
}

Pattern* Expander::equality_pattern(const Expr& constant) {
  return node(Kind::Equal, {call(constant.kind == Kind::String ? "equalStrings" : "==", {}),
                            modules_.arena().add(constant)});
}

}  // namespace lazuli::syntax
