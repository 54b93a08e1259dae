// Flat code: the first-order form between Core and LLVM. Closures, tags, evaluation and safe points are
// explicit.
//
// A procedure is a graph of nodes over mutable locals. The collector may change any Pointer local at a call,
// so no other local ever holds an address in the heap.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/primitive.h"
#include "code/abi.h"
#include "code/block.h"
#include "core/core.h"

namespace lazuli::codegen {

using core::Rep;
using Local = uint32_t;
using Label = uint32_t;  // A node's index.

inline constexpr int64_t kLanes = 8;  // The Words in a local of Rep::Lanes.

// A number that is known only once blocks are mapped.
struct Symbol {
  enum class Kind : uint8_t {
    Code,    // The address of procedure `id`.
    Header,  // The header of its closures.
    Slot,    // Eight times its slot, if it is a constant.
    Object,  // The tagged address of static object `id`.
    Stub,    // The address of abi::Stub `id`.
  };
  Kind kind = Kind::Code;
  uint32_t id = 0;

  auto operator<=>(const Symbol&) const = default;
};

// As a Pointer, an atom that is not a local is always evaluated.
struct Atom {
  enum class Kind : uint8_t { Local, Number, Symbol };
  Kind kind = Kind::Number;
  Symbol::Kind symbol_kind{};
  uint64_t value = 0;

  static Atom local(Local local) { return {Kind::Local, {}, local}; }
  static Atom number(uint64_t bits) { return {Kind::Number, {}, bits}; }
  static Atom symbol(Symbol::Kind kind, uint32_t id) { return {Kind::Symbol, kind, id}; }
  static Atom stub(abi::Stub stub) { return symbol(Symbol::Kind::Stub, static_cast<uint32_t>(stub)); }

  [[nodiscard]] bool is_local() const { return kind == Kind::Local; }
  [[nodiscard]] bool is_symbol() const { return kind == Kind::Symbol; }
  [[nodiscard]] Local as_local() const { return static_cast<Local>(value); }
  [[nodiscard]] Symbol as_symbol() const { return {symbol_kind, static_cast<uint32_t>(value)}; }

  bool operator==(const Atom&) const = default;
};

using Atoms = absl::InlinedVector<Atom, 3>;
using Locals = absl::InlinedVector<Local, 4>;

enum class Op : uint8_t {
  Move,          // results = args, all at once
  Primitive,     // results[0] = primitive(args), inline
  Load,          // results[0] = the `bits` at args[0] + number
  Allocate,      // results = new objects of `shapes`, whose words are args, which may mention the results
  Box,           // results[0] = constructor 0 with the Word args[0]
  Unbox,         // The reverse, of an evaluated value.
  Shorten,       // results[0] = args[0], or its value if it is an Indirection
  Evaluate,      // results[0] = args[0], evaluated
  EvaluateWord,  // The same, and results[1] = its Word
  Constant,      // results[0] = the constant with the slot and header in args
  FindCode,      // results[0] = the code of args[0] if it is a function of arity `number`, or else args[1]
  FindCell,      // results[0] = the Cell of the reference args[0]. A pass expands it.
  Call,          // results = args[0](the other args)
  Blackhole,     // Claims the thunk args[0], or else enters it again.
  SafePoint,

  // For vector loops. A number stands for itself in every lane.
  Spread,    // results[0] = lanes that start at args[0], and go up by `number`
  Lanewise,  // Primitive, in each lane. An access has one store and one index, which goes up by `number`
  Reduce,    // results[0] = the lanes of args[0], combined by `primitive`

  // One of these ends each node.
  Jump,      // to targets[0]
  Switch,    // to targets[i] if args[0] is cases[i], or else to the last target
  Return,    // args
  Enter,     // Returns args[0], evaluated.
  Update,    // Updates the thunk args[0] with args[1], and returns that.
  TailCall,  // args[0](the other args)
  Trap,
};

struct Shape {
  uint32_t words = 0;
  uint32_t tag = 0;
};

struct Instruction {
  Op op = Op::Trap;
  Locals results;
  Atoms args;
  int64_t number = 0;
  Primitive primitive{};
  uint8_t bits = 64;
  std::vector<Shape> shapes;
  std::vector<uint64_t> cases;
  absl::InlinedVector<Label, 2> targets;
  bool gives_tuple = false;      // Call: its results may be unevaluated.
  std::optional<Header> record;  // Load: the header of args[0], if that is the only constructor of its type.

  // Set by the passes.
  bool checks_heap = false;    // FindCode, Return and Update: it is also a safe point.
  bool expects_thunk = false;  // Evaluate and EvaluateWord: the procedure itself allocated it.
  bool only_updates = false;   // Call and Evaluate: see abi::Frame.
  Locals roots;                // If it may collect: the Pointers that are live after it, less its results.
  std::optional<uint32_t>
      slot_roots;  // Those that have slots are this item of Procedure::slot_roots instead.

  [[nodiscard]] bool may_collect() const {
    return op == Op::Evaluate || op == Op::EvaluateWord || op == Op::Constant || op == Op::Call ||
           op == Op::SafePoint;
  }
};

struct Node {
  std::vector<Instruction> instructions;
  bool is_cold = false;  // It leads only to failure.
  Locals live;           // At its start. Set by the passes.

  [[nodiscard]] Instruction& last() { return instructions.back(); }
  [[nodiscard]] const Instruction& last() const { return instructions.back(); }
};

struct Procedure {
  std::string name;
  std::optional<code::Entry> entry;  // If it is the code of closures. Its header's low half is 0.
  std::vector<Rep> locals;
  Locals params;            // A closure comes last, so a function without free variables can ignore it.
  Locals evaluated_params;  // Those that are known to be tagged.
  std::vector<Node> nodes;  // It starts at the first.

  // See frame_locals.cc.
  absl::flat_hash_map<Local, uint32_t> slots;
  std::vector<std::vector<uint32_t>> slot_roots;

  [[nodiscard]] bool is_thunk() const { return entry && entry->header.is_thunk(); }
};

struct StaticObject {
  uint32_t tag = 0;
  Atoms words;  // From the header on. None is a local.
};

// The procedures and objects of one block: ranges of their ids.
struct Group {
  uint32_t first_procedure = 0;
  uint32_t end_procedure = 0;
  uint32_t first_object = 0;
  uint32_t end_object = 0;
};

struct FlatProgram {
  std::vector<Procedure> procedures;
  std::vector<StaticObject> objects;
  std::vector<Group> groups;  // Each comes after those that it uses.
  uint32_t entry = 0;         // A thunk's procedure.
  bool uses_input = false;
  bool may_spark = false;
};

// Renumbers a procedure's symbols from 0 in order of use, except for stubs, and returns what they were.
// Procedures that differ only in their symbols then have the same fingerprint, and so the same machine code.
std::vector<Symbol> extract_symbols(Procedure& procedure);

// All that decides the machine code of a procedure that has been through the passes.
std::string fingerprint(const Procedure& procedure);

std::string to_text(const Procedure& procedure);

}  // namespace lazuli::codegen
