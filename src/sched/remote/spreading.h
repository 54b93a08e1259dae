// Evens out a heap that is walked again and again. The loop's; not thread-safe.
//
// Note [Slack]
// Sparks go to their data, so a walk lasts as long as the node that has the most to do. Each node keeps its
// *slack*: how long its threads have lately been idle. An idle thief tells its own. If that is far more than
// its victim's, it gets a spark together with its input, which stays there (see Note [Gifts]). The victim
// adds the price of the move to its own slack.
//
// So a node spends no more on moving data than the job has already lost by waiting for it. The rule sees only
// time, and so covers a node that has more data, busier data or slower cores, and one that has just joined.
#pragma once

#include <cstddef>

#include "graph/global_heap.h"
#include "net/transport.h"
#include "sched/remote/sparing.h"
#include "sched/scheduler.h"

namespace lazuli::sched {

class Spreading {
 public:
  Spreading(Scheduler& scheduler, graph::GlobalHeap& heap, Time now)
      : scheduler_(scheduler), heap_(heap), began_at_(now), stepped_at_(now) {}

  // Call it whenever the node may have become busy or idle.
  void step(Time now);
  [[nodiscard]] Duration slack() const { return slack_; }
  // Whether give() would try.
  bool has_gift(const Appetite& appetite, Time now) { return choose(appetite, now) != nullptr; }
  // Likewise, for a node that has been idle since the job began.
  bool wants_nodes(Time now);
  // Takes a spark out of the queues, or none. Lend it at once.
  Batch give(const net::Peer& thief, const net::LinkEstimate& link, const Appetite& appetite, Time now);

 private:
  const SparkQueue::Group* choose(const Appetite& appetite, Time now);
  [[nodiscard]] size_t most_bytes(const Appetite& appetite) const;

  Scheduler& scheduler_;
  graph::GlobalHeap& heap_;
  Time began_at_;
  Time stepped_at_;
  double busy_share_ = 0;  // Of its threads, since then.
  Duration slack_{};
  // Like slack: how long its busy threads have had no core. A thief on the same machine would have none
  // either.
  Duration starved_{};
  std::optional<uint64_t> refused_;  // The last group whose input could not be cut.
  Duration unsampled_work_{};
  Duration sampled_process_time_{};
};

}  // namespace lazuli::sched
