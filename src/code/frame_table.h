// The table behind abi::frame_at, which the loader fills. It shadows the code with one number for every four
// bytes, so a look-up is two loads. One thread may add frames while others look up those of
// code that has run.
#pragma once

#include <cstdint>

#include "code/block.h"

namespace lazuli::code {

// Throws Error if its address space cannot be reserved.
void add_frame(uint32_t image_address, const CallSite& site);
void clear_frames();

}  // namespace lazuli::code
