#include "codegen/target.h"

#include <llvm/IR/BuiltinGCs.h>
#include <llvm/IR/LegacyPassManager.h>
#include <llvm/IR/PassTimingInfo.h>
#include <llvm/IR/Verifier.h>
#include <llvm/MC/TargetRegistry.h>
#include <llvm/Support/CommandLine.h>
#include <llvm/Support/TargetSelect.h>
#include <llvm/Target/TargetMachine.h>

#include <array>

#include "base/error.h"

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

}  // namespace

std::unique_ptr<llvm::TargetMachine> make_target_machine() {
  llvm::TargetOptions options;
  options.FunctionSections = true;
  options.AllowFPOpFusion = llvm::FPOpFusion::Strict;
  // The medium model lets a header be a symbol of 64 bits, and leaves all other addresses at 32.
  return std::unique_ptr<llvm::TargetMachine>(
      x86().createTargetMachine(kTriple, kProcessor, "", options, llvm::Reloc::Static,
                                llvm::CodeModel::Medium, llvm::CodeGenOptLevel::Default));
}

void verify(const llvm::Module& module) {
  std::string problems;
  llvm::raw_string_ostream out(problems);
  if (llvm::verifyModule(module, &out)) throw Error("the compiler made invalid LLVM IR: {}", problems);
}

std::string write_code(llvm::TargetMachine& machine, llvm::Module& module, bool as_text) {
  llvm::SmallString<0> bytes;
  llvm::raw_svector_ostream out(bytes);
  llvm::legacy::PassManager passes;
  const auto type = as_text ? llvm::CodeGenFileType::AssemblyFile : llvm::CodeGenFileType::ObjectFile;
  LAZULI_CHECK(!machine.addPassesToEmitFile(passes, out, nullptr, type));
  passes.run(module);
  llvm::reportAndResetTimings();  // If LAZULI_LLVM_OPTIONS has -time-passes.
  return std::string(bytes);
}

}  // namespace lazuli::codegen
