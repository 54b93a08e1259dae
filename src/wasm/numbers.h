// WebAssembly's operations on numbers. Each has one result everywhere: a NaN that it makes is the canonical
// one, with no sign. Both throw Error for any other instruction.
#pragma once

#include <wabt/opcode.h>

#include "wasm/writer.h"

namespace lazuli::wasm {

llvm::Value* write_unary(Writer& out, wabt::Opcode opcode, llvm::Value* a);
llvm::Value* write_binary(Writer& out, wabt::Opcode opcode, llvm::Value* a, llvm::Value* b);

// Drops the step that makes a NaN canonical wherever nothing could see its bits. Locals must be in SSA form.
void drop_unseen_canons(llvm::Function& function);

}  // namespace lazuli::wasm
