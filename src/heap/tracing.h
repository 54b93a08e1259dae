// What the collector's two files share: how threads read and write a heap that is half collected.
#pragma once

#include <cstddef>
#include <cstdint>

#include "code/object.h"
#include "heap/arena.h"

namespace lazuli::heap {

inline constexpr size_t kPlainWords = 32;  // The most that takes the quick path.
inline constexpr Header kBusy{0};
static_assert(kBusy.kind() == Kind::Forwarded);

// A set, with a bit for each.
using Kinds = uint32_t;
constexpr Kinds kinds(auto... members) { return (... | (Kinds{1} << static_cast<int>(members))); }
constexpr bool is_of(Kinds set, Header header) { return (set >> static_cast<int>(header.kind()) & 1) != 0; }

// Other threads may be using the same word. On this processor these are plain moves.
inline uint64_t load(const uint64_t& word) { return __atomic_load_n(&word, __ATOMIC_SEQ_CST); }
inline void store(uint64_t& word, uint64_t bits) { __atomic_store_n(&word, bits, __ATOMIC_RELEASE); }
inline uint64_t load_relaxed(const uint64_t& word) { return __atomic_load_n(&word, __ATOMIC_RELAXED); }

template <bool kShared>
bool replace(uint64_t& word, uint64_t expected, uint64_t bits) {
  if (kShared) return __sync_bool_compare_and_swap(&word, expected, bits);
  word = bits;
  return true;
}

inline bool is_marked(const Arena::Tables& tables, const uint64_t* object) {
  return (load_relaxed(tables.mark_word(object)) >> Arena::Tables::mark_index(object) & 1) != 0;
}

// Marks those of an object's words that share a word of marks with its first. Fails if another thread has.
template <bool kShared>
bool try_mark(const Arena::Tables& tables, const uint64_t* object, size_t words) {
  uint64_t& word = tables.mark_word(object);
  const size_t index = Arena::Tables::mark_index(object);
  const uint64_t bits = ~uint64_t{0} >> (Arena::kMarksPerWord - words) << index;
  for (;;) {
    const uint64_t before = load_relaxed(word);
    if (kShared && (before & bits) != 0) return false;
    if (replace<kShared>(word, before, before | bits)) return true;
  }
}

// Marks the words that try_mark() leaves out.
inline void mark_rest(const Arena::Tables& tables, const uint64_t* object, size_t words) {
  for (size_t at = Arena::kMarksPerWord - Arena::Tables::mark_index(object); at < words;
       at += Arena::kMarksPerWord)
    try_mark<true>(tables, object + at, std::min(words - at, Arena::kMarksPerWord));
}

inline Value* odd(Value* slot) {
  return reinterpret_cast<Value*>(reinterpret_cast<uintptr_t>(slot) +
                                  1);  // NOLINT(performance-no-int-to-ptr)
}
inline bool is_odd(const Value* slot) { return reinterpret_cast<uintptr_t>(slot) % 2 != 0; }

}  // namespace lazuli::heap
