// Which node owns each shard of a table. See Note [Policies].
//
// The nodes that a run began with own equal stretches of hashes, so a shard's halves stay where it was, and
// what is posted to a node is one slice. A later node takes its share evenly from all, and an absent node's
// share goes evenly to all. Neither moves any other shard.
#pragma once

#include <cstddef>
#include <vector>

namespace lazuli::policy {

// Gives each shard's place in the roster, which is one that is able. One place at least must be. The first
// `founders` places are the run's first nodes, and `shards` is a power of two.
std::vector<size_t> owners(size_t shards, size_t founders, const std::vector<bool>& is_able);

}  // namespace lazuli::policy
