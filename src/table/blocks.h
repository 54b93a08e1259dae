// The kernels, for blocks in the heap. Under heap::Heap::Access. `blocks` is an array of them.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "heap/heap.h"
#include "table/runs.h"

namespace lazuli::table {

// Copies the Bytes that a Remote stands for, if they are whole on this node's disk, and leaves them there.
using Peek = std::function<bool(Value remote, std::vector<Word>& words)>;

// The lengths of the Bytes that stand for no block. Lazuli.Table.Block has the same numbers.
enum class Refusal : uint8_t { kNotHere, kTooHeavy };
// A lasting block starts old, so that no collection has to copy it, or to wait for its pages.
enum class Life : uint8_t { kUnknown, kLasting };

std::span<const Word> words_of(Value bytes);
// Nothing if a block has left the heap since the caller entered it.
std::optional<Runs> runs_of(Value blocks);

Value make_block(heap::Heap& heap, Life life, absl::FunctionRef<void(Allocate)> kernel);
Value refuse(heap::Heap& heap, Refusal refusal);

// These two give the block itself if it is as it should be.
Value pack_block(heap::Heap& heap, Value block);
Value unpack_block(heap::Heap& heap, Value block);

// The result is never packed.
Value unite_overlap(heap::Heap& heap, const Overlap& overlap, Repeats repeats);
Value unite_blocks(heap::Heap& heap, Value blocks, Zone zone, Repeats repeats);
// After the first block come the others, each with its sieve, or with an immediate if it has none.
// Those are read once in a round, so any that are on the disk stay there.
Value subtract_blocks(heap::Heap& heap, Value blocks, const Peek& peek);

}  // namespace lazuli::table
