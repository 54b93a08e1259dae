// The syntax tree of expressions, patterns, types and value declarations. module.h has the rest.
//
// The parser builds it. The resolver then rewrites it in place: it links each name to its Entity and leaves
// only the kernel forms. An Arena owns every node.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "syntax/name.h"
#include "syntax/source.h"

namespace lazuli::syntax {

struct Declarations;
struct Entity;
struct Expr;
struct QualifiedType;
using Pattern = Expr;

// Lists, tuples and functions are applications of "[]", "(,)" and "->". A constraint is a class applied to
// types.
struct TypeExpr {
  enum class Kind : uint8_t { Var, Con, App, Qualified };
  Kind kind = Kind::Var;
  Position position;
  QualifiedName name;                        // Var, Con
  std::vector<const TypeExpr*> items;        // App: a Var or Con, and then its arguments.
  const QualifiedType* qualified = nullptr;  // Qualified
  const TypeExpr* written_kind = nullptr;    // It is made of arrows and leaves: see Parser::written_kind.
  bool is_promoted = false;                  // Con: it is written as a constructor of values.
  // App: the operands and operators that its first three items stand for, if there are several operators.
  std::vector<const TypeExpr*> chain;

  [[nodiscard]] const TypeExpr& head() const { return kind == Kind::App ? *items[0] : *this; }
  [[nodiscard]] bool has_variable() const {  // Not counting those inside a Qualified.
    return kind == Kind::Var || std::ranges::any_of(items, &TypeExpr::has_variable);
  }
};

struct QualifiedType {
  bool has_forall = false;
  std::vector<Name> variables;  // Of the `forall`.
  std::vector<const TypeExpr*> context;
  const TypeExpr* type = nullptr;
};

// A guard, a qualifier of a comprehension, or a statement: `value`, `pattern <- value` or `let declarations`.
struct Statement {
  Position position;
  Pattern* pattern = nullptr;
  Name span;  // Of the pattern, for the message that `fail` is given.
  Expr* value = nullptr;
  Declarations* declarations = nullptr;
  bool joins_branches = false;  // Its pattern receives the variables that leave them.
};

struct GuardedBody {
  std::vector<Statement> guards;
  Expr* body = nullptr;
};

// An equation of a function, or an alternative of a `case`.
struct Clause {
  Position position;
  std::vector<Pattern*> patterns;
  std::vector<GuardedBody> bodies;
  Declarations* where = nullptr;
  bool is_fallback = false;  // Made by an expansion, and dropped if the clause before it cannot fail.
};

struct Expr {
  enum class Kind : uint8_t {
    // Kernel expressions and patterns.
    Var,       // name, entity
    Con,       // name, entity. As a pattern it has its arguments in items.
    Integer,   // name, spelt as in Token
    Fraction,  // name, spelt as in Token
    Char,      // code
    String,    // name. Not a kernel pattern.
    Typed,     // items[0] :: type
    // Kernel expressions.
    App,      // items[0] applied to the other items
    Lambda,   // clauses, which have equally many patterns
    Case,     // clauses, which have a pattern for each of the items. There may be no items.
    If,       // three items
    Let,      // declarations, items[0]
    List,     // items
    Failure,  // Fails the job. name says why.
    // Kernel patterns.
    Wildcard,
    As,     // items[0], a Var, @ items[1]
    Lazy,   // ~items[0]
    Bang,   // !items[0]
    Equal,  // Matches v if items[0] v items[1], where items[0] is (==) and items[1] is a constant.
    View,   // Matches v if items[0] v matches items[1].
    // Sugar.
    Infix,          // items: operands, with a Var or Con between each two, and a Negate before any
    Negate,         // -items[0]. It has no items inside an Infix.
    Parenthesised,  // (items[0])
    LeftSection,    // (items[0] items[1]), where items[1] is the operator
    RightSection,   // (items[0] items[1]), where items[0] is the operator
    TupleSection,   // items, of which the missing are null
    Range,          // name is the method, such as enumFromTo, and items are its arguments
    Do,             // statements
    Comprehension,  // [items[0] | statements | items[1]'s statements | ...]
    Matched,        // The results of the synonym `entity`'s matcher: Just the items,
    Unmatched,      // or Nothing.
    Record,         // items[0] {items[1] = items[2], ...}: construction, update or pattern
  };
  Kind kind = Kind::Var;
  bool has_wildcard = false;  // Record: it ends in `..`.
  bool is_expansion = false;  // The Expander made it.
  // App: a left section, which is a function whatever its operator is. Lambda: a right section.
  bool is_section = false;
  bool leaves_branch = false;   // Var: of a parallel comprehension's branch, on its way to the others.
  bool joins_branches = false;  // App: its last argument has the sources of an earlier one's variables.
  bool only_carries = false;    // Con: it holds the results of a generated view, of whatever rank.
  char32_t code = 0;
  Position position;
  QualifiedName name;
  Entity* entity = nullptr;
  const Expr* source = nullptr;  // A pattern's Var: the one that left a branch, and which it receives.
  std::vector<Expr*> items;
  std::vector<Clause> clauses;
  std::vector<Statement> statements;
  Declarations* declarations = nullptr;
  const QualifiedType* type = nullptr;
  std::vector<const QualifiedType*> type_arguments;  // Var, Con: `@T`, where `_` is a variable.
  // A pattern's items are scoped, checked and matched in the order in which they are written. For a record
  // whose fields are not written in their declared order, this has the indexes of all the items in that
  // order.
  std::vector<uint32_t> written_order;

  [[nodiscard]] size_t index_of_written(size_t n) const {
    return written_order.empty() ? n : written_order[n];
  }
};

// `name patterns = ...` in one or more clauses, or `pattern = ...` in one clause that has no patterns.
struct Binding {
  Position position;
  Name name;
  Pattern* pattern = nullptr;
  std::vector<Clause> clauses;

  std::vector<Entity*> variables;      // What it defines.
  std::vector<Entity*> uses;           // The variables that it mentions from its own Declarations.
  const Expr* left_out = nullptr;      // At the top level: its first use of a left-out name.
  bool has_pattern_signature = false;  // Anywhere in it. Only a top-level binding or a method says so.

  [[nodiscard]] bool is_function() const { return !clauses[0].patterns.empty(); }
  [[nodiscard]] bool is_strict() const { return pattern != nullptr && pattern->kind == Expr::Kind::Bang; }
  // It defines a function or a variable, as `!x = e` does too. Its pattern must be resolved.
  [[nodiscard]] bool is_simple() const {
    return pattern == nullptr || (is_strict() && pattern->items[0]->kind == Expr::Kind::Var);
  }
};

struct Fixity {
  enum class Associativity : uint8_t { Left, Right, None };
  Associativity associativity = Associativity::Left;
  int precedence = 9;
};

enum class Inlining : uint8_t { Auto, Always, Never };

// Something that a declaration says about a name which is defined beside it.
template <typename Value>
struct Property {
  Position position;
  Name name;
  Value value;
};

struct Declarations {
  std::vector<Binding*> bindings;
  std::vector<Property<const QualifiedType*>> signatures;
  std::vector<Property<Fixity>> fixities;
  std::vector<Property<Inlining>> pragmas;
};

}  // namespace lazuli::syntax
