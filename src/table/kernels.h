// The loops over entries that call none of the program's functions. Each call handles about one block's
// worth, and keeps nothing, so the library passes a safe point between any two.
//
// A result lies in the calling thread's scratch space, and in the inputs, until that thread's next call.
#pragma once

#include <cstdint>
#include <span>

#include "table/entries.h"

namespace lazuli::table {

// How the entries of a draft follow each other. See lib/Lazuli/Table/Block.hs.
enum class Layout : uint8_t {
  kHashes,
  kPairs,  // A hash, and a value of one word.
  kSized,  // (words of the tail) << 32 | (words of its key), the hash, and the tail.
};

struct Draft {
  std::span<const Word> words;
  Layout layout = Layout::kHashes;
};

// Entries with one key stay in their order, or else only one of them is kept.
enum class Repeats : uint8_t { kKeep, kDrop };

BlockWriter sort(Draft draft, Repeats repeats);
// Groups them by the first `depth` bits of their hashes.
Entries deal(Draft draft, int depth);
// Sorts the entries of all the pieces together.
BlockWriter unite(std::span<const Entries> pieces, Repeats repeats);
// The entries whose keys are in none of the others. Each argument is sorted. The time grows with the first,
// and only by the logarithm with the others.
BlockWriter subtract(const Entries& entries, std::span<const Entries> others);

}  // namespace lazuli::table
