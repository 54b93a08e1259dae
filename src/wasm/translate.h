// From WebAssembly's functions to LLVM IR. Code refers to everything by a numbered symbol: each function has
// its index, imports included. The next number is the kernel's entry, and the one after that its table.
#pragma once

#include <cstdint>

#include "wasm/module.h"

namespace llvm {
class Module;
}

namespace lazuli::wasm {

inline uint32_t entry_symbol(const Module& module) { return module.tree().funcs.size(); }
inline uint32_t table_symbol(const Module& module) { return entry_symbol(module) + 1; }

// The table holds these.
struct TableEntry {
  uint32_t signature = 0;
  uint32_t address = 0;
};

// Adds a function or the entry, named as codegen::read_object_file expects of the `number`th. It needs a deep
// stack. Throws Error, whose text follows the kernel's name.
//
// The function's cost covers a frame of at least `frame_bytes`. LLVM reports a frame that it does not cover.
void translate(const Module& module, uint32_t symbol, llvm::Module& into, size_t number,
               uint64_t frame_bytes);

}  // namespace lazuli::wasm
