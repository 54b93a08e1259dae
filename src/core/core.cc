#include "core/core.h"

#include <utility>

namespace lazuli::core {

using Kind = Expr::Kind;

Program::Program() {
  word_box = add_constructor(new_type("Word#"), "W#", {{Rep::Word, true}});
  double_box = add_constructor(new_type("Double#"), "D#", {{Rep::Double, true}});
}

DataType* Program::new_type(std::string name) {
  return &types_.emplace_back(DataType{.name = std::move(name)});
}

const Constructor* Program::add_constructor(DataType* type, std::string name, std::vector<Field> fields) {
  const auto index = static_cast<uint32_t>(type->constructors.size());
  return type->constructors.emplace_back(
      &constructors_.emplace_back(Constructor{std::move(name), type, index, std::move(fields)}));
}

Var* Program::new_var(std::string name, Rep rep) {
  return &vars_.emplace_back(
      Var{.id = static_cast<uint32_t>(vars_.size()), .name = std::move(name), .rep = rep});
}

Var* Program::new_part(const Var* whole, std::string_view suffix) {
  Var* part = new_var(whole->name + std::string(suffix));
  part->is_global = whole->is_global;
  part->is_library = whole->is_library;
  return part;
}

Expr* Program::ref(Var* var) { return add({.kind = Kind::Var, .var = var}); }
Expr* Program::word(int64_t value) { return add({.kind = Kind::Word, .word = value}); }
Expr* Program::real(double value) { return add({.kind = Kind::Double, .real = value}); }
Expr* Program::bytes(std::string value) { return add({.kind = Kind::Bytes, .bytes = std::move(value)}); }

Expr* Program::app(Expr* function, std::vector<Expr*> args) {
  return args.empty() ? function : add({.kind = Kind::App, .body = function, .args = std::move(args)});
}

Expr* Program::lam(std::vector<Var*> params, Expr* body) {
  return params.empty() ? body : add({.kind = Kind::Lam, .body = body, .params = std::move(params)});
}

Expr* Program::let(Var* var, Expr* value, Expr* body) {
  return add({.kind = Kind::Let, .body = body, .bindings = {{var, value}}});
}

Expr* Program::let_rec(std::vector<Binding> bindings, Expr* body) {
  return add({.kind = Kind::LetRec, .body = body, .bindings = std::move(bindings)});
}

Expr* Program::case_of(Expr* scrutinee, Var* var, std::vector<Alt> alts) {
  return add({.kind = Kind::Case, .var = var, .body = scrutinee, .alts = std::move(alts)});
}

Expr* Program::con(const Constructor* constructor, std::vector<Expr*> args) {
  return add({.kind = Kind::Con, .constructor = constructor, .args = std::move(args)});
}

Expr* Program::prim(Primitive primitive, std::vector<Expr*> args) {
  return add({.kind = Kind::Prim, .primitive = primitive, .args = std::move(args)});
}

Expr* Program::tuple(std::vector<Expr*> args) { return add({.kind = Kind::Tuple, .args = std::move(args)}); }

}  // namespace lazuli::core
