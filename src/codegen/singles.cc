#include "codegen/singles.h"

#include <llvm/ADT/DenseMap.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>

#include <vector>

namespace lazuli::codegen {
namespace {

class Narrower {
 public:
  explicit Narrower(llvm::VectorType* halves) : halves_(halves) {}

  // Gives null unless the word is a phi.
  llvm::PHINode* low_phi(llvm::Value* word) {
    while (auto* cast = llvm::dyn_cast<llvm::BitCastInst>(word)) word = cast->getOperand(0);
    auto* whole = llvm::dyn_cast<llvm::PHINode>(word);
    if (whole == nullptr) return nullptr;
    const auto [entry, is_new] = lows_.try_emplace(whole);
    if (is_new) {
      entry->second = llvm::IRBuilder<>(whole).CreatePHI(halves_->getElementType(), whole->getNumOperands());
      unfilled_.push_back(whole);
    }
    return entry->second;
  }

  void fill_phis() {
    while (!unfilled_.empty()) {
      llvm::PHINode* whole = unfilled_.back();
      unfilled_.pop_back();
      llvm::PHINode* low = lows_[whole];
      for (llvm::BasicBlock* from : whole->blocks()) {
        // A switch may come here twice, and must bring the same value.
        const bool is_repeated = low->getBasicBlockIndex(from) >= 0;
        low->addIncoming(is_repeated ? low->getIncomingValueForBlock(from)
                                     : low_half(whole->getIncomingValueForBlock(from), from),
                         from);
      }
    }
  }

 private:
  llvm::Value* low_half(llvm::Value* word, llvm::BasicBlock* block) {
    if (llvm::PHINode* low = low_phi(word)) return low;
    llvm::IRBuilder<> ir(block->getTerminator());
    return ir.CreateExtractElement(ir.CreateBitCast(word, halves_), uint64_t{0});
  }

  llvm::VectorType* halves_;
  llvm::DenseMap<llvm::PHINode*, llvm::PHINode*> lows_;
  std::vector<llvm::PHINode*> unfilled_;
};

}  // namespace

void narrow_phis_of_singles(llvm::Function& function) {
  llvm::VectorType* halves = llvm::FixedVectorType::get(llvm::Type::getFloatTy(function.getContext()), 2);
  Narrower narrower(halves);
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    auto* read = llvm::dyn_cast<llvm::ExtractElementInst>(&instruction);
    if (read == nullptr || read->getVectorOperandType() != halves) continue;
    if (llvm::PHINode* low = narrower.low_phi(read->getVectorOperand())) read->replaceAllUsesWith(low);
  }
  narrower.fill_phis();
}

}  // namespace lazuli::codegen
