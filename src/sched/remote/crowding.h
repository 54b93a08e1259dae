// Notices when a node shares its core with many others. Sparks that it took would then get no more processor
// time than where they are, and moving them would use some. So it rests from stealing, and leaves the cores
// to the nodes that have work. At a job's start such nodes come in by turns, as many at a time as there are
// cores, so that thieves do not hold up the job's code on its way. Not thread-safe.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"
#include "policy/stealing.h"
#include "sched/members/roster.h"
#include "sched/remote/core_meter.h"

namespace lazuli::sched {

class Crowding {
 public:
  // Other delays, such as a page fault or a pause, must not cause a rest where there are cores enough.
  void set_roster(const Roster& roster, const net::Peer& self, size_t cores) {
    const std::vector<net::Peer> here = roster.on_machine_of(self);
    is_possible_ = policy::kCrowding.applies(here.size() / policy::kCrowdedNodesPerCore > cores);
    if (!is_possible_ || std::exchange(has_had_turn_, true)) return;
    const auto is_earlier = [&](const net::Peer& peer) {
      return roster.place_of(peer) < roster.place_of(self);
    };
    first_rest_ =
        policy::kCrowdedTurn * (std::ranges::count_if(here, is_earlier) / static_cast<int64_t>(cores));
  }

  void step(const std::optional<CoreUse>& use, Time now) {
    if (first_rest_ > 0ns) rests_until_ = now + std::exchange(first_rest_, 0ns);
    if (is_possible_ && use && use->wanted > policy::kCrowdedNodesPerCore * use->had)
      rests_until_ = now + std::min(policy::kRestPerWait * use->wanted, policy::kLongestRest);
  }

  [[nodiscard]] Time rests_until() const { return rests_until_; }

 private:
  bool is_possible_ = false;
  bool has_had_turn_ = false;
  Duration first_rest_{};
  Time rests_until_;
};

}  // namespace lazuli::sched
