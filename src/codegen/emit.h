// Flat code to LLVM IR, by the conventions of abi.h.
#pragma once

#include <cstdint>

#include "codegen/flat.h"

namespace llvm {
class Module;
}

namespace lazuli::codegen {

// A name in the module is a letter and a number: a procedure's, a stub's, or a symbol's place in the list
// from extract_symbols. Each kind of symbol has its own letter.
inline constexpr char kProcedureLetter = 'f';
inline constexpr char kStubLetter = 's';

// The id of a statepoint whose frame only updates.
inline constexpr uint64_t kOnlyUpdatesId = 1;
// Plus its Instruction::slot_roots, that of one which has roots in slots. Its stack map has the slots'
// address.
inline constexpr uint64_t kFirstSlotsId = 2;

// The procedure has been through the passes and extract_symbols.
void emit_procedure(llvm::Module& module, const Procedure& procedure, size_t number);

// Turns accesses of slots into loads and stores. No pass over the IR but the code generator's may follow.
void expose_slots(llvm::Module& module);

}  // namespace lazuli::codegen
