// The whole compiler, in this process: front end, optimiser, code generator, with the library built in.
//
// Every function throws Error if the program is refused, and runs on a stack that is deep enough.
// Thread-safe.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string_view>

#include "code/compile.h"
#include "core/core.h"

namespace lazuli::compiler {

struct Options {
  // After "front", and after each pass of the optimiser.
  std::function<void(std::string_view step, const core::Program&)> after_core_step;
  std::function<void(std::string_view step)> after_code_step;
  size_t threads = 0;            // For LLVM. 0 chooses.
  std::string_view precompiled;  // From this build's precompile().
};

// The program as the code generator would get it.
std::unique_ptr<core::Program> to_core(const code::CompileRequest& request, const Options& options = {});

// Empty if the request is only for a check.
code::Executable to_executable(const code::CompileRequest& request, const Options& options = {});

// See codegen::precompile.
std::string precompile(const code::CompileRequest& request);

// Checks every definition of the library, used or not.
void check_library();
std::string describe_library();  // See desugar/front_end.h.

}  // namespace lazuli::compiler
