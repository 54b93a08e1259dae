// Small questions about Core terms, and small builders, that the optimiser's passes share.
//
// Between passes Core is in normal form: every argument is an atom. Atoms are never changed in place, so they
// may be shared until `finish`.
#pragma once

#include <algorithm>
#include <cstddef>
#include <string_view>
#include <utility>
#include <vector>

#include "core/core.h"

namespace lazuli::core {

using Kind = Expr::Kind;

inline bool is_literal(const Expr* expr) { return expr->kind == Kind::Word || expr->kind == Kind::Double; }

// A variable, a literal, or a constructor of literals.
inline bool is_atom(const Expr* expr) {
  return expr->kind == Kind::Var || is_literal(expr) ||
         (expr->kind == Kind::Con && std::ranges::all_of(expr->args, is_literal));
}

// Binding one allocates it, and makes no thunk.
inline bool is_value(const Expr* expr) {
  return expr->kind == Kind::Con || expr->kind == Kind::Lam || expr->kind == Kind::Bytes ||
         expr->kind == Kind::Array;
}

inline bool is_let(const Expr* expr) { return expr->kind == Kind::Let || expr->kind == Kind::LetRec; }
inline bool is_var(const Expr* expr, const Var* var) { return expr->kind == Kind::Var && expr->var == var; }

inline bool is_product(const Constructor* constructor) { return constructor->type->constructors.size() == 1; }

// One unboxed number.
inline bool is_box(const Constructor* constructor) {
  return is_product(constructor) && constructor->fields.size() == 1 &&
         constructor->fields[0].rep != Rep::Pointer;
}

// Of a type like Maybe, with one constructor that has a field and one that has none.
inline bool is_optional(const Constructor* constructor) {
  const auto& all = constructor->type->constructors;
  return all.size() == 2 && all[0]->fields.size() + all[1]->fields.size() == 1;
}

inline const Constructor* other_constructor(const Constructor* of_two) {
  return of_two->type->constructors[1 - of_two->index];
}

inline bool has_unboxed_parameter(const Expr* expr) {
  return std::ranges::any_of(expr->params, [](const Var* param) { return param->rep != Rep::Pointer; });
}

inline bool is_one_shot(const Expr* lambda) { return std::ranges::all_of(lambda->params, &Var::is_one_shot); }

// The variable that `expr` is, or calls. Otherwise null.
inline Var* head_of(const Expr* expr) {
  const Expr* head = expr->kind == Kind::App ? expr->body : expr;
  return head->kind == Kind::Var ? head->var : nullptr;
}

// Nothing that follows one of these may be evaluated before it.
inline bool is_barrier(const Expr* expr) {
  return expr->kind == Kind::Prim &&
         (expr->primitive == Primitive::Lazy || expr->primitive == Primitive::Spark);
}

// A case whose scrutinee is an IO action.
inline bool runs_action(const Expr* expr) {
  return expr->kind == Kind::Case && !expr->alts.empty() && expr->alts[0].kind == Alt::Kind::Con &&
         expr->alts[0].constructor->type->is_outcome;
}

// A primitive that need not run if its result is unused.
bool is_droppable(const Expr* expr);

// Roughly how much machine code `expr` makes. Counting stops soon after `limit`.
size_t code_size(const Expr* expr, size_t limit);

// `var`, which may be null, is the library's of that name. A program's own module may have any name, so this
// is the only way to recognise a function.
inline bool is_library_name(const Var* var, std::string_view name) {
  return var != nullptr && var->is_library && var->name == name;
}

// It is library code for text, which is large and seldom takes much of a run. It is compiled for size.
bool is_cold(const Var* global);

// Whether this one node is a spark, or names a function of the library that makes them.
bool may_spark(const Expr* node);

// One that the optimiser may evaluate early.
bool is_thunk(const Binding& binding);

// The most calls of `function` that one path of `expr` suspends.
size_t suspended_calls(const Expr* expr, const Var* function);

// The string literal that `expr` unpacks, or null.
const Expr* unpacked_literal(const Expr* expr);

std::vector<Expr*> refs(Program& program, const std::vector<Var*>& vars);
std::vector<Var*> clone_vars(Program& program, const std::vector<Var*>& vars);
std::vector<Var*> new_field_vars(Program& program, const Constructor* constructor);

// An atom to stand where no value is needed.
Expr* dummy(Program& program, Rep rep);

// case scrutinee of var { constructor fields -> body }, or a Default alternative if there is no constructor.
Expr* force(Program& program, Expr* scrutinee, Var* var, Expr* body, const Constructor* constructor = nullptr,
            std::vector<Var*> fields = {});

// A table with an entry for every variable, also those made later. Entries do not move.
template <typename T>
class VarTable {
 public:
  T& operator[](const Var* var) {
    const size_t page = var->id / kPageEntries;
    if (page >= pages_.size()) pages_.resize(page + 1);
    if (pages_[page].empty()) pages_[page].resize(kPageEntries);
    return pages_[page][var->id % kPageEntries].value;
  }

 private:
  static constexpr size_t kPageEntries = 64;
  struct Entry {
    T value{};
  };
  std::vector<std::vector<Entry>> pages_;
};

}  // namespace lazuli::core
