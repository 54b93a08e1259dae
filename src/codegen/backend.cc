#include "codegen/backend.h"

#include <llvm/Analysis/TargetTransformInfo.h>
#include <llvm/IR/BuiltinGCs.h>
#include <llvm/IR/Constants.h>
#include <llvm/IR/LegacyPassManager.h>
#include <llvm/IR/Module.h>
#include <llvm/IR/PassTimingInfo.h>
#include <llvm/IR/Verifier.h>
#include <llvm/MC/TargetRegistry.h>
#include <llvm/Support/CommandLine.h>
#include <llvm/Support/TargetSelect.h>
#include <llvm/Target/TargetMachine.h>
#include <llvm/Transforms/InstCombine/InstCombine.h>
#include <llvm/Transforms/Scalar.h>

#include <array>
#include <ranges>

#include "base/error.h"
#include "codegen/emit.h"
#include "codegen/object_file.h"
#include "codegen/singles.h"

namespace lazuli::codegen {

namespace {

constexpr const char* kTriple = "x86_64-unknown-linux-gnu";
constexpr const char* kProcessor = "x86-64-v3";

const llvm::Target& x86() {
  static const llvm::Target* const target = [] {
    LLVMInitializeX86TargetInfo();
    LLVMInitializeX86Target();
    LLVMInitializeX86TargetMC();
    LLVMInitializeX86AsmPrinter();
    llvm::linkAllBuiltinGCs();
    // The scheduler gains nothing on these processors, and takes quadratic time on a large literal table.
    // So does merging stores, unless it looks only at near ones.
    // Strength reduction spends registers on what an address computes for nothing.
    const std::array options = {"lazuli-compile", "-enable-misched=false", "-disable-lsr",
                                "-combiner-tokenfactor-inline-limit=64"};
    llvm::cl::ParseCommandLineOptions(options.size(), options.data(), "", nullptr, "LAZULI_LLVM_OPTIONS");
    std::string error;
    return llvm::TargetRegistry::lookupTarget(kTriple, error);
  }();
  LAZULI_CHECK(target != nullptr);
  return *target;
}

void verify(const llvm::Module& module) {
  std::string problems;
  llvm::raw_string_ostream out(problems);
  if (llvm::verifyModule(module, &out)) throw Error("the compiler made invalid LLVM IR: {}", problems);
}

// Several of LLVM's passes take more than quadratic time in one basic block. It does not join the pieces
// again before them, since their addresses are taken.
void cut_long_blocks(llvm::Function& function) {
  constexpr size_t kMostInstructions = 2048;
  constexpr size_t kPieceInstructions = 256;
  std::vector<llvm::Instruction*> cuts;
  for (llvm::BasicBlock& block : function) {
    if (block.size() <= kMostInstructions) continue;
    size_t length = 0;
    for (llvm::Instruction& instruction : block) {
      if (++length < kPieceInstructions || !instruction.isBinaryOp()) continue;
      cuts.push_back(&instruction);
      length = 0;
    }
  }
  // From the end, so that each instruction moves once.
  for (llvm::Instruction* first : cuts | std::views::reverse)
    llvm::BlockAddress::get(first->getParent()->splitBasicBlock(first));
}

}  // namespace

Backend::Backend() : context_(std::make_unique<llvm::LLVMContext>()) {
  context_->setDiscardValueNames(true);
  llvm::TargetOptions options;
  options.FunctionSections = true;
  options.AllowFPOpFusion = llvm::FPOpFusion::Strict;
  // The medium model lets a header be a symbol of 64 bits, and leaves all other addresses at 32.
  machine_.reset(x86().createTargetMachine(kTriple, kProcessor, "", options, llvm::Reloc::Static,
                                           llvm::CodeModel::Medium, llvm::CodeGenOptLevel::Default));
}

Backend::~Backend() = default;

std::unique_ptr<llvm::Module> Backend::build(Batch procedures) {
  auto module = std::make_unique<llvm::Module>("lazuli", *context_);
  module->setTargetTriple(kTriple);
  module->setDataLayout(machine_->createDataLayout());
  module->setOverrideStackAlignment(sizeof(uint64_t));
  for (size_t i = 0; i < procedures.size(); ++i) emit_procedure(*module, *procedures[i], i);
  for (llvm::Function& function : *module) narrow_phis_of_singles(function);

  llvm::legacy::PassManager passes;
  passes.add(llvm::createTargetTransformInfoWrapperPass(machine_->getTargetIRAnalysis()));
  passes.add(llvm::createCFGSimplificationPass());
  passes.add(llvm::createEarlyCSEPass());
  passes.add(llvm::createInstructionCombiningPass());
  passes.add(llvm::createCFGSimplificationPass());
  passes.run(*module);
  expose_slots(*module);
  for (llvm::Function& function : *module) cut_long_blocks(function);
  return module;
}

std::string Backend::write(llvm::Module& module, bool as_text) {
  llvm::SmallString<0> bytes;
  llvm::raw_svector_ostream out(bytes);
  llvm::legacy::PassManager passes;
  const auto type = as_text ? llvm::CodeGenFileType::AssemblyFile : llvm::CodeGenFileType::ObjectFile;
  LAZULI_CHECK(!machine_->addPassesToEmitFile(passes, out, nullptr, type));
  passes.run(module);
  llvm::reportAndResetTimings();  // If LAZULI_LLVM_OPTIONS has -time-passes.
  return std::string(bytes);
}

std::vector<MachineCode> Backend::compile(Batch procedures) {
  return read_object_file(write(*build(procedures), false), procedures);
}

std::string Backend::optimised_ir(Batch procedures) {
  const std::unique_ptr<llvm::Module> module = build(procedures);
  verify(*module);
  std::string text;
  llvm::raw_string_ostream(text) << *module;
  return text;
}

std::string Backend::assembly(Batch procedures) {
  const std::unique_ptr<llvm::Module> module = build(procedures);
  verify(*module);
  return write(*module, true);
}

}  // namespace lazuli::codegen
