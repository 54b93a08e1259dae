// The contract between generated code and the evaluator. object.h has the layout of objects.
//
// Calls. Code runs on its task's own native stack, aligned to 8 bytes, in LLVM's `ghccc` convention: no
// register survives a call, and tail calls are jumps. Every function is `{i64, i64, i64} (i64 hp, i64...)`:
// it takes the allocation pointer and up to nine words, and returns the allocation pointer and up to two.
// Further words pass through Registers::spill, and are read before any other call. A frame has no frame
// pointer and holds no address of the stack, so a stack can be moved. Every call that is not a tail call has
// a Frame that lists its live Values.
//
// Entering. For a Value with tag 0, call the low 32 bits of its header with (hp, value). It returns a tagged
// Value. Any field, element or free variable may have tag 0, even one that was evaluated when it was stored,
// since a copy on another node may hold a placeholder there. Values on the stack stay evaluated.
//
// Registers. Each evaluator has its own, at the base of its thread's segment %gs.
//
// Thunks. A thunk's code reads its free variables, and claims the thunk by changing its header to
// Registers::blackhole: with a plain store if it lies in the private range, or else by Stub::TryClaim
// (thunk), in LLVM's `preserve_most` convention. If that gives 0, it ends with a tail call of Stub::Claim
// (hp, thunk). It computes its value and then, if the thunk is near and its header is Registers::updatable,
// stores the value in word 1 and *then* kIndirection as its header. Otherwise it ends with a tail call of
// Stub::Update (hp, thunk, value). Whoever looks for an Indirection loads the header first. See Note [Sharing
// thunks] in machine/waits.cc.
//
// Allocation. Objects are written at hp, which moves up, and the limit is checked afterwards. A safe point is
// `if (hp > Registers::heap_limit)` call Stub::Yield (hp); the load is volatile, since another thread may
// lower the limit. Code allocates at most kAllocationSlackBytes between safe points. After allocating, or
// calling the runtime, it passes one before it returns or calls other code. Stub::YieldAndReturn (hp, value)
// and Stub::Update serve as one in tail position. Every loop and every recursion passes a safe point.
//
// Logs. Spark pushes a cell {previous cell, a Value with tag 0, the stack pointer}, allocated at hp, on
// Registers::sparks. ArrayWrite and Stub::Update push {previous cell, the address of a slot of an object that
// is not near} on Registers::written. ArrayIndex may replace an Indirection in any array by its value, if
// that is not young, and logs nothing.
//
// Edens. Between any two calls, hp may be in the evaluator's nursery or in its eden: see Note [Edens].
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

#include "code/object.h"

namespace lazuli::abi {

// Fixed addresses below 2 GiB, so that code addresses fit in a header.
inline constexpr uint32_t kStubsAddress = 0x1000'1000;
inline constexpr uint32_t kBlocksAddress = 0x1001'0000;
inline constexpr uint32_t kBlocksEnd = 0x7000'0000;

// An object is young if its address and hp agree above the first of these bits, and *near* if they do above
// the second. While hp is in an eden only that is near, and otherwise all young objects are.
inline constexpr int kYoungShift = 35;
inline constexpr int kNearShift = 34;
inline constexpr int kNurseryPageShift = 21;
inline constexpr size_t kNurseryPages = 2048;
inline constexpr size_t kAllocationSlackBytes = size_t{64} << 10;
inline constexpr size_t kMaxInlineArrayLength = 256;  // A longer array is made by the runtime.
inline constexpr size_t kMaxInlineCopyLength = 16;    // The runtime's memcpy is quicker for more.
inline constexpr size_t kMaxInlineBytesLength = 256;  // For new bytes and for a copy.
inline constexpr size_t kArgumentRegisters = 9;
inline constexpr size_t kResultRegisters = 2;
inline constexpr size_t kMaxConstants = size_t{1} << 22;

struct alignas(128) Registers {
  std::atomic<uint64_t> heap_limit;
  uint64_t blackhole;  // The header that names the running task.
  // The job's top-level constants. The loader gives each a slot. An entry that is 0 is made by
  // Call::Constant.
  uint64_t* constants;
  std::atomic<uint64_t*> sparks;
  uint64_t* written;

  // No other thread can claim a thunk whose address, less private_from, is below private_bytes.
  uint64_t private_from;
  uint64_t private_bytes;
  // The same as `blackhole`, but 0 while the run is sampled: every claim and update then goes to the runtime.
  uint64_t updatable;

  // For the stubs and the runtime alone.
  uint64_t nurseries;
  // For each page from there on: one more than the evaluator to which it is private, or 0.
  const std::atomic<uint16_t>* page_owners;
  uint64_t task_stack;
  uint64_t system_stack;
  const void* handlers;
  uint64_t barrier;
  uint64_t next_code;
  const uint64_t* nursery_limit;
  std::atomic<bool> is_interrupted;

  // Spark stores 0 here: in heap_limit, to yield at the next safe point, or else in `unread`.
  std::atomic<void*> spark_signal;
  uint64_t unread;

  std::array<uint64_t, 256> spill;
  // For the stubs alone: Stub::TryClaim leaves the thunks of these codes to the runtime.
  std::array<uint32_t, 4> intercepted;
  uint64_t pars;  // Every Spark adds 1, whether or not it logs.
  // For the stubs alone: Stub::TryClaim needs no lock in a page that has this in page_owners.
  uint32_t own_pages;
  // For the stubs and the runtime alone: see Note [Edens].
  uint64_t deferred_header;  // What Stub::Update gives a thunk while hp is in an eden, and otherwise 0.
  uint64_t* deferred;        // A log like `written`, of the first slots of those thunks.
  std::atomic<bool> is_eden_wanted;  // Another evaluator waits for one of them.
  std::atomic<bool> has_sparks;      // Of this run, which have left the log.
};

enum class Stub : uint8_t {
  Runtime,
  Update,
  Indirection,
  Alias,
  Blocked,
  Force,
  Return,
  Barrier,
  Finished,
  Yield,
  YieldAndReturn,
  TryClaim,
  Claim,
  Continue,
  Deferred
};

inline constexpr uint32_t kStubBytes = 128;
constexpr uint32_t address(Stub stub) { return kStubsAddress + static_cast<uint32_t>(stub) * kStubBytes; }

inline constexpr Header kIndirection = Header::make(Kind::Indirection, address(Stub::Indirection), 1);
inline constexpr Header kCell = Header::make(Kind::Cell, address(Stub::Blocked), 2);
inline constexpr Header kAlias = Header::make(Kind::Alias, address(Stub::Alias), 1);

// Stub::Runtime takes (hp, call, a, b), returns one word, and may collect or switch tasks. A call below
// Constant is the Primitive of that number, whose 'p' arguments are tagged and whose Doubles pass as their
// bits.
enum class Call : uint16_t {
  // (slot, the header of its thunk, which has no free variables) gives the slot's Value, of any tag.
  Constant = 256,
  Yield,  // This and the rest are for the stubs alone.
  Blocked,
  Update,
  Finished,
  Claim,
  Count,
};

inline constexpr uint16_t kNoThunk = UINT16_MAX;

// What lies above a return address.
struct Frame {
  uint32_t words = 0;         // Up to the next return address.
  bool only_updates = false;  // Its one root is a blackhole, to be updated with the result, which it returns.
  uint16_t thunk = kNoThunk;  // The root that it will update, if it is a thunk's frame.
  std::span<const uint16_t> roots;  // Distinct word offsets; 0 is the word above the return address.
};

}  // namespace lazuli::abi
