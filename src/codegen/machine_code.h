// One procedure's machine code, before it is linked into a block.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "code/block.h"

namespace lazuli::codegen {

inline constexpr uint32_t kProcedureAlignment = 32;  // That of the constants of vector loops.

// The linker adds the value of a target to what the bytes hold at `offset`.
struct Fixup {
  enum class Form : uint8_t { Absolute32, Absolute64, Relative32 };
  enum class Target : uint8_t { Self, Symbol, Stub };
  uint32_t offset = 0;
  Form form = Form::Absolute32;
  Target target = Target::Self;
  uint32_t index = 0;  // In the list from extract_symbols, or an abi::Stub.
};

struct MachineCode {
  std::string bytes;  // Instructions, then their jump tables and constants.
  std::vector<Fixup> fixups;
  std::vector<code::CallSite> call_sites;

  [[nodiscard]] std::string serialise() const;
  static MachineCode parse(std::string_view bytes);
};

}  // namespace lazuli::codegen
