// Keeps the work that the root's node has seen, for the job's next run: the results of the root's sparks, and
// the entries of the tables that they share. A miss costs only time.
//
// Sparks are named as they are made (Note [Lineage]), and in a later run looked up before anyone can start
// them. A result that has stayed with its borrower is fetched for its record. All of it is held to a share
// of the time.
//
//     made --described--> watched --evaluated--> all here, and worth its room --> kept
//       '--> recalled                   ^-- fetch what is absent, a few times --'
//
// on_sparks() is for the evaluator that runs the root, under Access. on_constant() is for any evaluator. The
// rest is the loop's, with the evaluators stopped.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/spin_lock.h"
#include "graph/global_heap.h"
#include "heap/weak_list.h"
#include "sched/kept_tables.h"
#include "sched/kept_work.h"
#include "sched/lineage.h"
#include "sched/recorded_values.h"
#include "sched/scheduler.h"
#include "sched/time_share.h"

namespace lazuli::sched {

class RootKeeper : private heap::Roots {
 public:
  RootKeeper(machine::Machine& machine, Scheduler& scheduler, graph::GlobalHeap& global_heap,
             const CodeNumbers& code, KeptWork& kept, const Clock& clock, Time job_start);
  RootKeeper(const RootKeeper&) = delete;
  RootKeeper& operator=(const RootKeeper&) = delete;
  ~RootKeeper() override;

  // The job has run before, so there may be records.
  void on_restart() { is_restart_ = true; }
  // Before any other evaluator can see them. Returns whether step() should come at once.
  bool on_sparks(std::span<const machine::Spark> made, const Rank& root, Time now);
  // A top-level constant, and the address of its code. Returns the same.
  bool on_constant(Value constant, uint32_t address);
  // `nodes` is the size of the roster.
  void step(size_t nodes, Time now);
  [[nodiscard]] Time due() const { return next_step_; }

  [[nodiscard]] uint64_t results_kept() const { return results_kept_; }
  [[nodiscard]] uint64_t results_recalled() const { return results_recalled_; }
  [[nodiscard]] const KeptTables::Counts& entries() const { return tables_.counts(); }
  [[nodiscard]] Duration time_taken() const { return time_taken_; }

  // For a run that takes snapshots, before any other call.
  void turn_off() { is_off_ = true; }

 private:
  struct Watched {
    Value value;
    Lineage::PinPointer pin;
    uint32_t address = 0;  // Of its code.
    uint32_t tries = 0;
    Time next_try;
  };
  // Of one code.
  struct Results {
    uint64_t gathered = 0;  // It is halved when one proves too large, or is never all here.
    Time next_trial;
    Time large_until;
  };
  struct Constant {
    Value value;
    Name name;
  };

  // Since the last call of begin_work().
  [[nodiscard]] Duration spent() const;
  void begin_work(TimeShare& share, int parts, Time now);
  void end_work(bool is_free = false);
  // Whether there is credit left. It reads the clock only now and then.
  bool may_go_on();
  [[nodiscard]] uint64_t effort() const;

  [[nodiscard]] bool is_worth_a_name(const machine::Spark& spark, const Rank& root) const;
  bool are_the_only_pars(std::span<const machine::Spark> made);
  void read_inputs();
  // Returns whether there was a record. The thunk gets it if `may_supply` or it is still a thunk.
  bool recall(const Lineage::PinPointer& pin, bool may_supply);
  void adopt_tables();
  void restore();
  // Returns whether it is done with the spark.
  bool look_at(Watched& spark, Time now);
  [[nodiscard]] size_t worth_bytes(uint32_t address) const;
  // Fetches what is absent of a result. Returns false if the result is too large.
  bool gather(Value result, size_t most_bytes);
  [[nodiscard]] bool has_room() const;

  void trace(heap::Collector& collector) override;
  void sweep(heap::Collector& collector) override;

  machine::Machine& machine_;
  Scheduler& scheduler_;
  graph::GlobalHeap& global_heap_;
  const CodeNumbers& code_;
  KeptWork& kept_;
  const Clock& clock_;
  Lineage lineage_;
  RecordedValues values_{machine_, code_};
  KeptTables tables_;
  TimeShare naming_;
  TimeShare keeping_;
  Time job_start_;
  Time last_sparks_;
  Time next_step_ = kNever;
  Time next_keeping_;
  heap::WeakList<Watched> watched_;
  std::vector<Lineage::PinPointer> shared_;         // Until they have names.
  absl::flat_hash_map<uint32_t, Results> results_;  // By the address of their code.
  SpinLock constants_lock_;
  heap::WeakList<Constant> constants_;
  size_t records_seen_ = SIZE_MAX;
  bool is_restart_ = false;
  bool is_full_ = false;  // The records were, at the last step.
  bool has_sparked_ = false;

  // Of the work under way.
  TimeShare* share_ = nullptr;
  Time work_start_;
  uint64_t effort_charged_ = 0;
  uint64_t next_look_at_clock_ = 0;
  size_t bytes_charged_;
  uint64_t own_effort_ = 0;

  uint64_t results_kept_ = 0;
  uint64_t results_recalled_ = 0;
  Duration time_taken_{};
  bool is_off_ = false;
};

}  // namespace lazuli::sched
