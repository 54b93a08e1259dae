// Evaluates, at their home, the cheap thunks that a packet is about to meet, so that they do not cost a round
// trip each. Not thread-safe.
//
// One that is better copied is left alone: see Note [Cheap thunks]. One whose code has yet to be judged is
// evaluated for the sampler's sake. In a spark's result, only codes that readers have wanted are evaluated.
//
// Nobody may ever demand these thunks, so each has a budget of time, and all have one of memory: see Note
// [Guesses]. One that fails leaves its failure for whoever demands it. One that blocks, overruns or would
// write to the log is parked with the host, and counts against its code.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "graph/codec/packet.h"
#include "graph/codec/packets/packer.h"
#include "graph/codec/walk.h"
#include "graph/hints/copies/copying.h"
#include "graph/hints/reading/guesses.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

class Ahead : private heap::Roots, private machine::Goals {
 public:
  // Covers what the plan's packet would hold of `root`, and then of `extras`.
  Ahead(Tables& tables, Copying& copying, Guesses& guesses, Plan plan, Value root,
        std::vector<Address> extras = {});
  Ahead(const Ahead&) = delete;
  Ahead& operator=(const Ahead&) = delete;
  ~Ahead() override;

  // May collect. Returns false if it was interrupted: no task may then run before the host's next slice.
  bool run();

  [[nodiscard]] const Plan& plan() const { return plan_; }
  [[nodiscard]] bool has_evaluated() const { return has_evaluated_; }
  // The extras that it has come to.
  [[nodiscard]] std::span<const Address> extras() const { return std::span(extras_).first(extras_taken_); }

 private:
  // The evaluation of one thunk.
  struct Attempt {
    Value thunk;
    CodeTable::Code* code = nullptr;  // Null between attempts.
    uint64_t sparks_before = 0;
    std::optional<Time> since;  // While it is being timed.
    Duration spent{};
    Duration limit{};
    int yields = 0;
    bool is_too_large = false;
    bool is_dear = false;  // See is_scanned_by_root().
  };

  std::optional<Value> next_goal() override;
  bool may_allocate(size_t bytes) override;
  bool may_show() override;
  void charge(size_t bytes);
  void charge_nursery();
  [[nodiscard]] size_t earned_bytes() const;
  bool may_guess();
  [[nodiscard]] bool is_stream(Value value) const;
  bool begin_attempt(Value thunk);
  bool should_try(Value thunk, CodeTable::Code& code);
  [[nodiscard]] bool is_scanned_by_root(const CodeTable::Code& code) const;
  void stop_clock();
  void end_attempt(bool has_overrun);
  std::optional<Value> take();
  void note_pinned();
  bool waits_often();
  bool take_extra();
  void visit(Value value);
  [[nodiscard]] bool is_known(Value value) const;
  [[nodiscard]] bool is_data(Value awaited) const;
  void park();
  void trace(heap::Collector& collector) override;

  Tables& tables_;
  Copying& copying_;
  Guesses& guesses_;
  Plan plan_;
  Duration time_left_;
  size_t dear_attempts_ = 0;
  Duration dear_time_{};
  int64_t pinned_ = 0;  // Attempts that were parked as they waited for work.
  std::vector<Address> extras_;
  size_t extras_taken_ = 0;
  Walk walk_;
  std::optional<Value> root_;  // Until it is taken.
  bool is_at_root_ = true;
  bool is_in_array_ = false;  // A large one.
  uint64_t nesting_ = 0;      // How many thunks off the spine were evaluated on the way to the value in hand.
  bool is_scan_ = false;
  bool has_evaluated_ = false;
  size_t bytes_ = 0;
  size_t limit_bytes_ = plan_.budget_bytes;
  size_t root_bytes_ = 0;
  size_t earned_by_extras_bytes_ = 0;
  size_t share_ends_ = 0;  // The bytes at which the extra in hand has used its own.
  size_t charged_bytes_ = 0;
  std::optional<machine::TaskId> task_;
  const uint64_t* charged_top_ = nullptr;  // Of the nursery, during a run.
  Attempt attempt_;
};

}  // namespace lazuli::graph
