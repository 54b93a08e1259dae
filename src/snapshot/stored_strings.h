// Which strings of a part are files of stored data: see Note [Stored data]. If a restored node did not know,
// it would send its string to the others, and each would keep one copy for every node. The calls need the
// evaluators stopped.
//
// A string that maps its node's copy is not written: the part names its file, and its host maps that.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "snapshot/heap_loader.h"
#include "snapshot/heap_writer.h"

namespace lazuli::snapshot {

// The size of each, by its number in machine::InputPiece.
using Files = std::map<uint64_t, uint64_t>;

// These two are called once the heap has been traced.
std::string write_files(const HeapWriter& writer);
std::string write_stored_strings(machine::Machine& machine, HeapWriter& writer);
// These two throw Error on malformed bytes.
Files read_files(std::string_view bytes);
void load_stored_strings(machine::Machine& machine, std::string_view bytes, const LoadedHeap& loaded);
// Before the heap is loaded. Throws OutOfMemory unless the node has given a copy of each.
void map_files(machine::Machine& machine, const Files& files);

}  // namespace lazuli::snapshot
