// What a node wants from other nodes, and what it gives them. The loop's; not thread-safe.
//
// A thief gets the shallowest sparks that suit its appetite. An idle one takes any, so a search that visits
// everything is split near its top. A busy one takes only sparks that come before its own work, so the nodes
// drift towards the work that a search for the first solution needs next.
//
// Note [Prices]
// Everything is reckoned in the link's measured round trip and the sparks' measured times. Sparks are lent
// only if their lender would not have finished them before a loan could be back. A batch keeps each of the
// thief's evaluators busy for several round trips, and the thief asks again two round trips before it runs
// out.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "graph/global_heap.h"
#include "sched/scheduler.h"

namespace lazuli::sched {

// What a thief says of itself, for Note [Slack].
struct Vacancy {
  Time idle_since;  // As if all its slack were of one stretch, which goes on.
  size_t room_bytes = 0;
  bool is_near = false;  // It is on this machine.
};

// What a node would take from another.
struct Appetite {
  enum class Kind : uint8_t {
    kNone,
    kIdle,     // Anything.
    kSoon,     // Its work will run out in about a round trip.
    kShort,    // It has only long tasks: sparks known to take less than `longest`.
    kEarlier,  // Sparks before `before`, if they are worth moving.
  };
  Kind kind = Kind::kNone;
  Duration longest{};
  Rank before;
  size_t evaluators = 1;
  size_t idle = 1;                // Of those.
  std::vector<Grains::Key> held;  // It takes none of these. See Note [Stalls].
  bool is_new = false;            // It has none of the job's data.
  double slowness = 1;            // If it is far slower: how long one more takes it, in this node's sparks.
  Vacancy vacancy;
};

class Sparing {
 public:
  Sparing(Scheduler& scheduler, graph::GlobalHeap& heap)
      : scheduler_(scheduler), heap_(heap), sparks_(scheduler.sparks()) {}

  // The size of the roster.
  void set_nodes(size_t nodes) { nodes_ = nodes; }
  // Such a node would begin one spark after another while the first waits for data, and none could leave it.
  void set_presumed_slow(bool is_slow) { is_presumed_slow_ = is_slow; }
  [[nodiscard]] bool is_presumed_slow() const { return is_presumed_slow_; }
  // Of the link to the node that it last dealt with.
  void set_round_trip(Duration round_trip) { round_trip_ = round_trip; }
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  // With what a message costs its two ends.
  [[nodiscard]] Duration delay() const;
  void on_sleepers_woken(Time now) { sleepers_woke_at_ = now; }

  Appetite appetite(Time now);
  // Whether spare() would give an idle node anything.
  bool has_spare(Time now) { return has_spare({Appetite::Kind::kIdle}, now); }
  bool has_spare(const Appetite& appetite, Time now) { return find_spare(appetite, now) != nullptr; }
  // Takes sparks out of the queues, for one of so many thieves. Settle the scheduler once they are lent.
  Batch spare(const Appetite& appetite, size_t thieves, Time now);

 private:
  using Group = SparkQueue::Group;

  // The sparks whose hands were last dealt. A list may still grow.
  struct Deal {
    uint64_t group = 0;
    size_t first = 0;
    size_t end = 0;
  };

  [[nodiscard]] Duration batch_time() const;
  std::optional<Rank> rank_after(Duration time);
  [[nodiscard]] bool is_worth_reordering(const Group& group, Time now) const;
  [[nodiscard]] bool is_worth_lending(const Group& group, Duration each) const;
  [[nodiscard]] bool is_premature(const Group& group, Time now) const;
  [[nodiscard]] bool would_end_last(const Group& group, Duration each, const Appetite& appetite) const;
  bool awaits_hands(const Group& group);
  bool suits(const Group& group, const Appetite& appetite, Time now);
  const Group* find_spare(const Appetite& appetite, Time now);
  const Group* find_among(Sparks::Filter is_suitable, const Appetite& appetite, Time now);
  [[nodiscard]] size_t batch_size(const Group& group, bool is_scattered, const Appetite& appetite,
                                  size_t thieves, Time now) const;
  void move_to(Batch& batch, const Group& group, size_t count);

  Scheduler& scheduler_;
  graph::GlobalHeap& heap_;
  Sparks& sparks_;
  bool is_presumed_slow_ = false;
  size_t nodes_ = 1;
  Duration round_trip_ = 200us;
  Time sleepers_woke_at_;
  std::optional<uint64_t> last_lent_group_;
  Deal deal_;
  std::vector<SparkQueue::Spark> taken_;
};

}  // namespace lazuli::sched
