// How values are represented in Core: constructors, boxes, and the functions that stand for primitives.
// Not thread-safe.
//
//   Int, Word, Word64, Char   word_box of a Word          Double, Float   double_box of a Double
//   a strict field of one of those types is unpacked      a newtype is its field
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>
#include <vector>

#include "core/core.h"
#include "types/checker.h"

namespace lazuli::desugar {

class Representation {
 public:
  Representation(syntax::ModuleSet& modules, types::Checker& checker, core::Program& program);

  // What a box of this type holds, or Pointer if it is not a machine type.
  [[nodiscard]] core::Rep rep_of(const syntax::Entity* type) const;

  const core::Constructor* constructor(const syntax::Entity& entity);  // Not of a newtype.
  const core::Constructor* builtin(std::string_view name) {
    return constructor(*modules_.builtin_value(name));
  }
  const core::Constructor* tuple(size_t size);  // Of any size, for the compiler's own use.
  // Superclasses, then methods, and then the identity function if the class vouches for a representation.
  const core::Constructor* dictionary(const syntax::Entity& type_class);

  // A constructor applied to any number of arguments. It evaluates and unpacks strict fields.
  // The dictionaries of its context are its last fields.
  core::Expr* construct(const syntax::Entity& entity, std::vector<core::Expr*> arguments,
                        const std::vector<core::Expr*>& dictionaries = {});

  core::Expr* box(core::Rep rep, core::Expr* atom);
  core::Expr* primitive_function(const syntax::Entity& entity);

  // Each of these makes a `case`.
  core::Expr* evaluate(core::Expr* value, core::Var* result,
                       core::Expr* body);  // Unboxes for a Word or Double.
  core::Expr* choose(core::Expr* scrutinee, std::vector<core::Alt> alts, core::Rep rep = core::Rep::Pointer);
  core::Expr* branch(core::Expr* condition, core::Expr* if_true, core::Expr* if_false);
  core::Expr* select(core::Expr* value, const core::Constructor* only, size_t field);

 private:
  core::Expr* saturated(const core::Constructor* constructor, std::vector<core::Expr*> arguments);
  core::Expr* primitive_result(char letter, core::Expr* call);

  syntax::ModuleSet& modules_;
  types::Checker& checker_;
  core::Program& program_;
  absl::flat_hash_map<const syntax::Entity*, core::Rep> machine_types_;
  absl::flat_hash_map<const syntax::Entity*, const core::Constructor*> constructors_;  // Of classes too.
  absl::flat_hash_map<size_t, const core::Constructor*> tuples_;
};

inline core::Alt default_alt(core::Expr* body) { return {.kind = core::Alt::Kind::Default, .body = body}; }

inline core::Alt constructor_alt(const core::Constructor* constructor, std::vector<core::Var*> fields,
                                 core::Expr* body) {
  return {.kind = core::Alt::Kind::Con, .constructor = constructor, .vars = std::move(fields), .body = body};
}

}  // namespace lazuli::desugar
