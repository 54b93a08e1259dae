// Which node owns each shard of a table. See Note [Policies].
//
// At first each node owns one stretch of hashes, in the order of their places. So a shard's halves stay where
// it was, and what is posted to a node is one slice. When the nodes' shares change, as few shards move as
// can.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

// A small round stays on its maker's node.
inline Hint kLocalRounds{"local_rounds"};

// A node whose sources have ended takes over some of a slower one.
inline Hint kSharedSources{"shared_sources"};

// See Note [Spares].
inline Hint kSpares{"spares"};

struct TableRound {
  size_t shards = 0;
  Duration spark_age = Duration::max();  // Of the task that makes it, unless that is `main`.
  Duration waiting_work{};               // In the sparks that wait on its node.
  bool is_demanded = false;              // `main` waits for it, and may never need those.
};

// Whether a round has owners beyond its maker's node. Where each of many sparks makes modest tables, the
// nodes have work enough, and an exchange would only add its cost.
bool spreads(const TableRound& round);

// Whether a node whose sources have taken so long should look for more.
bool offers_help(Duration took);

struct SourcesLeft {
  size_t begun = 1;
  size_t waiting = 0;
  Duration so_far{};
};

// How many of those that wait should go to a node that has none.
size_t sources_to_share(const SourcesLeft& left);

// Each shard's end asks for a pause, which waits for every thread's kernel, and sends the maker a message.
// While every thread has another shard to run, nothing needs its result.
Duration gap_between_pauses(Duration since_posting, size_t waiting_tasks, size_t threads);

// Gives each shard's place in the roster, from each place's share. `earlier` is an earlier answer, or empty.
// Both numbers of shards are powers of two.
std::vector<size_t> owners(size_t shards, std::span<const double> shares,
                           std::span<const size_t> earlier = {});

}  // namespace lazuli::policy
