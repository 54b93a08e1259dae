// Ending tasks to free their memory.
//
// Note [Eviction]
// A blackhole has lost its variables, so the thunks of a task that is ended cannot be evaluated again, and
// they fail with Reason::Memory. That failure is no value: a search that meets it puts the node off, and a
// job whose `main` meets it starts again. So as few thunks as possible should fail. A hoarder is often inside
// some small shared thunk at the moment, and only its outer frames hold the hoard. So it is ended in rounds,
// from the outside in, and the frames that are spared go on as a task of their own if anything needs them.
// The largest goes through all its rounds before the next is touched, which may be a search's winner.
#pragma once

#include <optional>

#include "machine/machine.h"

namespace lazuli::machine {

// The last spares nothing. A major collection follows each.
inline constexpr int kEvictionRounds = 8;
// If ending so many in turn has not made room, the rest go together, to bound the collections.
inline constexpr int kLoneVictims = 3;

// An estimate, to say which task is the largest. It is as of the major collection before the last collection.
uint64_t held_bytes(const Machine& machine, TaskId id);

// Moves the frames that this round spares to a new weak task, if it spares any. The caller then fails the old
// one. Neither may be running.
std::optional<TaskId> spare_inner_frames(Machine& machine, TaskId id, int round);

}  // namespace lazuli::machine
