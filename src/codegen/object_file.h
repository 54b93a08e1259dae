// Splits LLVM's ELF output, which has a section for each function, into the machine code of each procedure.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "codegen/flat.h"
#include "codegen/machine_code.h"

namespace lazuli::codegen {

// Throws Error if the code needs something that a block cannot hold, such as a call of the C library.
std::vector<MachineCode> read_object_file(std::string_view bytes,
                                          std::span<const Procedure* const> procedures);

}  // namespace lazuli::codegen
