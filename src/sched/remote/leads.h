// The earliest spare spark of each node that this one has lately heard from (see Note [Ranks]). In a search
// that may stop early, every request and answer tells of its sender's. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"
#include "net/peer.h"
#include "policy/stealing.h"
#include "sched/local/rank.h"

namespace lazuli::sched {

class Leads {
 public:
  void hear(const net::Peer& node, Rank rank, Time now) {
    forget(node);
    if (leads_.size() == policy::kMaxLeads) leads_.erase(leads_.begin());
    leads_.push_back({node, std::move(rank), now});
  }
  void forget(const net::Peer& node) {
    std::erase_if(leads_, [&](const Lead& lead) { return lead.node == node; });
  }

  // Of those heard since then, the node with the earliest spark, if that comes before `rank`.
  [[nodiscard]] std::optional<net::Peer> best(const Rank& rank, Time since) const {
    const Lead* found = nullptr;
    for (const Lead& lead : leads_) {
      if (lead.heard_at >= since && lead.rank.is_before(found == nullptr ? rank : found->rank)) found = &lead;
    }
    return found == nullptr ? std::nullopt : std::optional(found->node);
  }

 private:
  struct Lead {
    net::Peer node;
    Rank rank;
    Time heard_at;
  };

  std::vector<Lead> leads_;  // The oldest first.
};

}  // namespace lazuli::sched
