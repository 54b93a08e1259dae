// Constructors that are declared by their signatures. See gadts.h for what becomes of them.
#include <algorithm>

#include "syntax/parser.h"

namespace lazuli::syntax {

using Kind = Token::Kind;

namespace {

// In the order in which they are written.
void add_free_variables(const TypeExpr& type, std::vector<Name> bound, std::vector<Name>& out) {
  const Name name = type.name.name;
  if (type.kind == TypeExpr::Kind::Var &&
      std::ranges::count(bound, name) + std::ranges::count(out, name) == 0)
    out.push_back(name);
  std::vector<const TypeExpr*> parts = type.items;
  if (type.qualified != nullptr) {
    std::ranges::copy(type.qualified->variables, std::back_inserter(bound));
    parts = type.qualified->context;
    parts.push_back(type.qualified->type);
  }
  for (const TypeExpr* part : parts) add_free_variables(*part, bound, out);
}

void find_variables(ConstructorDecl& decl) {
  std::vector<Name> all = decl.hidden.variables;
  for (const TypeExpr* constraint : decl.hidden.context) add_free_variables(*constraint, {}, all);
  for (const FieldDecl& field : decl.fields) add_free_variables(*field.type, {}, all);
  add_free_variables(*decl.result, {}, all);
  if (decl.hidden.has_forall && all.size() > decl.hidden.variables.size())
    fail(decl.position, "the type variable `{}` is not in scope", all.back());
  decl.signature_variables = decl.hidden.variables = all;
  std::vector<Name> in_result;
  add_free_variables(*decl.result, {}, in_result);
  for (const Name name : in_result) std::erase(decl.hidden.variables, name);
}

}  // namespace

// A, B :: forall variables. context => field -> !field -> result
void Parser::constructor_signature(std::vector<ConstructorDecl>& out) {
  std::vector<LocatedName> names;
  comma_separated([&] {
    names.push_back({in_.position(), {.name = binder(Kind::ConId, Kind::ConSym, "a constructor")}});
  });
  in_.expect("::");
  ConstructorDecl decl{.position = names[0].position, .hidden = hidden_part()};
  if (in_.peek().is("{")) {
    record_fields(decl);
    in_.expect("->");
    decl.result = operator_type();
  }
  while (decl.result == nullptr) {
    const bool is_marked = in_.peek().is("!") || in_.peek().is("~");
    FieldDecl field{.position = in_.position(), .is_strict = field_is_strict()};
    field.type = is_marked ? atomic_type() : operator_type();
    if (is_marked || in_.peek().is("->")) {
      in_.expect("->");
      decl.fields.push_back(field);
    } else {
      decl.result = field.type;
    }
  }
  find_variables(decl);
  for (const auto& [position, name] : names) {
    decl.position = position;
    decl.name = name.name;
    out.push_back(decl);
  }
}

}  // namespace lazuli::syntax
