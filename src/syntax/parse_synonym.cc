// A pattern synonym becomes two functions:
//
//   pattern P a b <- p where P a b = e   =>   P a b = e
//                                             P' p = Just (a, b); P' _ = Nothing
//   pattern P a b = p                         the same, with p for e
//
// and the resolver makes the pattern `P x y` a view: `(P' -> Just (x, y))`. P's signature gives the type of
// P', and without one the type of P' gives P's.
#include "syntax/limits.h"
#include "syntax/parser.h"

namespace lazuli::syntax {

using Form = Expr::Kind;

bool Parser::at_pattern_keyword() const {
  const Token& next = in_.peek_without_layout(1);
  return in_.peek().is_word("pattern") && in_.extensions().has(Extension::PatternSynonyms) && !next.is(",") &&
         !next.is(")") && !next.is("::") && !next.is("=");
}

void Parser::pattern_declaration(Module& module) {
  Expr* left = operator_chain();
  if (left->kind == Form::Con && (in_.peek().is("::") || in_.peek().is(","))) {
    std::vector<Name> names = {left->name.name};
    while (in_.accept(","))
      names.push_back(binder(Token::Kind::ConId, Token::Kind::ConSym, "a pattern's name"));
    in_.expect("::");
    const QualifiedType* declared = qualified_type();
    for (const Name name : names) module.values.signatures.push_back({left->position, name, declared});
    return;
  }
  std::vector<Pattern*> arguments;
  const Name name = split_synonym(left, arguments);
  for (const Pattern* argument : arguments) {
    if (argument->kind != Form::Var || argument->name.qualifier)
      fail(argument->position, "the arguments of the pattern `{}` must be variables", name);
  }
  if (arguments.size() > kMaxTupleSize)
    fail(left->position, "the pattern `{}` has too many arguments: the limit is {}", name, kMaxTupleSize);
  const bool is_two_way = in_.accept("=");
  if (!is_two_way) in_.expect("<-");
  Pattern* pattern = with_view(expression());

  std::vector<Clause> builder;
  if (!is_two_way && in_.accept("where")) {
    block(TokenStream::Block::Items, [&] {
      Clause& clause = builder.emplace_back(Clause{.position = in_.position()});
      if (split_synonym(operator_chain(), clause.patterns) != name ||
          clause.patterns.size() != builder[0].patterns.size()) {
        fail(clause.position, "expected an equation of `{}`, with as many arguments as its others", name);
      }
      right_side(clause, "=");
    });
  }
  if (builder.empty()) {
    const Name cause = arena_.intern(fmt::format("`{}` can only be used as a pattern", name));
    Expr* body = is_two_way ? copy(*pattern) : named(Form::Failure, left->position, {.name = cause});
    builder.push_back({.position = left->position, .patterns = arguments, .bodies = {{.body = body}}});
  }

  for (Clause& clause : builder) {
    for (Pattern*& argument : clause.patterns) argument = strict_if_asked(argument);
  }

  std::vector<Expr*> results;
  results.reserve(arguments.size());
  for (const Pattern* argument : arguments) results.push_back(copy(*argument));
  Expr* found = node(Form::Matched, left->position, std::move(results));
  const Name matcher = arena_.intern(fmt::format("match {}", name));
  module.values.bindings.push_back(arena_.add(Binding{left->position, name, nullptr, std::move(builder)}));
  module.values.bindings.push_back(arena_.add(Binding{
      left->position,
      matcher,
      nullptr,
      {matcher_clause(strict_if_asked(pattern), found),
       matcher_clause(node(Form::Wildcard, left->position), node(Form::Unmatched, left->position))}}));
  module.pattern_synonyms.push_back({name, matcher, static_cast<uint32_t>(arguments.size()), found});
}

Name Parser::split_synonym(Expr* left, std::vector<Pattern*>& arguments) {
  const Expr* name = left;
  if (left->kind == Form::App) {
    name = left->items[0];
    arguments.assign(left->items.begin() + 1, left->items.end());
  } else if (left->kind == Form::Infix && left->items.size() == 3) {
    name = left->items[1];
    arguments = {left->items[0], left->items[2]};
  }
  if (name->kind != Form::Con) fail(left->position, "expected a pattern's name and its arguments");
  return unqualified(name->name, name->position);
}

Clause Parser::matcher_clause(Pattern* pattern, Expr* result) {
  return {.position = pattern->position, .patterns = {pattern}, .bodies = {{.body = result}}};
}

// A pattern has no parts but its items.
Expr* Parser::copy(const Pattern& pattern) {
  check_depth(pattern.position);
  if (!pattern.clauses.empty() || !pattern.statements.empty() || pattern.declarations != nullptr) {
    fail(pattern.position, "parse error: expected a pattern, but this is an expression");
  }
  Expr* result = arena_.add(pattern);
  for (Expr*& item : result->items) item = item != nullptr ? copy(*item) : nullptr;
  return result;
}

}  // namespace lazuli::syntax
