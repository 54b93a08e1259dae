// Where a spark should run, and when. docs/scheduling.md has the reasons. See Note [Policies].
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"

namespace lazuli::policy {

// The index of the node that a spark should go to, given how many bytes of its input each has. It stays
// unless one has more than are `here`, and a good part of all.
std::optional<size_t> best_home(std::span<const size_t> bytes, size_t here);

// How many objects of input a spark may take away from its data, if it should run for `each`, its list takes
// its node's threads so many `turns`, and a thief has wanted it for `wait`.
size_t affordable_objects(Duration each, size_t turns, Duration wait);

// Gives a node to each spark of a list. `homes` are the nodes that have their inputs, as indices into
// `widths`, which are the nodes' threads. Sparks move only off a node that would make the round much longer.
std::vector<size_t> even_out(std::span<const size_t> homes, std::span<const size_t> widths);

// Of one kind of spark, on one node.
struct Stall {
  size_t tasks = 0;         // That wait for an input.
  size_t width = 1;         // The node's threads.
  size_t extra_starts = 0;  // While all threads' worth have waited, since a task of the kind last ended.
  Duration each{};          // Zero if unknown.
};

// How long after the last one the next spark of that kind may start.
Duration stall_delay(const Stall& stall);

}  // namespace lazuli::policy
