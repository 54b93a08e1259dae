#include "wasm/writer.h"

#include <llvm/IR/MDBuilder.h>

#include "base/error.h"
#include "code/abi.h"
#include "wasm/module.h"

namespace lazuli::wasm {
namespace {

constexpr unsigned kRegistersSpace = 256;  // %gs

}  // namespace

llvm::Type* to_llvm(llvm::LLVMContext& context, wabt::Type type) {
  switch (type) {
    case wabt::Type::I32:
      return llvm::Type::getInt32Ty(context);
    case wabt::Type::I64:
      return llvm::Type::getInt64Ty(context);
    case wabt::Type::F32:
      return llvm::Type::getFloatTy(context);
    case wabt::Type::F64:
      return llvm::Type::getDoubleTy(context);
    default:
      refuse_need(fmt::format("values of type {}", type.GetName()));
  }
}

Writer::Writer(llvm::Function& function) : IRBuilder(function.getContext()), function_(function) {
  SetInsertPoint(new_block());
}

llvm::Value* Writer::constant(llvm::Type* type, uint64_t bits) {
  return CreateBitCast(getIntN(type->getPrimitiveSizeInBits(), bits), type);
}

llvm::AllocaInst* Writer::new_variable(llvm::Type* type) {
  llvm::BasicBlock& entry = function_.getEntryBlock();
  return llvm::IRBuilder<>(&entry, entry.begin()).CreateAlloca(type);
}

llvm::BasicBlock* Writer::branch_off(llvm::Value* condition) {
  llvm::BasicBlock* const rare = new_block();
  llvm::BasicBlock* const next = new_block();
  CreateCondBr(condition, rare, next, llvm::MDBuilder(getContext()).createUnlikelyBranchWeights());
  SetInsertPoint(next);
  return rare;
}

llvm::BasicBlock* Writer::trap(kernel::Trap trap) {
  llvm::BasicBlock*& block = traps_[trap];
  if (block != nullptr) return block;
  const InsertPointGuard here(*this);
  SetInsertPoint(block = new_block());
  request(kernel::Request::kTrap, std::array<llvm::Value*, 1>{getInt32(static_cast<uint32_t>(trap))});
  CreateUnreachable();
  return block;
}

void Writer::trap_if(llvm::Value* condition, kernel::Trap trap) {
  llvm::IRBuilder<>(branch_off(condition)).CreateBr(this->trap(trap));
}

void Writer::suspend() {
  llvm::Value* const code = CreateLoad(getPtrTy(), in_context(offsetof(kernel::Context, suspend)));
  CreateCall(llvm::FunctionType::get(getVoidTy(), false), code)
      ->setCallingConv(llvm::CallingConv::PreserveAll);
}

llvm::Value* Writer::request(kernel::Request request, std::span<llvm::Value* const> words, uint32_t import) {
  constexpr size_t kWords = offsetof(kernel::Context, words);
  for (size_t i = 0; i < words.size(); ++i)
    CreateStore(CreateZExt(words[i], getInt64Ty()), in_context(kWords + i * sizeof(uint64_t)));
  CreateStore(getInt64(static_cast<uint64_t>(request) + import),
              in_context(offsetof(kernel::Context, request)));
  suspend();
  return CreateLoad(getInt64Ty(), in_context(kWords));
}

// Each resumption leaves Request::kPause in the Context.
void Writer::pause_if_wanted() {
  llvm::Value* const place =
      CreateIntToPtr(getInt64(offsetof(abi::Registers, heap_limit)), getPtrTy(kRegistersSpace));
  llvm::BasicBlock* const pause =
      branch_off(CreateIsNull(CreateLoad(getInt64Ty(), place, /*isVolatile=*/true)));
  llvm::BasicBlock* const next = GetInsertBlock();
  SetInsertPoint(pause);
  suspend();
  CreateBr(next);
  SetInsertPoint(next);
}

llvm::Value* Writer::in_memory(llvm::Value* address, uint32_t offset) {
  LAZULI_CHECK(address->getType() == getInt32Ty());
  return CreatePtrAdd(memory(), CreateAdd(CreateZExt(address, getInt64Ty()), getInt64(offset)));
}

llvm::Value* Writer::in_context(size_t offset) {
  return CreatePtrAdd(memory(), getInt64(offset - sizeof(kernel::Context)));
}

}  // namespace lazuli::wasm
