// Type families and their equations, and the bodies of classes and instances, which may have them.
#include <algorithm>
#include <utility>

#include "syntax/parser.h"

namespace lazuli::syntax {

namespace {

void add_variables(const TypeExpr& type, std::vector<Name>& out) {
  if (type.kind == TypeExpr::Kind::Var && std::ranges::count(out, type.name.name) == 0)
    out.push_back(type.name.name);
  for (const TypeExpr* part : type.items) add_variables(*part, out);
}

}  // namespace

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
  const size_t annotated = annotated_.size();
  if (in_.peek().is_word("forall")) forall();
  const bool outer = std::exchange(in_type_argument_, true);
  const TypeExpr* left = operator_type();
  in_type_argument_ = outer;
  in_.expect("=");
  return {left, type(), annotated_after(annotated)};
}

TypeDecl* Parser::data_family() {
  in_.extensions().require(Extension::TypeFamilies, in_.position());
  TypeDecl* decl = type_head(Entity::Kind::Data, operator_type());
  decl->is_data_family = true;
  return decl;
}

TypeDecl* Parser::data_instance(Entity::Kind kind) {
  const Position position = in_.position();
  in_.extensions().require(Extension::TypeFamilies, position);
  in_type_argument_ = in_data_instance_ = true;
  const TypeExpr* head = operator_type();
  in_type_argument_ = in_data_instance_ = false;
  if (in_.peek().is("::") || in_.peek().is("where"))
    unsupported(in_.position(), "a data instance that is a GADT");
  const Name name = arena_.intern(fmt::format("{} (instance {})", head->head().name.name, ++data_instances_));
  TypeDecl* decl =
      arena_.add(TypeDecl{.kind = kind, .position = position, .name = name, .instance_head = head});
  add_variables(*head, decl->parameters);
  decl->written_kinds.resize(decl->parameters.size());
  return data_body(decl);
}

void Parser::class_item(TypeDecl& type_class) {
  if (in_.accept("data")) {
    in_.accept_word("family");
    return type_class.families.push_back(data_family());
  }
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

void Parser::instance_item(InstanceDecl& instance, Module& module) {
  if (const bool is_data = in_.accept("data"); is_data || in_.accept("newtype")) {
    in_.accept("instance");
    return module.types.push_back(data_instance(is_data ? Entity::Kind::Data : Entity::Kind::Newtype));
  }
  if (!in_.accept("type")) return declaration(instance.methods);
  in_.accept("instance");
  instance.equations.push_back(equation());
}

}  // namespace lazuli::syntax
