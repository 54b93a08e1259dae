// Note [Rows]
// A sweep is one job's record, with a list of rows. Each row is a job that has no record of its own: it has
// the sweep's, with the row's words after the arguments. Its lease, outcome, chunks and snapshots lie in its
// own folder, as any job's do. Two of the sweep's records speak for its rows:
//
//     the outcome     is that of every row that has none. Only cancelling it, or its user's quota, writes one
//     the tombstone   removes the rows' folders too
//
// Nothing says that a sweep has ended: that is worked out from its rows. So whichever records a backup or a
// loss leaves, a row either has an outcome or will run.
//
// An id tells which sweep and row it names, so nothing has to be looked up for that:
//
//     24 bytes of the hash that would be a job's id | "Sweep" | the row in 3 big-endian bytes, or 0
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "base/hash.h"

namespace lazuli::store {

inline constexpr std::string_view kSweepMark = "Sweep";
inline constexpr size_t kRowNumberBytes = 3;
// All the ids of one sweep have these in common.
inline constexpr size_t kSweepPrefixBytes = sizeof(Hash) - kRowNumberBytes;

inline bool has_sweep_mark(const Hash& id) {
  return id.view().substr(0, kSweepPrefixBytes).ends_with(kSweepMark);
}

// From 1, and 0 for what is no row.
inline uint32_t row_number(const Hash& id) {
  if (!has_sweep_mark(id)) return 0;
  uint32_t number = 0;
  for (size_t i = kSweepPrefixBytes; i < sizeof(Hash); ++i) number = number << 8 | id.bytes.at(i);
  return number;
}

inline bool is_row(const Hash& id) { return row_number(id) != 0; }
inline bool is_sweep(const Hash& id) { return has_sweep_mark(id) && !is_row(id); }

inline Hash row_id(Hash sweep, uint32_t number) {
  for (size_t i = sizeof(Hash); i-- > kSweepPrefixBytes; number >>= 8) sweep.bytes.at(i) = number & 0xff;
  return sweep;
}

inline Hash sweep_id(Hash hash) {
  std::ranges::copy(kSweepMark, hash.bytes.begin() + kSweepPrefixBytes - kSweepMark.size());
  return row_id(hash, 0);
}

// The folder that has the job's record, and its tombstone: a row's sweep, or else the job itself.
inline Hash submission_of(const Hash& id) { return is_row(id) ? row_id(id, 0) : id; }

// For tables of jobs. The usual hash reads only an id's start, which a sweep's rows share.
struct JobIdHash {
  size_t operator()(const Hash& id) const {
    constexpr uint64_t kOddConstant = 0x9e3779b97f4a7c15;
    return id.prefix() + kOddConstant * row_number(id);
  }
};

}  // namespace lazuli::store
