// The header, the imports, and the declarations that appear only at the top level.
#include <algorithm>

#include "syntax/limits.h"
#include "syntax/parser.h"

namespace lazuli::syntax {

using Kind = Token::Kind;

Module* Parser::module(Extent extent) {
  Module* module = arena_.add(Module{.file = &file_,
                                     .extensions = in_.extensions(),
                                     .name = arena_.intern("Main"),
                                     .position = in_.position()});
  if (in_.accept("module")) {
    module->position = in_.position();
    module->has_header = true;
    module->name = in_.whole_name(module_name());
    if (in_.peek().is("(")) module->export_list = item_list();
    in_.expect("where");
  }
  in_.open_block(TokenStream::Block::Items);
  bool has_declarations = false;
  do {
    if (in_.peek().is("import")) {
      if (has_declarations) fail(in_.position(), "imports must come before all declarations");
      module->imports.push_back(import());
    } else if (at_item()) {
      if (extent == Extent::Imports) return module;
      has_declarations = true;
      top_declaration(*module);
    }
  } while (in_.accept_separator());
  in_.close_block();
  if (in_.peek().kind != Kind::End) refuse_leftover();
  module->type_chains = std::move(type_chains_);
  module->annotated = std::move(annotated_);
  return module;
}

// A token that fits nowhere closes every block around it, and so is only refused here.
void Parser::refuse_leftover() const {
  const Token& token = in_.peek();
  std::string_view hint;
  if (token.is("=")) {
    hint = "; a binding in a `do` block needs `let`, and a comparison is `==`";
  } else if (token.is(")") || token.is("]") || token.is("}")) {
    hint = "; nothing is open that it could close";
  } else if (token.starts_line) {
    hint = "; check this line's indentation";
  }
  fail(in_.position(), "parse error: unexpected {}{}", describe(token), hint);
}

std::vector<ListItem> Parser::item_list() {
  std::vector<ListItem> items;
  in_.expect("(");
  comma_separated([&] {
    if (!in_.peek().is(",") && !in_.peek().is(")")) items.push_back(list_item());
  });
  in_.expect(")");
  return items;
}

ListItem Parser::list_item() {
  ListItem item{.position = in_.position()};
  if (in_.accept("module")) {
    item.kind = ListItem::Kind::Module;
    item.name.name = module_name();
    return item;
  }
  if (at_pattern_keyword()) {
    in_.take();
  } else if (in_.accept("type") || in_.peek().kind == Kind::ConId ||
             (in_.peek().is("(") && in_.peek_without_layout(1).kind == Kind::ConSym)) {
    item.kind = ListItem::Kind::Type;
  }
  item.name = variable_or_constructor();
  if (item.kind != ListItem::Kind::Type || !in_.accept("(")) return item;
  item.has_all_members = in_.accept("..");
  if (item.has_all_members ? in_.accept(",") : !in_.peek().is(")")) {
    comma_separated([&] {
      in_.accept("type");
      item.members.push_back({in_.position(), variable_or_constructor()});
    });
  }
  in_.expect(")");
  return item;
}

Import Parser::import() {
  in_.expect("import");
  Import import{.is_source = in_.accept("{-# SOURCE")};
  if (import.is_source) in_.expect("#-}");
  in_.accept_word("safe");
  import.is_qualified = in_.accept_word("qualified");
  import.position = in_.position();
  import.alias = module_name();
  import.module_name = in_.whole_name(import.alias);
  if (in_.peek().is_word("qualified")) {
    in_.extensions().require(Extension::ImportQualifiedPost, in_.position());
    import.is_qualified = in_.accept_word("qualified");
  }
  if (in_.accept_word("as")) import.alias = module_name();
  const bool says_hiding = in_.accept_word("hiding");
  if (says_hiding || in_.peek().is("(")) {
    import.is_hiding = says_hiding;
    import.items = item_list();
  }
  return import;
}

void Parser::top_declaration(Module& module) {
  const Position position = in_.position();
  if (in_.accept("data")) {
    module.types.push_back(data_declaration(Entity::Kind::Data));
  } else if (in_.accept("newtype")) {
    module.types.push_back(data_declaration(Entity::Kind::Newtype));
  } else if (in_.accept("type")) {
    type_declaration(module);
  } else if (in_.accept("class")) {
    class_declaration(module);
  } else if (in_.peek().is("instance")) {
    module.instances.push_back(instance_declaration(module));
  } else if (in_.accept("deriving")) {
    module.instances.push_back(standalone_deriving());
  } else if (in_.peek().is("default")) {
    default_declaration(module);
  } else if (in_.accept("foreign")) {
    if (!file_.is_library())
      unsupported(position,
                  "the foreign function interface (FFI): attach C with --kernel, and use Control.Kernel");
    module.primitives.push_back(primitive_declaration());
  } else if (in_.accept("{-# SPECIALIZE")) {
    module.specialisations.push_back(specialisation());
  } else if (at_pattern_keyword()) {
    in_.take();
    pattern_declaration(module);
  } else {
    declaration(module.values);
  }
}

TypeDecl* Parser::type_head(Entity::Kind kind, const TypeExpr* head) {
  const TypeExpr* name = &head->head();
  if (name->kind != TypeExpr::Kind::Con || name->is_promoted || name->name.name.text() == "->" ||
      name->name.name.text().find_first_of("([") == 0) {
    fail(head->position, "the name of a type or class must start with a capital letter");
  }
  TypeDecl* decl = arena_.add(
      TypeDecl{.kind = kind, .position = head->position, .name = unqualified(name->name, name->position)});
  for (size_t i = 1; i < head->items.size(); ++i) {
    const TypeExpr* parameter = head->items[i];
    if (parameter->kind != TypeExpr::Kind::Var) fail(parameter->position, "expected a type variable");
    if (std::ranges::count(decl->parameters, parameter->name.name) > 0) {
      fail(parameter->position, "the type variable `{}` is bound twice", parameter->name.name);
    }
    decl->parameters.push_back(parameter->name.name);
    decl->written_kinds.push_back(parameter->written_kind);
  }
  const TypeExpr* result = decl->written_result_kind = in_.accept("::") ? written_kind() : nullptr;
  if (result == nullptr || kind > Entity::Kind::Newtype || in_.peek().is("=")) return decl;
  // `data Nil :: Type -> Type` has a parameter without a name.
  for (; result->kind == TypeExpr::Kind::App; result = result->items[2]) {
    decl->parameters.push_back(arena_.intern(fmt::format("parameter {}", decl->parameters.size())));
    decl->written_kinds.push_back(result->items[1]);
  }
  return decl;
}

TypeDecl* Parser::data_declaration(Entity::Kind kind) {
  if (in_.accept("instance")) return data_instance(kind);
  if (kind == Entity::Kind::Data && in_.accept_word("family")) return data_family();
  const TypeExpr* head = operator_type();
  if (in_.peek().is("=>")) unsupported(head->position, "contexts on data types");
  return data_body(type_head(kind, head));
}

TypeDecl* Parser::data_body(TypeDecl* decl) {
  constructors(*decl);
  for (const ConstructorDecl& added : decl->constructors) {
    if (added.fields.size() > kMaxConstructorFields) {
      fail(added.position,
           "the constructor `{}` has {} fields, and the limit is 255 pointers and 255 unboxed fields",
           added.name, added.fields.size());
    }
  }
  while (in_.accept("deriving")) deriving_clause(decl->derived);
  if (decl->kind == Entity::Kind::Newtype) {
    if (decl->constructors.size() != 1 || decl->constructors[0].fields.size() != 1) {
      fail(decl->position, "a newtype must have one constructor, with one field");
    }
    FieldDecl& field = decl->constructors[0].fields[0];
    if (in_.extensions().has(Extension::StrictData)) field.is_strict = false;
    if (field.is_strict) fail(field.position, "the field of a newtype cannot be strict");
  }
  return decl;
}

void Parser::constructors(TypeDecl& decl) {
  for (bool more = in_.accept("="); more; more = in_.accept("|")) {
    QualifiedType hidden = hidden_part();
    decl.constructors.emplace_back(constructor()).hidden = std::move(hidden);
  }
  if (!decl.constructors.empty() || !in_.peek().is("where")) return;
  in_.extensions().require(Extension::GADTs, in_.position());
  in_.take();
  block(TokenStream::Block::Items, [&] {
    if (!in_.peek().is("deriving")) constructor_signature(decl.constructors);
  });
}

QualifiedType Parser::hidden_part() {
  QualifiedType hidden = in_.peek().is_word("forall") ? forall() : QualifiedType{};
  if (at_context()) {
    hidden.context = {operator_type()};
    in_.expect("=>");
  }
  return hidden;
}

ConstructorDecl Parser::constructor() {
  ConstructorDecl decl{.position = in_.position()};
  const bool is_prefix = (in_.peek().kind == Kind::ConId && !in_.peek().qualifier) ||
                         (in_.peek().is("(") && in_.peek_without_layout(1).kind == Kind::ConSym);
  if (is_prefix) decl.name = binder(Kind::ConId, Kind::ConSym, "a constructor");
  if (is_prefix && in_.peek().is("{")) {
    record_fields(decl);
    return decl;
  }
  while (at_atomic_type() || in_.peek().is("!") || in_.peek().is("~")) {
    decl.fields.push_back(positional_field());
  }
  if (is_prefix && !at_operator()) return decl;
  if (!at_operator() || (!is_prefix && decl.fields.empty()))
    fail(decl.position, "parse error: expected a constructor");

  // What was read is the left operand of an infix constructor.
  if (is_prefix)
    decl.fields.insert(decl.fields.begin(), {decl.position,
                                             {},
                                             type_constructor({.name = decl.name}, decl.position),
                                             in_.extensions().has(Extension::StrictData)});
  FieldDecl left = decl.fields[0];
  for (size_t i = 1; i < decl.fields.size(); ++i) left.type = apply_type(left.type, {decl.fields[i].type});
  const Expr* name = infix_operator();
  if (name->kind != Expr::Kind::Con) {
    fail(name->position, "parse error: `{}` is not a constructor", to_text(name->name));
  }
  const FieldDecl right =
      at_atomic_type()
          ? FieldDecl{in_.position(), {}, applied_type(), in_.extensions().has(Extension::StrictData)}
          : positional_field();
  return {name->position, unqualified(name->name, name->position), true, {left, right}};
}

bool Parser::field_is_strict() {
  if (in_.peek().is("~")) in_.extensions().require(Extension::StrictData, in_.position());
  return in_.accept("!") || (!in_.accept("~") && in_.extensions().has(Extension::StrictData));
}

FieldDecl Parser::positional_field() {
  FieldDecl field{.position = in_.position(), .is_strict = field_is_strict()};
  field.type = atomic_type();
  return field;
}

void Parser::record_fields(ConstructorDecl& constructor) {
  in_.open_block(TokenStream::Block::Items);
  if (!in_.peek().is("}")) {
    comma_separated([&] {
      const size_t first = constructor.fields.size();
      comma_separated([&] { constructor.fields.push_back({in_.position(), variable_binder()}); });
      in_.expect("::");
      const bool is_marked = in_.peek().is("!") || in_.peek().is("~");
      const bool is_strict = field_is_strict();
      const TypeExpr* field_type = is_marked ? atomic_type() : type();
      for (size_t i = first; i < constructor.fields.size(); ++i) {
        constructor.fields[i].type = field_type;
        constructor.fields[i].is_strict = is_strict;
      }
    });
  }
  in_.close_block();
}

Derivation Parser::derivation() {
  using enum Derivation::Strategy;
  if (in_.accept_word("stock")) return {Stock};
  if (in_.accept("newtype")) return {Newtype};
  if (in_.accept_word("via")) return {Via, applied_type()};
  return {in_.accept_word("anyclass") ? AnyClass : Unstated};
}

void Parser::deriving_clause(std::vector<DerivedClass>& out) {
  const size_t first = out.size();
  Derivation how = derivation();
  if (in_.accept("(")) {
    if (!in_.peek().is(")")) comma_separated([&] { out.push_back({applied_type()}); });
    in_.expect(")");
  } else {
    const Position position = in_.position();
    out.push_back({type_constructor(take_name(Kind::ConId, "a class"), position)});
  }
  if (in_.peek().is_word("via")) how = derivation();
  for (size_t i = first; i < out.size(); ++i) out[i].derivation = how;
}

// What follows `type`.
void Parser::type_declaration(Module& module) {
  if (in_.accept_word("role")) return module.annotations.push_back(role_annotation());
  if (in_.accept_word("family")) return module.types.push_back(top_family_declaration());
  if (in_.accept("instance")) return module.equations.push_back(equation());
  if (in_.peek_without_layout(1).is("::") ||
      (in_.peek().is("(") && in_.peek_without_layout(3).is("::") && in_.peek_without_layout(2).is(")"))) {
    const Position position = in_.position();
    const Name name = unqualified(variable_or_constructor(), position);
    in_.expect("::");
    if (in_.peek().is_word("forall")) forall();
    return module.kind_signatures.push_back({position, name, written_kind()});
  }
  TypeDecl* decl = module.types.emplace_back(type_head(Entity::Kind::Synonym, operator_type()));
  in_.expect("=");
  decl->expansion = type();
}

RoleAnnotation Parser::role_annotation() {
  RoleAnnotation annotation{in_.position(), binder(Kind::ConId, Kind::ConSym, "a type")};
  while (in_.peek().is("_") || in_.peek().kind == Kind::VarId) {
    if (in_.accept("_")) {
      annotation.roles += '_';
      continue;
    }
    if (!in_.peek().is_word("phantom") && !in_.peek().is_word("representational") &&
        !in_.peek().is_word("nominal"))
      in_.fail_expecting("a role");
    annotation.roles += in_.take().name.text()[0];
  }
  return annotation;
}

void Parser::class_declaration(Module& module) {
  const QualifiedType* head = qualified_type();
  TypeDecl* decl = type_head(Entity::Kind::Class, head->type);
  decl->superclasses = head->context;
  if (in_.accept("|")) comma_separated([&] { decl->dependencies.push_back(dependency(*decl)); });
  if (in_.accept("where")) block(TokenStream::Block::Items, [&] { class_item(*decl); });
  module.types.insert(module.types.end(), decl->families.begin(), decl->families.end());
  module.types.push_back(decl);
}

Dependency Parser::dependency(const TypeDecl& type_class) {
  const auto parameters = [&] {
    std::vector<size_t> indices;
    while (in_.peek().kind == Kind::VarId) {
      const auto found = std::ranges::find(type_class.parameters, in_.peek().name);
      if (found == type_class.parameters.end()) in_.fail_expecting("a parameter of the class");
      indices.push_back(found - type_class.parameters.begin());
      in_.take();
    }
    return indices;
  };
  Dependency result{.from = parameters()};
  in_.expect("->");
  result.to = parameters();
  return result;
}

InstanceDecl* Parser::instance_head() {
  in_.expect("instance");
  const bool is_incoherent = in_.accept("{-# INCOHERENT");
  if (is_incoherent) in_.expect("#-}");
  const size_t annotated = annotated_.size();
  return arena_.add(InstanceDecl{
      .head = qualified_type(), .annotated = annotated_after(annotated), .is_incoherent = is_incoherent});
}

InstanceDecl* Parser::instance_declaration(Module& module) {
  InstanceDecl* decl = instance_head();
  if (in_.accept("where")) block(TokenStream::Block::Items, [&] { instance_item(*decl, module); });
  return decl;
}

InstanceDecl* Parser::standalone_deriving() {
  const Derivation how = derivation();
  InstanceDecl* decl = instance_head();
  decl->derivation = how;
  return decl;
}

void Parser::default_declaration(Module& module) {
  if (module.default_types) fail(in_.position(), "a module can have only one `default` declaration");
  in_.expect("default");
  in_.expect("(");
  std::vector<const TypeExpr*>& types = module.default_types.emplace();
  if (!in_.peek().is(")")) comma_separated([&] { types.push_back(type()); });
  in_.expect(")");
}

PrimitiveDecl Parser::primitive_declaration() {
  in_.expect("import");
  if (!in_.accept_word("prim")) in_.fail_expecting("`prim`");
  PrimitiveDecl decl{.position = in_.position(),
                     .primitive = take_name(Kind::String, "a primitive's name").name};
  decl.name = variable_binder();
  in_.expect("::");
  decl.type = qualified_type();
  return decl;
}

Specialisation Parser::specialisation() {
  const Position position = in_.position();
  Expr* function = with_annotation(named(Expr::Kind::Var, position, variable_or_constructor()));
  if (function->type == nullptr) in_.fail_expecting("`::`");
  in_.expect("=");
  Expr* replacement =
      node(Expr::Kind::Typed, position, {named(Expr::Kind::Var, position, variable_or_constructor())});
  replacement->type = function->type;
  in_.expect("#-}");
  return {function, replacement};
}

}  // namespace lazuli::syntax
