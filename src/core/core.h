// Core: the untyped lazy language between the front end, the optimiser and the code generator.
//
// A Program owns every node, so pointers stay valid while it lives. Not thread-safe.
//
// Invariants:
//  - Every variable is bound once, and no expression node appears twice in the program.
//  - Only `case` evaluates. A Pointer argument, field or right-hand side may be any expression, and is lazy.
//  - A Word or Double argument or field is a variable or a literal. `let` binds only Pointers.
//  - A function with a Word or Double parameter, or a result that is not one Pointer, is bound by `let` or at
//    the top level, and is only ever called by name with all its arguments. The front end makes none.
//  - Con and Prim have all their arguments. Con does not evaluate: its builder evaluates strict fields.
//  - Newtypes are erased. A class dictionary is a constructor value, and a method is a selector function.
#pragma once

#include <cstdint>
#include <deque>
#include <memory_resource>
#include <string>
#include <string_view>
#include <vector>

#include "base/primitive.h"

namespace lazuli::core {

enum class Rep : uint8_t { Pointer, Word, Double, Lanes };  // Only flat code has the last.

struct DataType;
struct Expr;

// A strict field of type Int, Word, Word64, Char, Double or Float is unpacked: its rep is Word or Double. A
// strict Pointer field has been evaluated somewhere, but on this node it may still be a placeholder.
struct Field {
  Rep rep = Rep::Pointer;
  bool strict = false;
};

struct Constructor {
  std::string name;
  const DataType* type = nullptr;
  uint32_t index = 0;  // Its position in the declaration.
  std::vector<Field> fields;
};

struct DataType {
  std::string name;
  std::vector<const Constructor*> constructors;
  bool is_dictionary = false;
  bool is_outcome = false;  // What an IO action gives.
};

enum class Inlining : uint8_t { Auto, Always, Never };

// How a variable occurs. Only the optimiser keeps this, and occurrences.h says when it is current.
struct Usage {
  uint32_t count = 0;
  uint32_t tail_count = 0;    // Working space.
  uint32_t lambda_depth = 0;  // Of the binding.
  uint32_t nodes = 0;         // In a global's right-hand side.
  uint16_t fewest_args = UINT16_MAX;
  uint16_t most_args = 0;
  bool is_repeated = false;      // An occurrence may run many times for one binding.
  bool is_copied = false;        // An occurrence is in an INLINE function.
  bool is_only_result = false;   // Every occurrence gives the result of the variable's scope.
  bool is_join = false;          // A join point: only ever tail-called, with all its arguments.
  bool is_loop_breaker = false;  // Never inlined, so that the rest of its recursive group can be.
};

// The library functions that list fusion knows.
enum class Role : uint8_t { None, Build, Augment, Foldr };

constexpr bool builds_list(Role role) { return role == Role::Build || role == Role::Augment; }

struct Var {
  uint32_t id = 0;   // Dense, for side tables.
  std::string name;  // Not unique. A top-level name is qualified by its module: "Data.List.sort".
  Rep rep = Rep::Pointer;
  Inlining inlining = Inlining::Auto;
  bool is_global = false;
  bool is_library = false;     // A global of the library's own text, or made from one. A name says nothing.
  bool is_exported = false;    // A global that its module exports.
  bool is_dictionary = false;  // A dictionary parameter, an instance, or a function that makes an instance.
  bool is_one_shot = false;    // A parameter of a lambda that is called at most once.
  bool is_action = false;      // A parameter of an IO action, which is probably run at most once.
  bool is_evaluated = false;  // Data, or a parameter whose argument has been evaluated as a strict field has.
  bool may_be_padding = false;   // It may hold a `dummy`, of another type, on the paths that do not use it.
  bool is_overgrown = false;     // A global into which the optimiser has inlined as much as it may.
  bool hides_invariant = false;  // A function that is inlined early, so that work in it can leave a loop.
  Rep result = Rep::Pointer;     // Of a worker that gives one number.
  Role role = Role::None;
  // For profiles: the global whose text binds this local. Within one of the program's own local functions,
  // its name has a space and that function's too. Of the library's locals, only functions have one.
  const Var* origin = nullptr;
  Usage usage;

  [[nodiscard]] bool is_own() const { return origin != nullptr && !origin->is_library; }  // Of a local.
};

struct Binding {
  Var* var = nullptr;
  Expr* value = nullptr;
};

struct Alt {
  enum class Kind : uint8_t { Con, Word, Tuple, Default };
  Kind kind = Kind::Default;
  const Constructor* constructor = nullptr;  // Con
  int64_t word = 0;                          // Word
  std::vector<Var*> vars;                    // Con, Tuple
  Expr* body = nullptr;
};

struct Expr {
  enum class Kind : uint8_t {
    Var,     // var
    Word,    // word
    Double,  // real
    Bytes,   // bytes: a Pointer to an immutable byte string
    App,     // body applied to args
    Lam,     // \params -> body
    Let,     // let bindings[0] in body
    LetRec,  // let bindings in body
    Case,    // case body of var { alts }. Default is last; absent alternatives cannot happen. With a Tuple
             // alternative, var is unused. With no alternatives, body never returns.
    Con,     // constructor args
    Prim,    // primitive args
    Tuple,   // Several results, or one unevaluated result, in registers: args
    Array,   // An array of args, which are constant data. Only precompute.cc makes one.
  };
  Kind kind = Kind::Var;
  Primitive primitive{};
  bool is_padded = false;  // A Tuple of which only the first argument is ever read.
  Var* var = nullptr;
  const Constructor* constructor = nullptr;
  Expr* body = nullptr;
  int64_t word = 0;
  double real = 0;
  std::string bytes;
  std::vector<Expr*> args;
  std::vector<Var*> params;
  std::vector<Binding> bindings;
  std::vector<Alt> alts;
};

class Program {
 public:
  Program();
  Program(const Program&) = delete;
  Program& operator=(const Program&) = delete;

  std::vector<Binding> globals;  // In any order.
  std::vector<Binding>
      data;              // Evaluated globals that the optimiser keeps out of sight. They mention nothing.
  Var* entry = nullptr;  // A function of one ignored Pointer. Calling it runs `main`.

  const Constructor* word_box = nullptr;    // Int, Word, Word64 and Char.
  const Constructor* double_box = nullptr;  // Double, and Float in the low half of one.
  const Constructor* cons = nullptr;        // The library's `:`. The front end sets it.

  DataType* new_type(std::string name);
  const Constructor* add_constructor(DataType* type, std::string name, std::vector<Field> fields);
  Var* new_var(std::string name, Rep rep = Rep::Pointer);
  Var* new_part(const Var* whole, std::string_view suffix);  // Global, and the library's, if `whole` is.
  [[nodiscard]] size_t var_count() const { return vars_.size(); }

  Expr* ref(Var* var);
  Expr* word(int64_t value);
  Expr* real(double value);
  Expr* bytes(std::string value);
  Expr* app(Expr* function, std::vector<Expr*> args);  // With no arguments, the function itself.
  Expr* lam(std::vector<Var*> params, Expr* body);     // With no parameters, the body itself.
  Expr* let(Var* var, Expr* value, Expr* body);
  Expr* let_rec(std::vector<Binding> bindings, Expr* body);
  Expr* case_of(Expr* scrutinee, Var* var, std::vector<Alt> alts);
  Expr* con(const Constructor* constructor, std::vector<Expr*> args);
  Expr* prim(Primitive primitive, std::vector<Expr*> args);
  Expr* tuple(std::vector<Expr*> args);
  Expr* add(Expr&& expr) { return &exprs_.emplace_back(std::move(expr)); }
  Expr* add(const Expr& expr) { return &exprs_.emplace_back(expr); }

 private:
  std::deque<DataType> types_;
  std::deque<Constructor> constructors_;
  std::pmr::monotonic_buffer_resource nodes_;  // Keeps them close together, which every pass gains by.
  std::pmr::deque<Var> vars_{&nodes_};
  std::pmr::deque<Expr> exprs_{&nodes_};
};

}  // namespace lazuli::core
