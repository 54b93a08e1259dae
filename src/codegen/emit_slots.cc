// The slots of frame_locals.cc.
//
// A stack can move at any call, so no slot's address may be kept in a register or a word. LLVM's passes might
// share or merge addresses. So each access is an opaque call until they have run, and then becomes a load or
// a store beside its own address, which is one instruction.
#include <llvm/IR/Module.h>

#include "base/error.h"
#include "codegen/emit.h"
#include "codegen/emitter.h"

namespace lazuli::codegen {

namespace {

constexpr llvm::StringLiteral kReadSlot = "read_slot";    // (slots, index)
constexpr llvm::StringLiteral kWriteSlot = "write_slot";  // (slots, index, word)

}  // namespace

void Emitter::make_slots() {
  if (procedure_.slots.empty()) return;
  slots_ = ir_.CreateAlloca(llvm::ArrayType::get(ir_.getInt64Ty(), procedure_.slots.size()));
}

void Emitter::read_slots(std::span<const Atom> atoms) {
  for (const Atom& atom : atoms) {
    const auto found = atom.is_local() ? procedure_.slots.find(atom.as_local()) : procedure_.slots.end();
    if (found == procedure_.slots.end()) continue;
    const llvm::FunctionCallee read =
        module_.getOrInsertFunction(kReadSlot, ir_.getInt64Ty(), ir_.getPtrTy(), ir_.getInt64Ty());
    set(found->first, ir_.CreateCall(read, {slots_, number(found->second)}));
  }
}

void Emitter::write_slots(std::span<const Local> locals) {
  for (const Local local : locals) {
    const auto found = procedure_.slots.find(local);
    if (found == procedure_.slots.end()) continue;
    const llvm::FunctionCallee write = module_.getOrInsertFunction(
        kWriteSlot, ir_.getVoidTy(), ir_.getPtrTy(), ir_.getInt64Ty(), ir_.getInt64Ty());
    ir_.CreateCall(write, {slots_, number(found->second), get(Atom::local(local))});
  }
}

void expose_slots(llvm::Module& module) {
  for (const llvm::StringRef name : {kReadSlot, kWriteSlot}) {
    llvm::Function* access = module.getFunction(name);
    if (access == nullptr) continue;
    while (!access->use_empty()) {
      auto* call = llvm::cast<llvm::CallInst>(access->user_back());
      LAZULI_CHECK(llvm::isa<llvm::AllocaInst>(call->getArgOperand(0)) &&
                   llvm::isa<llvm::ConstantInt>(call->getArgOperand(1)));
      llvm::IRBuilder<> ir(call);
      llvm::Value* slot =
          ir.CreateInBoundsGEP(ir.getInt64Ty(), call->getArgOperand(0), call->getArgOperand(1));
      if (name == kReadSlot) {
        call->replaceAllUsesWith(ir.CreateLoad(ir.getInt64Ty(), slot, /*isVolatile=*/true));
      } else {
        ir.CreateStore(call->getArgOperand(2), slot, /*isVolatile=*/true);
      }
      call->eraseFromParent();
    }
    access->eraseFromParent();
  }
}

}  // namespace lazuli::codegen
