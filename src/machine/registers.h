// Each evaluator's registers, which serve every machine of the process, and the stubs. Thread-safe.
#pragma once

#include <cstdint>
#include <string_view>

#include "code/abi.h"

// Runs `stub` with (hp, value) on `stack`, until the runtime's handler ends the run.
extern "C" void lazuli_enter(uint64_t* stack, uint64_t* hp, uint64_t value, uint64_t stub);

namespace lazuli::machine {

// Safe in a signal handler.
abi::Registers& registers(size_t evaluator);
// Their machine code, which stacks return into.
std::string_view stubs();
// Makes them those that generated code uses on this thread. Throws Error.
void install(abi::Registers& registers);

}  // namespace lazuli::machine
