// Writes one function's LLVM IR, with the means that kernel/abi.h gives it.
#pragma once

#include <llvm/IR/IRBuilder.h>
#include <wabt/type.h>

#include <cstddef>
#include <map>
#include <span>

#include "kernel/abi.h"

namespace lazuli::wasm {

// Throws Error unless it is a number's.
llvm::Type* to_llvm(llvm::LLVMContext& context, wabt::Type type);

class Writer : public llvm::IRBuilder<> {
 public:
  // It starts in the function's first block.
  explicit Writer(llvm::Function& function);

  llvm::Type* type_of(wabt::Type type) { return to_llvm(getContext(), type); }
  llvm::Value* constant(llvm::Type* type, uint64_t bits);
  llvm::BasicBlock* new_block() { return llvm::BasicBlock::Create(getContext(), "", &function_); }
  llvm::AllocaInst* new_variable(llvm::Type* type);
  // Goes on in a new block, and returns another, which runs instead if the rare condition holds.
  llvm::BasicBlock* branch_off(llvm::Value* condition);

  llvm::BasicBlock* trap(kernel::Trap trap);
  void trap_if(llvm::Value* condition, kernel::Trap trap);
  // Gives its result, in 64 bits.
  llvm::Value* request(kernel::Request request, std::span<llvm::Value* const> words, uint32_t import = 0);
  void pause_if_wanted();

  llvm::Value* memory() { return function_.getArg(0); }
  // `address` has 32 bits.
  llvm::Value* in_memory(llvm::Value* address, uint32_t offset = 0);
  llvm::Value* in_context(size_t offset);
  llvm::Value* global(size_t index) {
    return in_context(offsetof(kernel::Context, globals) + index * sizeof(uint64_t));
  }
  llvm::Value* memory_bytes() {
    return CreateLoad(getInt64Ty(), in_context(offsetof(kernel::Context, memory_bytes)));
  }

 private:
  void suspend();

  llvm::Function& function_;
  std::map<kernel::Trap, llvm::BasicBlock*> traps_;
};

}  // namespace lazuli::wasm
