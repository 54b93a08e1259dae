// The declarations that may appear in any block: bindings, signatures, fixities and pragmas.
#include <algorithm>

#include "syntax/parser.h"

namespace lazuli::syntax {

using Kind = Token::Kind;

Declarations* Parser::local_declarations() {
  Declarations* result = arena_.add(Declarations{});
  declarations(*result);
  if (!in_.extensions().has(Extension::Strict)) return result;
  for (Binding* binding : result->bindings) {
    if (binding->is_function()) continue;
    if (const Name name = std::exchange(binding->name, {})) {
      binding->pattern = named(Expr::Kind::Var, binding->position, {.name = name});
    }
    binding->pattern = strict_if_asked(binding->pattern);
  }
  return result;
}

void Parser::declarations(Declarations& out) {
  const Nesting nesting(*this);
  block(TokenStream::Block::Items, [&] { declaration(out); });
}

void Parser::declaration(Declarations& out) {
  const Token& first = in_.peek();
  if (first.is("infixl") || first.is("infixr") || first.is("infix")) {
    fixity_declaration(out);
  } else if (first.is("{-# INLINE") || first.is("{-# NOINLINE")) {
    inline_pragma(out);
  } else if (first.is("type") || first.is("data")) {
    fail(in_.position(), "a type can be declared only at the top level");
  } else if (Expr* left = operator_chain();
             left->kind == Expr::Kind::Var && (in_.peek().is(",") || in_.peek().is("::"))) {
    signature(out, left);
  } else {
    binding(out, with_annotation(left));
  }
}

void Parser::fixity_declaration(Declarations& out) {
  const Token& keyword = in_.take();
  Fixity fixity;
  if (keyword.is("infixr")) fixity.associativity = Fixity::Associativity::Right;
  if (keyword.is("infix")) fixity.associativity = Fixity::Associativity::None;
  if (in_.peek().kind == Kind::Integer) {
    if (in_.peek().name.text().size() > 1) fail(in_.position(), "a precedence must be from 0 to 9");
    fixity.precedence = in_.take().name.text()[0] - '0';
  }
  comma_separated([&] {
    const Expr* name = infix_operator();
    out.fixities.push_back({name->position, unqualified(name->name, name->position), fixity});
  });
}

void Parser::inline_pragma(Declarations& out) {
  const Inlining inlining = in_.take().is("{-# INLINE") ? Inlining::Always : Inlining::Never;
  if (in_.peek().kind == Kind::ConId) in_.take();  // CONLIKE
  const bool has_phase = in_.accept("[");
  if (has_phase) {
    in_.accept("~");
    take_name(Kind::Integer, "a phase");
    in_.expect("]");
  }
  comma_separated([&] { out.pragmas.push_back({in_.position(), variable_binder(), inlining}); });
  in_.expect("#-}");
}

void Parser::signature(Declarations& out, Expr* first) {
  const size_t begin = out.signatures.size();
  out.signatures.push_back({first->position, unqualified(first->name, first->position), nullptr});
  while (in_.accept(",")) out.signatures.push_back({in_.position(), variable_binder(), nullptr});
  in_.expect("::");
  const QualifiedType* declared = qualified_type();
  for (size_t i = begin; i < out.signatures.size(); ++i) out.signatures[i].value = declared;
  if (out.signatures.size() == begin + 1 && in_.peek().is("=")) {  // x :: T = e
    in_.extensions().require(Extension::ScopedTypeVariables, first->position);
    binding(out, first);
  }
}

void Parser::binding(Declarations& out, Expr* left) {
  Clause clause{.position = left->position};
  const Name name = split_function(left, clause.patterns);
  if (in_.peek().kind >= Kind::NewLine) {
    fail(left->position, "parse error: expected a declaration, but this has no `=`");
  }
  for (Pattern*& pattern : clause.patterns) pattern = strict_if_asked(pattern);
  right_side(clause, "=");
  Binding* previous = out.bindings.empty() ? nullptr : out.bindings.back();
  if (name && previous != nullptr && previous->name == name && previous->is_function()) {
    if (previous->clauses[0].patterns.size() != clause.patterns.size()) {
      fail(clause.position, "the equations of `{}` have different numbers of arguments", name);
    }
    previous->clauses.push_back(std::move(clause));
    return;
  }
  out.bindings.push_back(arena_.add(Binding{
      .position = left->position, .name = name, .pattern = name ? nullptr : left, .clauses = {clause}}));
}

// The function or variable that `left` defines, or nothing if it is a pattern.
Name Parser::split_function(Expr* left, std::vector<Pattern*>& patterns) {
  const std::vector<Expr*>& items = left->items;
  if (left->kind == Expr::Kind::Var && !left->type_arguments.empty())
    fail(left->position, "a name cannot have a type argument where it is defined");
  if (left->kind == Expr::Kind::Var) return unqualified(left->name, left->position);
  if (left->kind == Expr::Kind::App) {
    const bool is_nested = items[0]->kind == Expr::Kind::Parenthesised;
    const Name name = split_function(is_nested ? items[0]->items[0] : items[0], patterns);
    if (name) patterns.insert(patterns.end(), items.begin() + 1, items.end());
    return name;
  }
  if (left->kind != Expr::Kind::Infix) return {};
  bool is_operator = false;
  for (auto item = items.begin(); item != items.end(); ++item) {
    if (is_operator && (*item)->kind == Expr::Kind::Var) {
      patterns.push_back(node(Expr::Kind::Infix, left->position, {items.begin(), item}));
      patterns.push_back(node(Expr::Kind::Infix, item[1]->position, {item + 1, items.end()}));
      return unqualified((*item)->name, (*item)->position);
    }
    if ((*item)->kind != Expr::Kind::Negate) is_operator = !is_operator;
  }
  return {};
}

void Parser::right_side(Clause& clause, std::string_view separator) {
  if (in_.peek().is("|")) {
    clause.bodies = guarded_bodies(separator);
  } else {
    in_.expect(separator);
    clause.bodies.push_back({.body = expression()});
  }
  if (in_.accept("where")) clause.where = local_declarations();
}

std::vector<GuardedBody> Parser::guarded_bodies(std::string_view separator) {
  std::vector<GuardedBody> bodies;
  while (in_.accept("|")) {
    GuardedBody& guarded = bodies.emplace_back();
    check_length(bodies.size());
    comma_separated([&] { guarded.guards.push_back(statement()); });
    in_.expect(separator);
    guarded.body = expression();
  }
  return bodies;
}

Statement Parser::statement() {
  Statement result{.position = in_.position()};
  if (in_.accept("let")) {
    Declarations* bound = local_declarations();
    if (in_.peek().is("in")) {
      result.value = let_body(result.position, bound);
    } else {
      result.declarations = bound;
    }
    return result;
  }
  const Token& first = in_.peek();
  result.value = expression();
  if (!in_.peek().is("<-")) return result;
  result.span = arena_.intern(in_.span_from(first));
  in_.take();
  result.pattern = strict_if_asked(std::exchange(result.value, expression()));
  return result;
}

// Under Strict a pattern gains a `!`, or loses its `~`. Parentheses round it make no difference.
Pattern* Parser::strict_if_asked(Pattern* pattern) {
  if (!in_.extensions().has(Extension::Strict)) return pattern;
  Pattern* inner = pattern;
  while (inner->kind == Expr::Kind::Parenthesised) inner = inner->items[0];
  if (inner->kind == Expr::Kind::Bang) return inner;
  return inner->kind == Expr::Kind::Lazy ? inner->items[0]
                                         : node(Expr::Kind::Bang, pattern->position, {pattern});
}

}  // namespace lazuli::syntax
