// Which lazy values are evaluated to their ends before they move, and what that may cost. See Note [Forcing]
// and Note [Hints].
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

inline Hint kForcing{"forcing"};
// The results of sparks are forced too, before they are written back.
inline Hint kForcingResults{"forcing_results"};

// A value is judged by the first so many objects that it reaches, breadth-first.
inline constexpr size_t kProbedObjects = 768;
inline constexpr size_t kProbedElements = 64;
inline constexpr size_t kLeastProbedThunks = 8;
inline constexpr size_t kManyProbedThunks = 32;  // It is worth forcing, however small.
// Of the values of a kind that has been strict so often in a row, only one in so many is probed.
inline constexpr uint32_t kStrictPerProbe = 8;

// A unit of credit pays for one new object, and for so much time. It is about what a packet takes for one.
inline constexpr Duration kUnitTime = 125ns;
inline constexpr int64_t kUnitsPerThunk = 32;
inline constexpr int64_t kUnitsPerHeldObject = 4;
inline constexpr int64_t kFirstUnits = 16 << 10;
inline constexpr int64_t kMostUnits = 128 << 10;
// For one run, since the process may have been set aside.
inline constexpr Duration kMostChargedTime = 1500us;

// A region may have a few exits.
inline constexpr uint64_t kFreeMisses = 4;
inline constexpr uint64_t kThunksPerMiss = 512;
inline constexpr size_t kLimitPerForced = 32;

inline constexpr Duration kForcingInterval = 1ms;
// Nothing waits for longer than this for tasks that do not run.
inline constexpr Duration kForcingPatience = 100ms;

}  // namespace lazuli::policy
