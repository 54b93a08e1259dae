// A Failure object stands where a value would have been. Whoever enters it fails with it.
#pragma once

#include <cstdint>
#include <string_view>

#include "code/abi.h"
#include "heap/heap.h"

namespace lazuli::machine {

enum class Reason : uint8_t {
  Error,   // The program's own: the same wherever it is evaluated.
  Loop,    // Likewise: a value depends on itself.
  Lost,    // The cluster's: the value may be had another way.
  Memory,  // The cluster's: an object was too large.
  Exit,    // No failure: `main` has ended itself.
};

inline constexpr std::string_view kLoopMessage = "<<loop>>";

inline Value make_failure(heap::Heap& heap, Reason reason, std::string_view message) {
  const Value failure = heap.allocate(
      Header::make(Kind::Failure, abi::address(abi::Stub::Blocked), 1, 0, static_cast<uint32_t>(reason)));
  failure.pointer(0) = heap.make_bytes(message);
  return failure;
}

inline bool is_failure(Value value) { return !value.is_evaluated() && value.kind() == Kind::Failure; }
inline Reason reason_of(Value failure) { return static_cast<Reason>(failure.header().extra()); }
inline std::string_view message_of(Value failure) { return failure.pointer(0).bytes(); }

}  // namespace lazuli::machine
