// Types and contexts.
#include <algorithm>

#include "syntax/limits.h"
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
    } else if (token.kind != Kind::ConId && token.kind != Kind::VarId && !token.is_word("~") &&
               !token.is("'") && (depth == 0 || token.kind == Kind::End)) {
      return token.is("=>");
    }
  }
}

const TypeExpr* Parser::type() {
  const Nesting nesting(*this);
  const Position position = in_.position();
  if (in_.peek().is_word("forall")) return qualify(forall(), position);
  const TypeExpr* left = operator_type();
  if (in_.accept("=>")) return qualify({.context = {left}}, position);
  if (!in_.accept("->")) return left;
  return apply_type(type_constructor({.name = arena_.intern("->")}, left->position), {left, type()});
}

const TypeExpr* Parser::written_kind() {
  const Nesting nesting(*this);
  const Position position = in_.position();
  // Only arrows and lone names are kept. Any other form has no name, and is a Var if it has a variable.
  const auto leaf = [&](bool is_variable, Name name = {}) {
    return add_type({is_variable ? TypeExpr::Kind::Var : TypeExpr::Kind::Con, position, {.name = name}});
  };
  std::vector<const TypeExpr*> parts;
  do {
    if (const bool is_list = in_.accept("["); is_list || in_.accept("(")) {
      if (is_list || in_.peek().is(")")) parts.push_back(leaf(false));
      if (!in_.peek().is(")")) comma_separated([&] { parts.push_back(written_kind()); });
      in_.expect(is_list ? "]" : ")");
    } else if (in_.accept_word("*")) {
      parts.push_back(leaf(false, arena_.intern("Type")));
    } else {
      const bool is_variable = in_.peek().kind == Kind::VarId;
      parts.push_back(leaf(is_variable, take_name(is_variable ? Kind::VarId : Kind::ConId, "a kind").name));
    }
  } while (at_atomic_type());
  const TypeExpr* left =
      parts.size() == 1 ? parts[0] : leaf(std::ranges::any_of(parts, &TypeExpr::has_variable));
  if (!in_.accept("->")) return left;
  return apply_type(type_constructor({.name = arena_.intern("->")}, position), {left, written_kind()});
}

// Several operators lean to the right, until associate_types() knows their fixities.
const TypeExpr* Parser::operator_type() {
  std::vector<const TypeExpr*> chain = {applied_type()};
  while (const TypeExpr* op = type_operator()) {
    chain.insert(chain.end(), {op, applied_type()});
    if (chain.size() > 2 * kMaxNesting)
      fail(op->position, "this is nested too deeply: the limit is {} levels", kMaxNesting);
  }
  const TypeExpr* result = chain.back();
  for (size_t i = chain.size() - 1; i > 0; i -= 2) {
    TypeExpr pair{TypeExpr::Kind::App, chain[i - 2]->position, {}, {chain[i - 1], chain[i - 2], result}};
    if (i == 2 && chain.size() > 3) pair.chain = chain;
    result = add_type(std::move(pair));
  }
  return result;
}

// Null if none comes next.
const TypeExpr* Parser::type_operator() {
  const Position position = in_.position();
  const bool is_promoted = in_.accept("'");
  const Token& next = in_.peek();
  if (!is_promoted && (!at_operator() || next.is_word(".") || next.is_word("!"))) return nullptr;
  if (!next.is_word("~")) in_.extensions().require(Extension::TypeOperators, position);
  if (!in_.accept("`")) {
    const Kind kind = next.kind == Kind::VarSym ? Kind::VarSym : Kind::ConSym;
    return type_constructor(take_name(kind, "an operator"), position, is_promoted);
  }
  const QualifiedName name = take_name(Kind::ConId, "the name of a type");
  in_.expect("`");
  return type_constructor(name, position);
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
  if (next.is("'")) return in_.peek_without_layout(1).kind != Kind::ConSym;
  if (next.kind == Kind::Integer || next.kind == Kind::String)
    return in_.extensions().has(Extension::DataKinds);
  return next.kind == Kind::VarId || next.kind == Kind::ConId || next.is("(") || next.is("[") ||
         (in_type_argument_ && next.is("_"));
}

const TypeExpr* Parser::atomic_type() {
  const Position position = in_.position();
  const bool is_promoted = in_.accept("'");
  if (in_.peek().is("(")) return parenthesised_type(is_promoted);
  if (in_.peek().is("[")) return bracketed_type(is_promoted);
  if (is_promoted || in_.peek().kind == Kind::ConId)
    return type_constructor(take_name(Kind::ConId, "a type"), position, is_promoted);
  if (at_atomic_type() && (in_.peek().kind == Kind::Integer || in_.peek().kind == Kind::String))
    unsupported(position, "numbers and strings as types; promote a type such as `data Nat = Z | S Nat`");
  const Name variable = in_type_argument_ && in_.accept("_")
                            ? arena_.intern(in_data_instance_ ? fmt::format("_#{}", position.offset) : "_")
                            : unqualified(take_name(Kind::VarId, "a type"), position);
  return arena_.add(TypeExpr{.kind = TypeExpr::Kind::Var, .position = position, .name = {.name = variable}});
}

const TypeExpr* Parser::bracketed_type(bool is_promoted) {
  const Position position = in_.position();
  std::vector<const TypeExpr*> items;
  in_.expect("[");
  if (!in_.peek().is("]")) comma_separated([&] { items.push_back(type()); });
  in_.expect("]");
  const QualifiedName nil{.name = arena_.intern("[]")};
  if (!is_promoted && items.size() < 2) return apply_type(type_constructor(nil, position), items);
  in_.extensions().require(Extension::DataKinds, position);
  if (items.size() > kMaxNesting) fail(position, "this is too long: the limit is {} items", kMaxNesting);
  const TypeExpr* list = type_constructor(nil, position, true);
  for (size_t i = items.size(); i-- > 0;)
    list = apply_type(type_constructor({.name = arena_.intern(":")}, position, true), {items[i], list});
  return list;
}

const TypeExpr* Parser::parenthesised_type(bool is_promoted) {
  const Position position = in_.position();
  in_.expect("(");
  if (const Kind kind = in_.peek().kind; kind == Kind::ConSym || kind == Kind::VarSym) {
    const QualifiedName name = take_name(kind, "an operator");
    in_.expect(")");
    return type_constructor(name, position, is_promoted);
  }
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
    components[0] = annotated_.emplace_back(add_type(std::move(annotated)));
  }
  in_.expect(")");
  if (components.size() == 1) return components[0];
  const size_t size = commas > 0 ? commas + 1 : components.size();
  return apply_type(type_constructor(tuple_constructor(size, position), position, is_promoted), components);
}

const TypeExpr* Parser::type_constructor(QualifiedName name, Position position, bool is_promoted) {
  return add_type(
      {.kind = TypeExpr::Kind::Con, .position = position, .name = name, .is_promoted = is_promoted});
}

const TypeExpr* Parser::add_type(TypeExpr type) {
  TypeExpr* added = arena_.add(std::move(type));
  if (!added->chain.empty()) type_chains_.push_back(added);
  return added;
}

const TypeExpr* Parser::apply_type(const TypeExpr* function, const std::vector<const TypeExpr*>& arguments) {
  if (arguments.empty()) return function;
  if (function->qualified != nullptr) fail(function->position, "this type cannot take arguments");
  TypeExpr result{.kind = TypeExpr::Kind::App, .position = function->position, .chain = function->chain};
  result.items = function->kind == TypeExpr::Kind::App ? function->items : std::vector{function};
  result.items.insert(result.items.end(), arguments.begin(), arguments.end());
  return add_type(std::move(result));
}

}  // namespace lazuli::syntax
