// Runs LLVM. A procedure's machine code does not depend on what is compiled with it.
//
// Each thread needs its own Backend.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "codegen/flat.h"
#include "codegen/machine_code.h"

namespace llvm {
class LLVMContext;
class Module;
class TargetMachine;
}  // namespace llvm

namespace lazuli::codegen {

// They have been through the passes and extract_symbols.
using Batch = std::span<const Procedure* const>;

class Backend {
 public:
  Backend();
  Backend(const Backend&) = delete;
  Backend& operator=(const Backend&) = delete;
  ~Backend();

  std::vector<MachineCode> compile(Batch procedures);

  // For people. Both also run LLVM's verifier.
  std::string optimised_ir(Batch procedures);
  std::string assembly(Batch procedures);

 private:
  std::unique_ptr<llvm::Module> build(Batch procedures);

  std::unique_ptr<llvm::LLVMContext> context_;
  std::unique_ptr<llvm::TargetMachine> machine_;
};

}  // namespace lazuli::codegen
