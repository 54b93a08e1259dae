// Types and contexts.
#include <algorithm>

#include "syntax/parser.h"

namespace lazuli::syntax {

using Kind = Token::Kind;

const QualifiedType* Parser::qualified_type() {
  const bool starts_with_parenthesis = in_.peek().is("(");  // A `forall` inside one scopes nothing.
  const TypeExpr* whole = type();
  return whole->qualified != nullptr && !(starts_with_parenthesis && whole->qualified->has_forall)
             ? whole->qualified
             : arena_.add(QualifiedType{.type = whole});
}

// Reads the type that follows a `forall` or a context. A context at its start joins that one.
const TypeExpr* Parser::qualify(QualifiedType qualified, Position position) {
  qualified.type = type();
  if (const QualifiedType* inner = qualified.type->qualified; inner != nullptr && !inner->has_forall) {
    std::ranges::copy(inner->context, std::back_inserter(qualified.context));
    qualified.type = inner->type;
  }
  return arena_.add(TypeExpr{.kind = TypeExpr::Kind::Qualified,
                             .position = position,
                             .qualified = arena_.add(std::move(qualified))});
}

QualifiedType Parser::forall() {
  in_.extensions().require(Extension::ExplicitForAll, in_.position());
  in_.take();
  QualifiedType qualified{.has_forall = true};
  while (!in_.accept_word(".")) {
    if (!at_atomic_type()) in_.fail_expecting("a type variable or `.`");
    const TypeExpr* variable = atomic_type();
    if (variable->kind != TypeExpr::Kind::Var) fail(variable->position, "expected a type variable");
    qualified.variables.push_back(variable->name.name);
  }
  return qualified;
}

// Whether a context comes next, and not a constructor.
bool Parser::at_context() const {
  for (size_t ahead = 0, depth = 0;; ++ahead) {
    const Token& token = in_.peek_without_layout(ahead);
    if (token.is("(") || token.is("[")) {
      ++depth;
    } else if (depth > 0 && (token.is(")") || token.is("]"))) {
      --depth;
    } else if (token.kind != Kind::ConId && token.kind != Kind::VarId &&
               (depth == 0 || token.kind == Kind::End)) {
      return token.is("=>");
    }
  }
}

const TypeExpr* Parser::type() {
  const Nesting nesting(*this);
  const Position position = in_.position();
  if (in_.peek().is_word("forall")) return qualify(forall(), position);
  const TypeExpr* left = applied_type();
  if (in_.peek().is_word("~")) unsupported(in_.position(), "equality constraints");
  if (in_.accept("=>")) return qualify({.context = {left}}, position);
  if (!in_.accept("->")) return left;
  return apply_type(type_constructor({.name = arena_.intern("->")}, left->position), {left, type()});
}

const TypeExpr* Parser::written_kind() {
  const Nesting nesting(*this);
  const Position position = in_.position();
  const TypeExpr* left = nullptr;
  if (in_.accept("(")) {
    left = written_kind();
    in_.expect(")");
  } else {
    left = type_constructor(in_.accept_word("*") ? QualifiedName{.name = arena_.intern("Type")}
                                                 : take_name(Kind::ConId, "a kind"),
                            position);
  }
  if (!in_.accept("->")) return left;
  return apply_type(type_constructor({.name = arena_.intern("->")}, position), {left, written_kind()});
}

const TypeExpr* Parser::applied_type() {
  const TypeExpr* function = atomic_type();
  std::vector<const TypeExpr*> arguments;
  while (at_atomic_type()) {
    arguments.push_back(atomic_type());
    check_length(arguments.size());
  }
  return apply_type(function, arguments);
}

bool Parser::at_atomic_type() const {
  const Token& next = in_.peek();
  return next.kind == Kind::VarId || next.kind == Kind::ConId || next.is("(") || next.is("[") ||
         (in_type_argument_ && next.is("_"));
}

const TypeExpr* Parser::atomic_type() {
  const Position position = in_.position();
  if (in_.peek().is("(")) return parenthesised_type();
  if (in_.accept("[")) {
    const TypeExpr* list = type_constructor({.name = arena_.intern("[]")}, position);
    if (!in_.peek().is("]")) list = apply_type(list, {type()});
    in_.expect("]");
    return list;
  }
  if (in_.peek().kind == Kind::ConId) return type_constructor(take_name(Kind::ConId, "a type"), position);
  const Name variable = in_type_argument_ && in_.accept("_")
                            ? arena_.intern("_")
                            : unqualified(take_name(Kind::VarId, "a type"), position);
  return arena_.add(TypeExpr{.kind = TypeExpr::Kind::Var, .position = position, .name = {.name = variable}});
}

const TypeExpr* Parser::parenthesised_type() {
  const Position position = in_.position();
  in_.expect("(");
  if (in_.accept("->")) {
    in_.expect(")");
    return type_constructor({.name = arena_.intern("->")}, position);
  }
  size_t commas = 0;
  while (in_.accept(",")) ++commas;
  std::vector<const TypeExpr*> components;
  if (commas == 0 && !in_.peek().is(")")) comma_separated([&] { components.push_back(type()); });
  const TypeExpr* kind = in_.accept("::") ? written_kind() : nullptr;
  if (kind != nullptr && components.size() == 1) {
    TypeExpr annotated = *components[0];
    annotated.written_kind = kind;
    components[0] = arena_.add(std::move(annotated));
  }
  in_.expect(")");
  if (components.size() == 1) return components[0];
  const size_t size = commas > 0 ? commas + 1 : components.size();
  return apply_type(type_constructor(tuple_constructor(size, position), position), components);
}

const TypeExpr* Parser::type_constructor(QualifiedName name, Position position) {
  return arena_.add(TypeExpr{.kind = TypeExpr::Kind::Con, .position = position, .name = name});
}

const TypeExpr* Parser::apply_type(const TypeExpr* function, const std::vector<const TypeExpr*>& arguments) {
  if (arguments.empty()) return function;
  if (function->qualified != nullptr) fail(function->position, "this type cannot take arguments");
  TypeExpr result{.kind = TypeExpr::Kind::App, .position = function->position};
  result.items = function->kind == TypeExpr::Kind::App ? function->items : std::vector{function};
  result.items.insert(result.items.end(), arguments.begin(), arguments.end());
  return arena_.add(std::move(result));
}

}  // namespace lazuli::syntax
