// What the global heap notes in the headers of constructors and arrays. Collections keep marks, and no result
// depends on one.
#pragma once

#include <cstdint>

#include "code/abi.h"
#include "code/object.h"

namespace lazuli::graph {

enum class Mark : uint64_t {
  Named = uint64_t{1} << 48,     // Without this it has no entry in the directory.
  Sent = uint64_t{1} << 49,      // This node has copied it anonymously.
  Listed = uint64_t{1} << 50,    // See Listing. Only while a packet is being made.
  Surveyed = uint64_t{1} << 51,  // Thunks below it have had their chance to be evaluated ahead.
};

// Not for immediates. The constant data of blocks is read-only.
inline bool can_mark(Value object) { return object.header().has_marks() && object.bits >= abi::kBlocksEnd; }

// Both are for objects that can be marked.
inline bool has_mark(Header header, Mark mark) { return (header.bits & static_cast<uint64_t>(mark)) != 0; }
inline void set_mark(Value object, Mark mark) { *object.object() |= static_cast<uint64_t>(mark); }

}  // namespace lazuli::graph
