// Stops a thunk that was taken for cheap and is not, so that only one node finishes it. The sampler has
// evaluators look at their tasks; the rest is the loop's.
//
// Note [Overruns]
// Now and then an evaluator blames its time on the innermost thunk under way whose code other nodes may be
// repeating. One that has been blamed for a few round trips *overruns*. If it is a copy, its address names
// it. If it grew from a copy, that address and a path do, since every node grows the same structure.
// See Note [Paths]. A joint never overruns: see Note [Joints].
//
// One that only thunks reach has no path. Its blame passes to the thunks that need it, in its own task and in
// those that wait for it. Once all of them have overrun, nothing here has it evaluated any further.
//
// Its evaluation is then set aside, and it becomes a placeholder that asks the copy's sender. The home
// answers as for any expensive thunk: it lends it to the first who asks, and has the rest wait. If the answer
// is "lost", or the wait is part of a cycle, the evaluation that was set aside goes on.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "graph/tables.h"

namespace lazuli::graph {

class Overruns : private heap::Roots {
 public:
  explicit Overruns(Tables& tables);
  ~Overruns() override;

  void step();
  // The time that has gone on thunks which other nodes may be repeating.
  [[nodiscard]] Duration blamed() const { return blamed_; }

 private:
  struct Suspect {
    Value thunk;  // Weak.
    Duration blame{};
    Duration due{};            // The blame at which to look for its name, or to look again.
    bool is_nameless = false;  // Then it is due to pass on its blame.
  };
  struct Name {
    ThunkCopies::Copy copy;
    Path path;
  };

  void look(machine::TaskId task, Duration worked);
  [[nodiscard]] std::optional<CodeNumber> repeated_code(uint32_t return_address) const;
  // Adds it if it is new.
  Suspect& suspect_of(Value thunk);
  void pass_on_blame(Value thunk, Duration blame);
  void blame_innermost(machine::TaskId task, Duration blame);
  // Both put off the suspect's `due` if they do not stop it.
  void try_to_stop(Suspect& suspect);
  // Gives the blackhole of the evaluation so far.
  std::optional<Value> set_aside(Value thunk);
  std::optional<Name> search(Suspect& suspect);
  void sweep(heap::Collector& collector) override;

  Tables& tables_;
  std::vector<std::pair<uint32_t, CodeNumber>> starts_;  // Of the thunks' procedures, in order.
  std::atomic<bool> is_due_ = false;
  std::mutex mutex_;
  Duration blamed_{};
  std::vector<Suspect> suspects_;
};

}  // namespace lazuli::graph
