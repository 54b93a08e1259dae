// Rewrites sugar into kernel forms. The parts of the result are not yet resolved. New variables, and the
// library's functions, are given their entities at once, so no user's name can capture them.
//
//   -e                      =>  negate e
//   [a, b .. c]             =>  enumFromThenTo a b c
//   (e op)                  =>  op e
//   (op e)                  =>  case e of y -> \x -> op x y     or, for a variable, \x -> op x e
//   (e, )                   =>  case e of y -> \x -> (y, x)
//   "text"                  =>  fromString "text"            under OverloadedStrings
//   do {e; rest}            =>  e >> do {rest}
//   do {p <- e; rest}       =>  e >>= \case {p -> do {rest}; _ -> fail "..."}
//   [e | qs]                =>  build (\c n -> Q[qs] n), where
//       Q[] r               =   c e r
//       Q[b, qs] r          =   if b then Q[qs] r else r
//       Q[p <- l, qs] r     =   foldr (\case {p s -> Q[qs] s; _ s -> s}) r l
//   [e | ps | qs]           =>  [e | (xs, ys) <- zip [xs | ps] [ys | qs]], for their variables xs and ys
//   K {f = e}               =>  K e <failure>
//   r {f = e}               =>  case r, e of K _ b, x -> K x b     or, if only K has f, case r of K _ b -> K
//   e b
// and in patterns
//   [p, q]                  =>  p : q : []
//   K {f = p}               =>  K p _
//   1, -1.5, "text"         =>  a test with (==)
#pragma once

#include <string_view>
#include <vector>

#include "syntax/module_set.h"

namespace lazuli::syntax {

class Expander {
 public:
  // Of a parallel comprehension.
  struct Branch {
    std::vector<Statement> qualifiers;
    std::vector<Name> variables;
  };

  // The nodes that it makes have this position.
  Expander(ModuleSet& modules, Position position) : modules_(modules), position_(position) {}

  Expr* call(std::string_view builtin, const std::vector<Expr*>& arguments);
  Expr* apply(Expr* function, const std::vector<Expr*>& arguments);
  Expr* right_section(Expr* op, Expr* operand);
  Expr* tuple_section(const std::vector<Expr*>& components);
  Expr* overloaded_string(const Expr& string);
  Expr* overloaded_list(const std::vector<Expr*>& items);
  Expr* do_block(const std::vector<Statement>& statements);
  Expr* comprehension(Expr* element, const std::vector<Statement>& qualifiers);
  Statement zipped(const Branch& left, const Branch& right);

  // In these three the fields, and the constructor if there is one, have their entities.
  Expr* record_construction(const Expr& record);
  Expr* record_update(const Expr& record);
  Pattern* record_pattern(const Pattern& record);

  Clause entry(QualifiedName main);  // x = runMain main x

  Expr* matcher_result(const Expr& matched) {
    return just(matched.items);
  }  // What a pattern synonym's matcher gives.
  Expr* unmatched() { return carrier("Nothing", {}); }
  Pattern* synonym_pattern(const Pattern& pattern);
  // For a subject of a polymorphic type, which only a use of a variable can instantiate: `(\x -> x) -> p`.
  Pattern* through_variable(const Pattern& resolved);
  // For a pattern whose type, which may be polymorphic, is not its subject's: `(\x -> Just x) -> Just p`.
  Pattern* through_carrier(Pattern* resolved);
  Pattern* list_pattern(const std::vector<Pattern*>& elements);
  Pattern* overloaded_list_pattern(const std::vector<Pattern*>& elements);
  Pattern* equality_pattern(const Expr& constant);

 private:
  Expr* carrier(std::string_view constructor, const std::vector<Expr*>& arguments);
  Expr* just(const std::vector<Expr*>& arguments);
  Expr* node(Expr::Kind kind, std::vector<Expr*> items = {});
  Expr* text(Expr::Kind kind, std::string_view value);
  Expr* ref(Entity* entity);
  Entity* fresh(std::string_view name);
  Expr* let(Declarations* declarations, Expr* body);
  Clause clause(std::vector<Pattern*> patterns, Expr* body);
  Clause fallback(std::vector<Pattern*> patterns, Expr* body);
  Expr* lambda(std::vector<Clause> clauses);
  Expr* case_of(std::vector<Expr*> scrutinees, std::vector<Clause> clauses);
  Expr* qualify(const Statement& qualifier, Entity* rest, Entity* inner_rest, Expr* inner);
  Clause update_clause(const Expr& record, Entity* constructor, bool is_only);

  ModuleSet& modules_;
  Position position_;
};

}  // namespace lazuli::syntax
