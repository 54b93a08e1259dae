// The state that lower.cc (globals), lower_control.cc (evaluation) and lower_objects.cc (allocation) share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "codegen/builder.h"
#include "codegen/flat.h"
#include "codegen/free_variables.h"
#include "codegen/usage.h"
#include "core/core.h"

namespace lazuli::codegen {

struct KnownFunction {
  uint32_t procedure = 0;
  size_t arity = 0;
  bool takes_closure = false;
  Vars extras;  // Free variables, passed after the arguments.
};

// What is known of a variable wherever it is in scope.
struct Meaning {
  const core::Var* same_as = nullptr;  // A case's binder stands for the variable that was evaluated.
  std::optional<Atom> fixed;           // An immediate or constant data.
  std::optional<uint32_t> constant;    // The procedure of a top-level constant.
  std::optional<KnownFunction> function;
};

struct Lowering {
  FlatProgram flat;
  std::vector<Usage> usage;
  std::vector<Meaning> meanings;  // By Var::id.
  FreeVariables free_variables;

  Meaning& meaning(const core::Var* var) { return meanings[var->id]; }
  const core::Var* resolve(const core::Var* var) {
    return meaning(var).same_as != nullptr ? meaning(var).same_as : var;
  }

  uint32_t reserve_procedure();
  Atom add_object(uint32_t tag, Atoms words);
  // Makes `var`, if any, name the closure of a function without free variables, whose code is lowered later.
  Atom add_static_function(uint32_t procedure, const core::Expr* lambda, const core::Var* var);

  // The variables whose locals a closure of these values must hold, less those of the bindings themselves.
  Vars captures(std::span<const core::Binding> bindings);
  // Whether an expression needs neither allocation nor evaluation.
  bool is_static(const core::Expr* expr);
};

// Lowers one procedure, and those inside it.
class ProcedureLowering {
 public:
  ProcedureLowering(Lowering& shared, std::string name, uint32_t id);

  // Each of these three lowers the whole procedure. `self` may be null.
  void lower_function(const core::Var* self, const core::Expr* lambda, const Vars& extras);
  void lower_function_closure(const core::Var* self, const core::Expr* lambda, const Vars& captured);
  void lower_thunk(const core::Var* self, const core::Expr* body, const Vars& captured);

  // The words of a constructor's object.
  Atoms constructor_words(const core::Expr* expr, int depth);
  // An expression's value, unevaluated. It may be an object that waits for Builder::allocate.
  Atom delay(const core::Expr* expr, int depth = 0);

 private:
  // Where a result goes: to the caller if there is no label, or else into locals.
  struct Destination {
    std::optional<Label> label;
    Locals results;
    bool is_tuple = false;
    bool is_unreachable = false;  // The expression fails or never ends.
  };

  struct JoinPoint {
    Label label = 0;
    Locals params;
  };

  // lower_control.cc
  void lower(const core::Expr* expr, const Destination& to);
  void lower_let(const core::Expr* let, const Destination& to);
  void lower_join_points(const core::Expr* let, const Destination& to);
  void lower_variable(const core::Var* var, const Destination& to);
  void lower_application(const core::Expr* expr, const Destination& to);
  void call_known(const core::Var* var, Atoms args, const Destination& to);
  void call_unknown(Atom function, std::span<const Atom> args, const Destination& to);
  void call(Atoms operands, const Destination& to);
  void lower_primitive(const core::Expr* expr, const Destination& to);
  Atom call_runtime(Primitive primitive, const Atoms& args, Rep rep);
  Atom find_cell(Atom reference);
  std::optional<Atom> static_length(Primitive primitive, const Atoms& args);
  void lower_new_array(Primitive primitive, const Atoms& args, const Destination& to);
  void lower_case(const core::Expr* expr, const Destination& to);
  void branch(Atom value, const std::vector<core::Alt>& alts, const std::vector<Label>& labels);
  void bind_fields(Atom value, const core::Alt& alt);
  Atom force(const core::Expr* expr, Rep rep);
  void deliver(Atoms values, const Destination& to);
  Destination into(Locals results, bool is_tuple = false);

  // lower_objects.cc
  Atom lookup(const core::Var* var);
  Local bind(const core::Var* var);
  Atoms delay_all(const std::vector<core::Expr*>& exprs);
  Atom delay_constructor(const core::Expr* expr, int depth);
  Atom add_array(const std::vector<core::Expr*>& elements);
  Atom add_bytes(std::string_view bytes);
  void bind_values(const core::Expr* let);
  bool bind_without_closures(std::span<const core::Binding> functions);
  void add_closure(Local result, uint32_t procedure, const core::Binding& binding);
  Atoms object_words(Atom header, const Vars& vars);
  Header unpack(Atom closure, Kind kind, uint32_t extra, const Vars& captured);
  void load_fields(Atom object, uint32_t tag, const Vars& vars, std::optional<Header> record = {});
  void lower_body(const core::Var* self, const core::Expr* lambda);
  ProcedureLowering inner(const core::Var* var, const core::Expr* code, uint32_t procedure);
  void finish();

  Lowering& shared_;
  Builder out_;
  uint32_t id_;
  absl::flat_hash_map<const core::Var*, Local> locals_;
  absl::flat_hash_map<const core::Var*, JoinPoint> joins_;
  const core::Var* self_ = nullptr;
  JoinPoint loop_;  // For self_'s tail calls.
};

}  // namespace lazuli::codegen
