// Finds cycles of waits that span nodes or repairs. Not thread-safe.
//
// Note [Cycles of waits]
// A task waits for one object, and a request for one value, so from any wait there is one way on. A repair or
// a demanded request that stays open sends a probe along it. The probe marks the request that it passes after
// 1, 2, 4... hops, and has found a cycle when it meets its mark again.
//
// One probe serves a whole chain. So a demanded request sends none if another has passed it since its last
// turn. If many send theirs together, each has a random rank, and ends where one of a higher rank has just
// passed. A chain of n requests thus carries n probes in each interval, and n log n at worst.
//
// A task's wait means "this value needs that one", and a request means "this value is that one". A cycle of
// those with a task in it is a value that needs itself, whenever each part was seen: <<loop>>. A repair's
// wait means neither, so a cycle through one only shows that some route in it is useless. One repair gives
// way and tries its next, and comes back to this one later, since the fault may have been another's.
//
// Nor does a search need what its attempt waits for. So in a cycle through an attempt, that gives way before
// anything else: it is stuck (see Note [Attempts]). If the search needs that node after all, the cycle forms
// again with no attempt in it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <queue>
#include <random>
#include <string>
#include <vector>

#include "graph/codec/messages.h"
#include "graph/names/component.h"
#include "graph/names/tables.h"
#include "graph/protocol/demands.h"
#include "graph/protocol/fetcher.h"
#include "graph/protocol/waits.h"

namespace lazuli::graph {

class Cycles final : public Component {
 public:
  Cycles(Tables& tables, Fetcher& fetcher, Demands& demands)
      : tables_(tables), fetcher_(fetcher), demands_(demands) {}

  void on_probe(PeerId from, Probe probe);
  // Returns when to call it again.
  Time step(Time now);
  // As in GlobalHeap.
  std::string standstill(std::optional<machine::TaskId> root);
  void set_wait_for_turns(Duration total) { standstill_.set_wait_for_turns(total); }

  // A probe ends with the request that it follows.
  void on_peer_lost(PeerId /*peer*/) override {}
  void shed() override {}
  void save(Exports& /*exports*/) override {}

 private:
  struct Timer {
    Time at;
    Duration interval;
    Id request;
    std::optional<uint32_t> repair_try;  // It ends with that try.
    bool is_extra = false;               // The request has another, so it ends at the longest interval.

    bool operator<(const Timer& other) const {
      return std::pair(at, request) > std::pair(other.at, other.request);
    }
  };

  // The last probe that has gone on from a demanded request.
  struct Passage {
    Time at{};
    uint64_t rank = 0;
  };

  void send_probe(Placeholder& record, const Timer& timer, Time now);
  [[nodiscard]] bool gives_way(const Placeholder& record, const Probe& probe) const;
  // The open request by which a chain of waits leaves this node, or null.
  Placeholder* request_at(PeerId asker, Id request, const WaitsEnd& end);
  void end_attempt(machine::TaskId attempt, const Placeholder& record);
  void pass_on(Placeholder& record, Probe probe);
  void end_cycle(Placeholder& record, const Probe& probe);

  Tables& tables_;
  Fetcher& fetcher_;
  Demands& demands_;
  std::priority_queue<Timer> timers_;
  absl::flat_hash_map<Id, Passage> passages_;  // Of the requests that have a timer for being demanded.
  std::minstd_rand random_{tables_.links.peer(kSelf).incarnation.low};
  Standstill standstill_{tables_};
};

}  // namespace lazuli::graph
