// Tells the thunks whose evaluations can differ. Thread-safe.
//
// Note [Varying thunks]
// A spark of `minimise` reports how far it got, which depends on timing. It has one reader, and every report
// is true. But an address names one value for ever, so no address may lead to two of its evaluations:
//
//   - it is never copied, evaluated ahead or lent along with another;
//   - each loan of it goes by a new address, as does each offer after a restore;
//   - its placeholder gives up its address before any repair, and when a reply leaves the value still to
//   come.
//
// Such a thunk has a mark among its variables: see Lazuli.Search.Board. Any other that has that very number
// is treated alike, which only costs time. So is the anchor of an IVar, which must stay where it is.
#pragma once

#include <algorithm>
#include <cstdint>

#include "code/object.h"

namespace lazuli::graph {

inline constexpr int64_t kVaryingMark = 0x3b'91c5'27e0'd64f;

// `header` is what the object has, or had just now.
inline bool is_varying(Value object, Header header) {
  if (header.kind() != Kind::Thunk) return false;
  const uint64_t* const raws = object.object() + 1 + header.pointers();
  return std::any_of(raws, raws + header.raws(), [](const uint64_t& word) {
    return __atomic_load_n(&word, __ATOMIC_RELAXED) == uint64_t{kVaryingMark};
  });
}

}  // namespace lazuli::graph
