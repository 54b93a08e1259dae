// What a node takes of a worker's counters. It ends a worker that gives more.
#pragma once

#include <cstddef>

#include "worker/run.pb.h"

namespace lazuli::worker {

inline constexpr int kMaxNotes = 4;
inline constexpr size_t kMaxNoteBytes = size_t{64} << 10;
inline constexpr size_t kMaxNameBytes = 512;
inline constexpr size_t kMaxCounters = 256;
inline constexpr size_t kMaxPlaces = size_t{1} << 16;

// Cuts down the parts whose size the program or the operator decides.
void keep_to_limits(wire::Tally& tally);

}  // namespace lazuli::worker
