// Where in a job's code a node was, in a form that is alike on every node.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "code/executable.h"
#include "code/object.h"

namespace lazuli::code {

// The start of the block's hash, and an offset. 0 for an address outside the mapped blocks.
uint64_t place_in_code(uint32_t address);

// The top-level function there, such as "Main.search", or an empty name.
std::string function_at(uint64_t place, const Executable& executable);

// The local function there, or the library function that was inlined there, or an empty name.
std::string local_function_at(uint64_t place, const Executable& executable);

// Stands for the function at an address, in a message from a node that may not have the names.
std::string place_marker(uint32_t address);
// Likewise for the values of constructors that have this header.
std::string shape_marker(Header header);
// Replaces both kinds of marker.
std::string name_places(std::string_view message, const Executable& executable);

}  // namespace lazuli::code
