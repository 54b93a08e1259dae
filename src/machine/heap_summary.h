// Says what fills a heap, for the message of a job that has run out of memory.
#pragma once

#include <cstdint>
#include <string>

#include "machine/machine.h"

namespace lazuli::machine {

// Lines to end the message with, in which functions are place markers (code/code_place.h). Data does not
// record what made it, so the last line names the code at `running`, unless that is 0.
std::string summarise_heap(Machine& machine, uint32_t running);

}  // namespace lazuli::machine
