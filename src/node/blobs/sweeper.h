// Deletes from the vault the files of jobs that have no more use for them. Every node does, and the more
// that share it, the more seldom. On the loop's thread.
#pragma once

#include "node/blobs/vault.h"
#include "store/node_link.h"

namespace lazuli::node {

class Sweeper {
 public:
  Sweeper(Vault& vault, store::NodeLink& store, uint64_t seed) : vault_(vault), store_(store), seed_(seed) {}

  // Returns when to call it again.
  Time step(Time now) {
    constexpr Duration kIntervalPerNode = 3s;
    constexpr ptrdiff_t kMostIfOwn = 20;
    if (!vault_.exists()) return kNever;
    if (now < next_) return next_;
    const Duration interval =
        kIntervalPerNode *
        (1 + std::min(std::ssize(store_.members()), vault_.is_shared() ? PTRDIFF_MAX : kMostIfOwn));
    const bool is_first =
        std::exchange(next_, now + interval / 2 + Duration(seed_ % (interval / 2).count())) == Time{};
    if (!is_first) vault_.list_jobs(std::bind_front(&Sweeper::sweep, this));
    return next_;
  }

 private:
  void sweep(const std::vector<Hash>& jobs) {
    for (const Hash& job : jobs) store_.if_snapshots_are_unused(job, [this, job] { vault_.remove_all(job); });
  }

  Vault& vault_;
  store::NodeLink& store_;
  uint64_t seed_;
  Time next_{};
};

}  // namespace lazuli::node
