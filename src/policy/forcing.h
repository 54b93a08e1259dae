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

// A value is judged by the first so many objects that it reaches, breadth-first, and by some ways down from
// those.
inline constexpr size_t kProbedObjects = 384;
inline constexpr size_t kDives = 8;
inline constexpr size_t kObjectsPerDive = 48;
inline constexpr size_t kProbedElements = 64;
inline constexpr size_t kLeastProbedThunks = 8;
inline constexpr size_t kManyProbedThunks = 32;  // It is worth forcing, however small.
// A tree whose thunks each hold so much of their own is being made of that, and so has an end.
inline constexpr int64_t kLeastHeldObjects = 512;
// Of the values of a kind that has been strict so often in a row, only one in so many is probed.
inline constexpr uint32_t kStrictPerProbe = 8;

// A unit of credit pays for one new object, and for so much time. It is about what a packet takes for one.
inline constexpr Duration kUnitTime = 125ns;
inline constexpr int64_t kUnitsPerThunk = 32;
inline constexpr int64_t kUnitsPerHeldObject = 8;
inline constexpr int64_t kMostHeldObjects = 256 << 10;
constexpr int64_t credit_units(int64_t held_objects) {
  return kUnitsPerThunk + held_objects * kUnitsPerHeldObject;
}
constexpr Duration credit_time(int64_t held_objects) { return credit_units(held_objects) * kUnitTime; }
// What a task begins with, and what it may save from one thunk for the next.
inline constexpr int64_t kFirstObjects = 1024;
inline constexpr Duration kFirstTime = 2ms;
inline constexpr int64_t kMostSavedObjects = 32 << 10;
inline constexpr Duration kMostSavedTime = 8ms;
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
