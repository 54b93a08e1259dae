// Says what fills a heap, for profiles and for the message of a job that has run out of memory.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "machine/machine.h"

namespace lazuli::machine {

// Bytes by what they hold, in words with markers (code/code_place.h). It has only the largest parts.
std::map<std::string, size_t> profile_heap(const heap::Heap& heap);

// Lines to end the message with, with markers likewise. Data does not
// record what made it, so the last line names the code at `running`, unless that is 0.
std::string summarise_heap(Machine& machine, uint32_t running);

}  // namespace lazuli::machine
