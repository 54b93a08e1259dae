// What the global heap notes in the headers of constructors and arrays. Collections keep marks, and no result
// depends on one.
#pragma once

#include <atomic>
#include <cstdint>

#include "code/abi.h"
#include "code/object.h"

namespace lazuli::graph {

enum class Mark : uint64_t {
  Named = uint64_t{1} << 48,     // Without this it has no entry in the directory.
  Sent = uint64_t{1} << 49,      // This node has copied it anonymously.
  Listed = uint64_t{1} << 50,    // See Listing. Only while a packet is being made.
  Surveyed = uint64_t{1} << 51,  // Thunks below it have had their chance to be evaluated ahead.
  Forced = uint64_t{1} << 52,    // Likewise, to be forced. See Note [Forcing].
  Piece = uint64_t{1} << 53,     // It has stood for a piece of a region. See Origins.
  Loose = uint64_t{1} << 54,     // A seal has been declined for what lies below it.
  Held = uint64_t{1} << 55,      // It has earned credit for a thunk that was being forced.
};

// Not for immediates. The constant data of blocks is read-only.
inline bool can_mark(Value object) { return object.header().has_marks() && object.bits >= abi::kBlocksEnd; }

// The rest are for objects that can be marked. Evaluators read headers meanwhile, so a change stores only the
// byte of the marks. One thread makes all changes, but for the hints.
inline bool has_mark(Header header, Mark mark) { return (header.bits & static_cast<uint64_t>(mark)) != 0; }

inline constexpr int kMarksByte = 6;

inline void change_marks(Value object, uint64_t set, uint64_t cleared) {
  const std::atomic_ref marks(reinterpret_cast<char8_t*>(object.object())[kMarksByte]);
  marks.store((marks.load(std::memory_order_relaxed) & ~(cleared >> 8 * kMarksByte)) | set >> 8 * kMarksByte,
              std::memory_order_relaxed);
}
inline void set_mark(Value object, Mark mark) { change_marks(object, static_cast<uint64_t>(mark), 0); }
// From any evaluator. The loop's own changes may undo it.
inline void add_hint(Value object, Mark mark) {
  std::atomic_ref(reinterpret_cast<uint8_t*>(object.object())[kMarksByte])
      .fetch_or(static_cast<uint64_t>(mark) >> 8 * kMarksByte, std::memory_order_relaxed);
}
inline void remove_hint(Value object, Mark mark) {
  std::atomic_ref(reinterpret_cast<uint8_t*>(object.object())[kMarksByte])
      .fetch_and(~(static_cast<uint64_t>(mark) >> 8 * kMarksByte), std::memory_order_relaxed);
}

}  // namespace lazuli::graph
