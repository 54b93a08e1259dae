// Type families and their equations, and the bodies of classes and instances, which may have them.
#include <algorithm>
#include <utility>

#include "syntax/parser.h"

namespace lazuli::syntax {

TypeDecl* Parser::family_declaration(const TypeExpr* head) {
  in_.extensions().require(Extension::TypeFamilies, head->position);
  TypeDecl* decl = type_head(Entity::Kind::Family, head);
  if (in_.peek().is("=")) unsupported(in_.position(), "injective type families");
  return decl;
}

TypeDecl* Parser::top_family_declaration() {
  TypeDecl* decl = family_declaration(operator_type());
  decl->is_closed = in_.accept("where");
  if (decl->is_closed) {
    block(TokenStream::Block::Items, [&] {
      decl->equations.push_back(equation());
      check_length(decl->equations.size());
    });
  }
  return decl;
}

Equation Parser::equation() {
  in_.extensions().require(Extension::TypeFamilies, in_.position());
  if (in_.peek().is_word("forall")) forall();
  const bool outer = std::exchange(in_type_argument_, true);
  const TypeExpr* left = operator_type();
  in_type_argument_ = outer;
  in_.expect("=");
  return {left, type()};
}

void Parser::refuse_data_family() {
  if (in_.peek().is("data") || in_.peek().is("newtype")) unsupported(in_.position(), "data families");
}

void Parser::class_item(TypeDecl& type_class) {
  refuse_data_family();
  if (in_.accept("default")) {
    Declarations one;
    const Position position = in_.position();
    signature(one, named(Expr::Kind::Var, position, {.name = variable_binder()}));
    if (!one.bindings.empty()) fail(position, "a default's signature must stand by itself");
    std::ranges::copy(one.signatures, std::back_inserter(type_class.default_signatures));
    return;
  }
  if (!in_.accept("type")) return declaration(type_class.methods);
  if (in_.accept("instance")) return type_class.equations.push_back(equation());
  const bool says_family = in_.accept_word("family");
  const bool outer = std::exchange(in_type_argument_, true);
  const TypeExpr* head = operator_type();
  in_type_argument_ = outer;
  if (says_family || !in_.accept("=")) return type_class.families.push_back(family_declaration(head));
  type_class.equations.push_back({head, type()});
  if (in_.peek().is("|")) unsupported(in_.position(), "injective type families");
}

void Parser::instance_item(InstanceDecl& instance) {
  refuse_data_family();
  if (!in_.accept("type")) return declaration(instance.methods);
  in_.accept("instance");
  instance.equations.push_back(equation());
}

}  // namespace lazuli::syntax
