// From text to a syntax tree, by recursive descent with no backtracking.
//
// Three things are parsed more loosely than the grammar has them, and sorted out afterwards:
//   a pattern, and the left side of a binding, as an expression;
//   a context, and the head of a declaration, as a type;
//   a chain of operators as a flat list, since fixities are not known yet.
// The methods are defined in parse_module.cc, parse_synonym.cc, parse_family.cc, parse_type.cc,
// parse_binding.cc and parse_expression.cc.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "syntax/module.h"
#include "syntax/token_stream.h"

namespace lazuli::syntax {

class Parser {
 public:
  enum class Extent : uint8_t { Whole, Imports };

  Parser(const SourceFile& file, Arena& arena) : file_(file), arena_(arena), in_(file, arena.names()) {}

  Module* module(Extent extent);

 private:
  // Counts how deeply the parser is nested while it lives.
  class Nesting {
   public:
    explicit Nesting(Parser& parser);
    Nesting(const Nesting&) = delete;
    Nesting& operator=(const Nesting&) = delete;
    ~Nesting() { --parser_.depth_; }

   private:
    Parser& parser_;
  };

  // Shared pieces, in parser.cc.
  void block(TokenStream::Block kind, const std::function<void()>& item);
  void comma_separated(const std::function<void()>& item);
  [[nodiscard]] bool at_item() const;
  void check_length(size_t items) const;
  QualifiedName tuple_constructor(size_t size, Position position);
  QualifiedName take_name(Token::Kind kind, std::string_view what);
  QualifiedName variable_or_constructor();
  Name unqualified(QualifiedName name, Position position) const;
  Name binder(Token::Kind identifier, Token::Kind symbol, std::string_view what);
  Name variable_binder() { return binder(Token::Kind::VarId, Token::Kind::VarSym, "a variable"); }
  Name module_name();

  // Modules and top-level declarations.
  [[noreturn]] void refuse_leftover() const;
  std::vector<ListItem> item_list();
  ListItem list_item();
  Import import();
  void top_declaration(Module& module);
  TypeDecl* type_head(Entity::Kind kind, const TypeExpr* head);
  TypeDecl* data_declaration(Entity::Kind kind);
  TypeDecl* data_body(TypeDecl* decl);
  void type_declaration(Module& module);
  RoleAnnotation role_annotation();
  InstanceDecl* instance_head();
  void class_declaration(Module& module);
  Dependency dependency(const TypeDecl& type_class);
  InstanceDecl* instance_declaration(Module& module);
  InstanceDecl* standalone_deriving();
  void default_declaration(Module& module);
  PrimitiveDecl primitive_declaration();
  Specialisation specialisation();
  void constructors(TypeDecl& decl);
  QualifiedType hidden_part();
  ConstructorDecl constructor();
  void constructor_signature(std::vector<ConstructorDecl>& out);
  FieldDecl positional_field();
  void record_fields(ConstructorDecl& constructor);
  bool field_is_strict();
  Derivation derivation();
  void deriving_clause(std::vector<DerivedClass>& out);

  // Type families.
  TypeDecl* family_declaration(const TypeExpr* head);
  TypeDecl* top_family_declaration();
  Equation equation();
  void class_item(TypeDecl& type_class);
  void instance_item(InstanceDecl& instance, Module& module);
  TypeDecl* data_family();
  TypeDecl* data_instance(Entity::Kind kind);

  // Pattern synonyms.
  [[nodiscard]] bool at_pattern_keyword() const;
  void pattern_declaration(Module& module);
  Name split_synonym(Expr* left, std::vector<Pattern*>& arguments);
  Clause matcher_clause(Pattern* pattern, Expr* result);
  Expr* copy(const Pattern& pattern);

  // Types.
  const QualifiedType* qualified_type();
  QualifiedType forall();
  [[nodiscard]] bool at_context() const;
  const TypeExpr* qualify(QualifiedType qualified, Position position);
  const TypeExpr* written_kind();
  [[nodiscard]] std::vector<const TypeExpr*> annotated_after(size_t count) const {
    return {annotated_.begin() + static_cast<ptrdiff_t>(count), annotated_.end()};
  }
  const TypeExpr* type();
  const TypeExpr* operator_type();
  const TypeExpr* type_operator();
  const TypeExpr* applied_type();
  const TypeExpr* atomic_type();
  const TypeExpr* parenthesised_type(bool is_promoted);
  const TypeExpr* bracketed_type(bool is_promoted);
  [[nodiscard]] bool at_atomic_type() const;
  const TypeExpr* type_constructor(QualifiedName name, Position position, bool is_promoted = false);
  const TypeExpr* add_type(TypeExpr type);
  const TypeExpr* apply_type(const TypeExpr* function, const std::vector<const TypeExpr*>& arguments);

  // Bindings.
  Declarations* local_declarations();
  void declarations(Declarations& out);
  void declaration(Declarations& out);
  void fixity_declaration(Declarations& out);
  void inline_pragma(Declarations& out);
  void signature(Declarations& out, Expr* first);
  void binding(Declarations& out, Expr* left);
  Name split_function(Expr* left, std::vector<Pattern*>& patterns);
  void right_side(Clause& clause, std::string_view separator);
  std::vector<GuardedBody> guarded_bodies(std::string_view separator);
  Statement statement();
  Pattern* strict_if_asked(Pattern* pattern);

  // Expressions and patterns.
  Expr* node(Expr::Kind kind, Position position, std::vector<Expr*> items = {});
  Expr* named(Expr::Kind kind, Position position, QualifiedName name);
  Expr* expression();
  Expr* with_annotation(Expr* expr);
  Expr* operator_chain(Expr** trailing_operator = nullptr);
  [[nodiscard]] bool at_operator() const;
  Expr* infix_operator();
  Expr* operand();
  Expr* lambda();
  Expr* let_body(Position position, Declarations* declarations);
  Expr* conditional();
  Expr* case_expression();
  Expr* do_block();
  std::vector<Clause> alternatives();
  Expr* application();
  [[nodiscard]] bool at_block() const;
  Expr* with_view(Expr* expr);
  [[nodiscard]] bool at_atom() const;
  Expr* atom();
  Expr* simple_atom();
  Expr* record(Expr* subject);
  Expr* parenthesised();
  Expr* tuple(Position position, Expr* first);
  Expr* bracketed();
  Expr* range(Position position, std::vector<Expr*> bounds);

  const SourceFile& file_;
  Arena& arena_;
  TokenStream in_;
  std::vector<TypeExpr*> type_chains_;
  std::vector<const TypeExpr*> annotated_;  // The types so far whose kinds are written.
  size_t depth_ = 0;
  size_t data_instances_ = 0;
  bool in_type_argument_ = false;  // Where `_` is a type.
  bool in_data_instance_ = false;  // Where it is a parameter, and so needs a name of its own.
};

}  // namespace lazuli::syntax
