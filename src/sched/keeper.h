// Keeps the results of one node's large sparks, and after a loss looks sparks up before they are evaluated
// again. A miss costs only time. It is the loop's, with the evaluators stopped. RootKeeper does more for the
// root's own sparks.
//
// A spark must be named before it is entered, and so before anyone knows whether it is large. One that has
// waited in the queue for a step, a small part of the job's age, has large siblings. Such sparks are named,
// shallowest first, and watched, so the result is kept whoever evaluates them. So is a spark that starts a
// task, if it turns out to outlast a step. Naming and flattening share one budget.
//
//   waiting --named--> watched --evaluated, to a small value--> kept
//      |                ^   |---found among the kept, after a loss--> recalled
//      '--> unnamed ----'   '---garbage, failed, large value--> forgotten
//
// A spark is unnamed while its input is not all there. A copy of it is tried again, and shared data that
// stands in the way is fetched, but never evaluated. A copy would pin all of a lazy input that its
// spark unfolds, so it is dropped when the spark starts, if such copies have been held in vain.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "graph/global_heap.h"
#include "sched/closure_name.h"
#include "sched/kept_work.h"
#include "sched/obstacles.h"
#include "sched/recorded_values.h"
#include "sched/scheduler.h"

namespace lazuli::sched {

class Keeper : private heap::Roots {
 public:
  Keeper(machine::Machine& machine, Scheduler& scheduler, graph::GlobalHeap& global_heap,
         const CodeNumbers& code, KeptWork& kept, const Clock& clock, Time job_start);
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;
  ~Keeper() override;

  // Work may have been lost. Until then nothing is looked up, so no spark is spared its evaluation.
  void on_loss();
  // Resolves a thunk that nobody has entered, if its result has been kept. Returns whether it has.
  bool recall(Value thunk, Time now);
  // Watches a spark that has started, and may run long. `copy` is as it was before, and is never entered.
  void on_started(Value thunk, Value copy, Time now);
  // Call it after slices of work, and at due(). `nodes` is the size of the roster.
  void step(size_t nodes, Time now);
  [[nodiscard]] Time due() const;

  [[nodiscard]] uint64_t results_kept() const { return results_kept_; }
  [[nodiscard]] uint64_t results_recalled() const { return results_recalled_; }

  // For a run that takes snapshots, before any other call.
  void turn_off() { is_off_ = true; }

 private:
  // How long a spark is known to have lasted.
  enum class Size : uint8_t {
    kUnstarted,  // It is only looked up.
    kNew,
    kLarge,
  };

  struct Watched {
    Value thunk;  // Weak until it is large and evaluated.
    Size size = Size::kNew;
    uint32_t code = 0;
    Name name;
  };

  struct Unnamed {
    Watched spark;
    Value copy;            // Never entered.
    uint32_t address = 0;  // Of its code.
    uint64_t serial = 0;
    Time since;
    Time next_try;
  };

  // What naming one kind of spark has cost in vain.
  struct Troubles {
    int trust = 0;  // Unless it is negative, a copy may outlast the start of its spark.
    int too_large = 0;
    size_t words_needed = 0;
    Duration pause{};
    Time next_fetch;

    void distrust();
  };

  enum class Outcome : uint8_t { kRecalled, kTaken, kRefused };

  [[nodiscard]] int time_parts() const;
  // Charges the budget for work that began at `start`, by the clock, and at least `least`.
  void charge(Time start, Duration least);
  [[nodiscard]] Duration price_of_word() const;
  Namer::Result hash(Value value, size_t most_words, Time now);
  Namer::Result name(Value thunk, Time now);
  void fetch_input(Value thunk, std::vector<Value> open, Time now);
  Outcome consider(Value thunk, Value unentered, Size size, Time now);
  // These two return whether they have resolved the thunk.
  bool watch(const Watched& spark);
  bool resolve(const Watched& spark);
  [[nodiscard]] Duration shortest_kept() const;
  [[nodiscard]] int64_t worth_bytes(uint32_t address) const;
  void name_waiting_sparks(Duration interval, Time now);
  // Returns whether it is still of use, and harmless.
  bool may_keep(const Unnamed& unnamed);
  void retry_unnamed(Time now);
  // Returns whether it is done with it.
  bool retry(Unnamed& unnamed, Time now);
  // Returns whether it is done with the spark.
  bool look_at(Watched& spark, Time now);
  void keep(const Watched& spark, Value result, Time now);

  void trace(heap::Collector& collector) override;
  void sweep(heap::Collector& collector) override;

  machine::Machine& machine_;
  Scheduler& scheduler_;
  graph::GlobalHeap& global_heap_;
  const CodeNumbers& code_;
  KeptWork& kept_;
  const Clock& clock_;
  Namer namer_;
  Obstacles obstacles_;
  RecordedValues values_{machine_, code_};
  Time job_start_;
  Time next_step_;
  Time next_try_ = kNever;  // The earliest of unnamed_.
  Time busy_until_;         // Naming has used its share of the time up to here.
  Duration word_time_;      // That naming has lately taken.
  std::vector<Unnamed> unnamed_;
  std::vector<Watched> watched_;
  size_t old_watched_ = 0;  // This many of watched_ hold nothing young.
  absl::flat_hash_map<uint32_t, Troubles> troubles_;
  bool has_news_ = false;  // A task may have run since the last step.
  bool is_recovering_ = false;
  bool has_fresh_loss_ = false;
  bool is_hopeful_ = false;  // Of further recalls.
  Time hopeful_until_;
  uint64_t recalled_at_last_step_ = 0;
  uint64_t considered_ = 0;
  uint64_t results_kept_ = 0;
  uint64_t results_recalled_ = 0;
  bool is_off_ = false;
};

}  // namespace lazuli::sched
