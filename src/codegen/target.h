// LLVM's code generator, as it is set up for blocks. Each thread needs its own machine.
#pragma once

#include <memory>
#include <string>

namespace llvm {
class Module;
class TargetMachine;
}  // namespace llvm

namespace lazuli::codegen {

std::unique_ptr<llvm::TargetMachine> make_target_machine();
// Throws Error.
void verify(const llvm::Module& module);
// An object file, or else assembly.
std::string write_code(llvm::TargetMachine& machine, llvm::Module& module, bool as_text);

}  // namespace lazuli::codegen
