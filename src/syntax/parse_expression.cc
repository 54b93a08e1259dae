// Expressions, and so patterns too.
#include <algorithm>

#include "syntax/limits.h"
#include "syntax/parser.h"

namespace lazuli::syntax {

using Kind = Token::Kind;
using Form = Expr::Kind;

Expr* Parser::node(Form kind, Position position, std::vector<Expr*> items) {
  return arena_.add(Expr{.kind = kind, .position = position, .items = std::move(items)});
}

Expr* Parser::named(Form kind, Position position, QualifiedName name) {
  return arena_.add(Expr{.kind = kind, .position = position, .name = name});
}

Expr* Parser::expression() { return with_annotation(operator_chain()); }

Expr* Parser::with_annotation(Expr* expr) {
  if (!in_.accept("::")) return expr;
  Expr* typed = node(Form::Typed, expr->position, {expr});
  typed->type = qualified_type();
  return typed;
}

// Where `trailing_operator` is given, the chain may end with an operator before `)`, which is stored there.
Expr* Parser::operator_chain(Expr** trailing_operator) {
  const Nesting nesting(*this);
  const Position start = in_.position();
  std::vector<Expr*> items;
  while (true) {
    const Position position = in_.position();
    if (in_.accept_word("-")) items.push_back(node(Form::Negate, position));
    items.push_back(operand());
    check_length(items.size() / 2);
    if (!at_operator()) break;
    Expr* name = infix_operator();
    if (trailing_operator != nullptr && in_.peek().is(")")) {
      *trailing_operator = name;
      break;
    }
    items.push_back(name);
  }
  return items.size() == 1 ? items[0] : node(Form::Infix, start, std::move(items));
}

bool Parser::at_operator() const {
  const Token& next = in_.peek();
  return next.kind == Kind::VarSym || next.kind == Kind::ConSym || next.is("`");
}

Expr* Parser::infix_operator() {
  const Position position = in_.position();
  if (in_.peek().is_word("?") && in_.extensions().has(Extension::ImplicitParams))
    unsupported(position, "implicit parameters");
  const bool is_quoted = in_.accept("`");
  const Kind constructor = is_quoted ? Kind::ConId : Kind::ConSym;
  const Kind variable = is_quoted ? Kind::VarId : Kind::VarSym;
  Expr* result = in_.peek().kind == constructor
                     ? named(Form::Con, position, take_name(constructor, ""))
                     : named(Form::Var, position, take_name(variable, "an operator"));
  if (is_quoted) in_.expect("`");
  return result;
}

Expr* Parser::operand() {
  const Token& first = in_.peek();
  const Position position = in_.position();
  if (first.is("\\")) return lambda();
  if (first.is("if")) return conditional();
  if (first.is("case")) return case_expression();
  if (first.is("do")) return do_block();
  if (in_.accept("let")) return let_body(position, local_declarations());
  return application();
}

Expr* Parser::lambda() {
  Expr* result = node(Form::Lambda, in_.position());
  in_.expect("\\");
  if (in_.accept("case")) {
    in_.extensions().require(Extension::LambdaCase, result->position);
    result->clauses = alternatives();
    return result;
  }
  Clause& clause = result->clauses.emplace_back(Clause{.position = result->position});
  do {
    clause.patterns.push_back(strict_if_asked(atom()));
    check_length(clause.patterns.size());
  } while (at_atom());
  in_.expect("->");
  clause.bodies.push_back({.body = expression()});
  return result;
}

Expr* Parser::let_body(Position position, Declarations* declarations) {
  in_.expect("in");
  Expr* result = node(Form::Let, position, {expression()});
  result->declarations = declarations;
  return result;
}

Expr* Parser::conditional() {
  Expr* result = node(Form::If, in_.position());
  in_.expect("if");
  if (in_.peek_without_layout(0).is("|") || in_.peek().is("{")) {
    in_.extensions().require(Extension::MultiWayIf, result->position);
    result->kind = Form::Case;
    in_.open_block(TokenStream::Block::Guards);
    if (!in_.peek().is("|")) in_.fail_expecting("`|`");
    result->clauses.push_back({.position = result->position, .bodies = guarded_bodies("->")});
    in_.close_block();
    return result;
  }
  result->items.push_back(expression());
  for (const std::string_view keyword : {"then", "else"}) {
    if (in_.peek_without_layout(in_.peek().is(";") ? 1 : 0).is(keyword)) in_.accept_separator();
    in_.expect(keyword);
    result->items.push_back(expression());
  }
  return result;
}

Expr* Parser::case_expression() {
  Expr* result = node(Form::Case, in_.position());
  in_.expect("case");
  result->items.push_back(expression());
  in_.expect("of");
  result->clauses = alternatives();
  return result;
}

std::vector<Clause> Parser::alternatives() {
  std::vector<Clause> clauses;
  block(TokenStream::Block::Items, [&] {
    Clause& clause = clauses.emplace_back(
        Clause{.position = in_.position(), .patterns = {strict_if_asked(operator_chain())}});
    right_side(clause, "->");
  });
  if (!clauses.empty()) return clauses;
  if (!in_.extensions().has(Extension::EmptyCase)) in_.fail_expecting("an alternative of the `case`");
  const Position position = in_.position();
  return {{.position = position,
           .patterns = {node(Form::Bang, position, {node(Form::Wildcard, position)})},
           .bodies = {{.body = named(Form::Failure, position, {.name = arena_.intern("an empty case")})}}}};
}

Expr* Parser::do_block() {
  Expr* result = node(Form::Do, in_.position());
  in_.expect("do");
  std::vector<Statement>& statements = result->statements;
  block(TokenStream::Block::Statements, [&] { statements.push_back(statement()); });
  if (statements.empty()) fail(result->position, "this `do` block is empty");
  if (statements.back().pattern != nullptr || statements.back().value == nullptr) {
    fail(statements.back().position, "the last statement of a `do` block must be an expression");
  }
  return result;
}

Expr* Parser::application() {
  Expr* function = atom();
  while (in_.peek().is("@") && (function->kind == Form::Var || function->kind == Form::Con)) {
    in_.extensions().require(Extension::TypeApplications, in_.position());
    in_.take();
    in_type_argument_ = true;
    function->type_arguments.push_back(arena_.add(QualifiedType{.type = atomic_type()}));
    in_type_argument_ = false;
  }
  if (!at_atom() && !at_block()) return function;
  Expr* result = node(Form::App, function->position, {function});
  while (at_atom() || at_block()) {
    result->items.push_back(at_atom() ? atom() : operand());
    check_length(result->items.size());
  }
  return result;
}

bool Parser::at_block() const {
  const Token& next = in_.peek();
  return in_.extensions().has(Extension::BlockArguments) &&
         (next.is("do") || next.is("\\") || next.is("case") || next.is("if") || next.is("let"));
}

Expr* Parser::with_view(Expr* expr) {
  if (!in_.peek().is("->")) return expr;
  in_.extensions().require(Extension::ViewPatterns, in_.position());
  const Nesting nesting(*this);
  in_.take();
  return node(Form::View, expr->position, {expr, with_view(expression())});
}

bool Parser::at_atom() const {
  const Token& next = in_.peek();
  if (next.kind == Kind::Reserved) {
    return next.is("(") || next.is("[") || next.is("_") || next.is("!") || next.is("~");
  }
  return next.kind != Kind::VarSym && next.kind != Kind::ConSym && next.kind < Kind::NewLine;
}

Expr* Parser::atom() {
  const Position position = in_.position();
  if (in_.peek().is("!") || in_.peek().is("~")) {
    const Nesting nesting(*this);
    const Form kind = in_.take().is("!") ? Form::Bang : Form::Lazy;
    return node(kind, position, {atom()});
  }
  Expr* result = simple_atom();
  const size_t end = position.offset + result->name.name.text().size();
  if (result->kind == Form::Var && in_.peek().is("@") && in_.position().offset == end) {
    const Nesting nesting(*this);
    in_.take();
    return node(Form::As, position, {result, atom()});
  }
  for (size_t updates = 0; in_.peek().is("{"); check_length(++updates)) result = record(result);
  return result;
}

Expr* Parser::simple_atom() {
  const Position position = in_.position();
  const Token& token = in_.peek();
  const auto take = [&](Form kind) {
    Expr* result = named(kind, position, {token.qualifier, token.name});
    result->code = in_.take().code;
    return result;
  };
  switch (token.kind) {
    case Kind::VarId:
      return take(Form::Var);
    case Kind::ConId:
      return take(Form::Con);
    case Kind::Integer:
      return take(Form::Integer);
    case Kind::Fraction:
      return take(Form::Fraction);
    case Kind::Char:
      return take(Form::Char);
    case Kind::String:
      return take(Form::String);
    default:
      if (token.is("_")) return take(Form::Wildcard);
      if (token.is("(")) return parenthesised();
      if (token.is("[")) return bracketed();
      if (token.is_word("$") && in_.peek_without_layout(1).offset == token.offset + 1) {
        unsupported(position, "Template Haskell");
      }
      in_.fail_expecting("an expression");
  }
}

Expr* Parser::record(Expr* subject) {
  Expr* result = node(Form::Record, subject->position, {subject});
  in_.open_block(TokenStream::Block::Items);
  if (!in_.peek().is("}")) {
    comma_separated([&] {
      const Position position = in_.position();
      if (in_.accept("..")) {
        in_.extensions().require(Extension::RecordWildCards, position);
        result->has_wildcard = true;
        return;
      }
      const QualifiedName field = variable_or_constructor();
      result->items.push_back(named(Form::Var, position, field));
      if (in_.peek().is(",") || in_.peek().is("}")) {
        in_.extensions().require(Extension::NamedFieldPuns, position);
        result->items.push_back(named(Form::Var, position, {.name = field.name}));
        return;
      }
      in_.expect("=");
      result->items.push_back(with_view(expression()));
    });
  }
  in_.close_block();
  return result;
}

Expr* Parser::parenthesised() {
  const Position position = in_.position();
  in_.expect("(");
  if (in_.accept(")")) return named(Form::Con, position, tuple_constructor(0, position));
  if (in_.peek().is(",")) return tuple(position, nullptr);
  if (at_operator() && (!in_.peek().is_word("-") || in_.peek_without_layout(1).is(")"))) {
    Expr* name = infix_operator();
    if (in_.accept(")")) {
      name->position = position;  // As in GHC's call stacks.
      return name;
    }
    Expr* section = node(Form::RightSection, position, {name, operator_chain()});
    in_.expect(")");
    return section;
  }
  Expr* trailing_operator = nullptr;
  Expr* first = with_view(with_annotation(operator_chain(&trailing_operator)));
  if (in_.peek().is(",")) return tuple(position, first);
  in_.expect(")");
  if (trailing_operator == nullptr) return node(Form::Parenthesised, position, {first});
  return node(Form::LeftSection, position, {first, trailing_operator});
}

Expr* Parser::tuple(Position position, Expr* first) {
  std::vector<Expr*> items = {first};
  while (in_.accept(","))
    items.push_back(in_.peek().is(",") || in_.peek().is(")") ? nullptr : with_view(expression()));
  in_.expect(")");
  Expr* constructor = named(Form::Con, position, tuple_constructor(items.size(), position));
  const auto missing = static_cast<size_t>(std::ranges::count(items, nullptr));
  if (missing == items.size()) return constructor;
  if (missing > 0) {
    in_.extensions().require(Extension::TupleSections, position);
    return node(Form::TupleSection, position, std::move(items));
  }
  items.insert(items.begin(), constructor);
  return node(Form::App, position, std::move(items));
}

Expr* Parser::bracketed() {
  const Position position = in_.position();
  in_.expect("[");
  if (in_.accept("]")) return named(Form::Con, position, {.name = arena_.intern("[]")});
  if (in_.peek().is("|")) unsupported(position, "Template Haskell");
  Expr* result = node(Form::List, position);
  comma_separated([&] { result->items.push_back(with_view(expression())); });
  if (result->items.size() <= 2 && in_.accept("..")) {
    result = range(position, result->items);
  } else if (result->items.size() == 1 && in_.accept("|")) {
    result->kind = Form::Comprehension;
    comma_separated([&] { result->statements.push_back(statement()); });
    while (in_.peek().is("|")) {
      in_.extensions().require(Extension::ParallelListComp, in_.position());
      in_.take();
      Expr* branch = result->items.emplace_back(node(Form::Comprehension, in_.position()));
      comma_separated([&] { branch->statements.push_back(statement()); });
      if (result->items.size() > kMaxParallelBranches)
        fail(branch->position, "a parallel comprehension can have at most {} branches", kMaxParallelBranches);
    }
  }
  in_.expect("]");
  return result;
}

Expr* Parser::range(Position position, std::vector<Expr*> bounds) {
  std::string method = bounds.size() == 1 ? "enumFrom" : "enumFromThen";
  if (!in_.peek().is("]")) {
    method += "To";
    bounds.push_back(expression());
  }
  Expr* result = node(Form::Range, position, std::move(bounds));
  result->name.name = arena_.intern(method);
  return result;
}

}  // namespace lazuli::syntax
