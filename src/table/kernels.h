// The loops over entries that call none of the program's functions. Each call handles about one block's
// worth, and keeps nothing, so the library passes a safe point between any two.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>

#include "table/entries.h"

namespace lazuli::table {

// How the entries of a draft follow each other. See lib/Lazuli/Table/Block.hs.
enum class Layout : uint8_t {
  kHashes,
  kPairs,  // A hash, and a value of one word.
  kSized,  // The tail's shape, the hash, and the tail.
};

struct Draft {
  std::span<const Word> words;
  Layout layout = Layout::kHashes;
};

// Entries with one key stay in their order, or else only one of them is kept.
enum class Repeats : uint8_t { kKeep, kDrop };

// The hashes rise.
void write_distinct(std::span<const Word> hashes, Allocate allocate);
void sort(Draft draft, Repeats repeats, Allocate allocate);
// Sorts the entries of all the pieces together.
void unite(std::span<const Entries> pieces, Repeats repeats, Allocate allocate);
// The same, keeping repeats, for two that are sorted.
void merge(std::span<const Entries, 2> pieces, Allocate allocate);

// See table/sieve.h. It may have no words.
void make_sieve(const Entries& entries, Allocate allocate);
struct Subtrahend {
  std::span<const Word> block;  // Packed or not, or else empty.
  std::span<const Word> sieve;
};
// Gives the one with an index. It need last only until the next call.
using Subtrahends = absl::FunctionRef<Subtrahend(size_t index)>;
// The entries whose keys are in none of so many others. All are sorted. The time grows with the entries,
// and at most by the logarithm with the others.
void subtract(const Entries& entries, size_t count, Subtrahends others, Allocate allocate);

// Groups them by the first `depth` bits of their hashes. The result lasts until this thread deals again.
Entries deal(Draft draft, int depth);

}  // namespace lazuli::table
