// The contract between a kernel's machine code, which src/wasm makes, and the Call that runs it. Change
// code::kBlockVersion with any change to it, or to the order of the imports in wasi.h.
//
//   | guard | native stack: see stack.h  | globals | Context | memory, open up to its size | closed |
//   '---------------------- kStackBytes, aligned ------------'---------- kReachBytes ---------------'
//
// Every function takes the address of the memory and a budget, and then its own parameters. An access adds
// two unsigned 32-bit numbers to that address, so it cannot leave kReachBytes, and needs no check.
//
// A function that calls takes its cost off the budget, and traps if that leaves less than nothing. The cost
// counts the values that it can hold, and is raised if its frame has over kFrameBytesPerCost for each. It is
// in the code, so a call traps at the same depth on every machine, and the stack cannot reach the guard.
//
// For all else, code writes a request and its words into the Context, and calls Context::suspend, which keeps
// every register. So does each loop, and each function that calls, while abi::Registers::heap_limit is 0.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace lazuli::kernel {

inline constexpr uint64_t kPageBytes = uint64_t{64} << 10;
inline constexpr uint64_t kMostPages = uint64_t{1} << 16;
inline constexpr uint64_t kReachBytes = (uint64_t{8} << 30) + kPageBytes;
inline constexpr uint64_t kStackBytes = uint64_t{1} << 30;  // Also in switch.S.
inline constexpr uint32_t kBudget = 1 << 23;
inline constexpr uint32_t kCostOfFrame = 8;
inline constexpr uint64_t kFrameBytesPerCost = 16;
// A call's arguments and return address take at most 8 more. The other half is for the last frame.
static_assert(kBudget * (kFrameBytesPerCost + 8) <= kStackBytes / 2);
inline constexpr size_t kMostGlobals = 1000;
// A longer copy or fill is a request, and is done in parts of this size.
inline constexpr uint32_t kPartBytes = 1 << 20;

enum class Trap : uint8_t {
  kAccess,
  kUnreachable,
  kDivision,
  kOverflow,
  kConversion,
  kIndirectCall,
  kDepth,
  kOwnStack,
};

enum class Request : uint8_t {
  kPause,
  kTrap,    // (Trap)
  kEnd,     // `_start` has returned.
  kGrow,    // (pages) gives what memory.grow does.
  kCopy,    // (to, from, bytes), all in range.
  kFill,    // (to, byte, bytes), likewise.
  kImport,  // This, plus its index in kImports. It gives an error number.
};

struct Context {
  std::array<uint64_t, kMostGlobals> globals;
  std::array<uint64_t, 9> words;  // A result replaces the first.
  uint64_t request;
  uint64_t memory_bytes;
  void* (*move)(void*, const void*, size_t);
  void* (*fill)(void*, int, size_t);
  void (*suspend)();
  // switch.S finds these two at the end.
  void* own_stack;
  void* host_stack;
};

// A kernel's block begins with a Head, and then its segments. Offsets are from there.
struct Head {
  static constexpr uint32_t kNoMaximum = UINT32_MAX;

  uint32_t entry_offset = 0;  // It sets the globals, and never returns.
  uint32_t first_pages = 0;
  uint32_t most_pages = kNoMaximum;  // The module's own.
  uint32_t segments = 0;
};

// What the memory holds at first, all within its first pages.
struct Segment {
  uint32_t address = 0;
  uint32_t offset = 0;
  uint32_t bytes = 0;
};

}  // namespace lazuli::kernel
