// Runs the compiler, `lazuli-compile`, as a child process with limits on its time and memory. Thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>

#include "base/time.h"
#include "code/executable.h"

namespace lazuli::code {

struct SourceFile {
  std::string file_name;  // For messages. A name that ends in ".lhs" marks a literate file.
  std::string text;
};

struct CompileRequest {
  SourceFile main;
  std::map<std::string, SourceFile> modules;  // By module name: all that are imported, except the library's.
  bool check_only = false;                    // `main` is any module, and no code is made.
  bool optimise = true;
  bool is_trusted = false;  // It is the caller's own, so the compiler need not be confined.
  // Empty for none. Compilers may share one. Its contents are trusted, so only a trusted request uses it.
  std::filesystem::path cache_folder;
  std::map<std::string, std::string> kernels;  // WebAssembly modules, by name.
  int64_t seed = 0;                            // Of the global generator.

  [[nodiscard]] std::string serialise() const;
  static CompileRequest parse(std::string_view bytes);
};

struct CompileLimits {
  Duration time = 300s;  // In which the child has had a processor. A pause of it does not count.
  size_t memory_bytes = size_t{8} << 30;      // Resident.
  const std::atomic<bool>* cancel = nullptr;  // Setting it ends the child, with Status::Unavailable.
};

struct CompileResult {
  enum class Status : uint8_t {
    Compiled,
    Refused,      // The program is wrong.
    OverLimit,    // It took too much time or memory.
    Crashed,      // It crashed a compiler that works on other programs.
    Unavailable,  // The compiler could not be run, or was stopped from outside. Trying again may work.
  };
  Status status = Status::Unavailable;
  std::string error;      // For the user, unless Compiled.
  Executable executable;  // Empty after a check.

  [[nodiscard]] bool ok() const { return status == Status::Compiled; }

  [[nodiscard]] std::string serialise() const;
  static CompileResult parse(std::string_view bytes);
};

// $LAZULI_COMPILER, or else `lazuli-compile` beside the running program.
std::filesystem::path compiler_path();
// Differs between any two builds of a compiler. Throws Error if it cannot be read.
Hash version_of(const std::filesystem::path& compiler);

// Blocks until the child has ended.
CompileResult compile(const CompileRequest& request, const CompileLimits& limits = {});

}  // namespace lazuli::code
