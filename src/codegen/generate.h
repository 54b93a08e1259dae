// The code generator: Core to blocks. It accepts any valid Core, optimised or not. docs/compiler.md has the
// steps.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "code/executable.h"
#include "core/core.h"

namespace lazuli::codegen {

struct Options {
  size_t threads = 0;  // 0 is one for each core, up to a limit.
  std::filesystem::path cache_folder;
  std::string cache_version;  // Names this build of the compiler. Code that another made is not used.
  std::function<void(std::string_view step)> after_step;
  std::string_view precompiled;  // From this build's precompile().
};

// The same program always gives the same bytes. Changes the program, and recurses as deeply as its
// expressions nest. Throws Error if something is too large.
code::Executable generate(core::Program& program, const Options& options = {});

// The machine code of a program's procedures, in a form that spares generate() from compiling them again.
std::string precompile(core::Program& program);

enum class Listing : uint8_t { Flat, Llvm, Assembly };

// For people: the procedures whose names contain `filter`, at one of the steps.
std::string list(core::Program& program, Listing listing, std::string_view filter);

}  // namespace lazuli::codegen
