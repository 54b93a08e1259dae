// Kernels for hashes without tails, which most of a search's time goes to.
#pragma once

#include <cstdint>
#include <span>

#include "table/entries.h"

namespace lazuli::table {

// The different hashes of all the pieces, rising. Both rooms hold as many as the pieces have, and the result
// is in the first.
std::span<Word> sort_distinct(std::span<const Entries> pieces, Word* room, Word* spare_room);

// Sets the byte of each of `ours` that `theirs` has too. Both rise, and `theirs` has no repeats.
void mark_common(std::span<const Word> ours, std::span<const Word> theirs, uint8_t* marks);

}  // namespace lazuli::table
