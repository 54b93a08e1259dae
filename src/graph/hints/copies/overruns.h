// Stops a thunk that was taken for cheap and is not, so that only one node finishes it. The sampler has
// evaluators look at their tasks; the rest is the loop's.
//
// Note [Overruns]
// Now and then an evaluator blames its time on the innermost thunk under way whose code other nodes may be
// repeating. One that has been blamed for a few milliseconds *overruns*. If it is a copy, its address names
// it. If it grew from a copy, that address and a path do: see grown_names.h. A joint never overruns: see Note
// [Joints].
//
// The search for a path must end before the thunk does, however large the tree. So a node saves a share of
// all its time for such searches, and one may spend all of that at once.
//
// A rare branch may leave a code that no sample has shown. So a few thunks of any code further in are blamed
// too. Each search that finds nothing for one doubles what the next thunk of its code may take.
//
// One that only thunks reach has no name. Then every wait for it is followed outwards, from task to task, to
// the first thunk that has one, which overruns in its place. After that nothing here needs it.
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

#include "graph/hints/copies/costs.h"
#include "graph/hints/copies/grown_names.h"
#include "graph/hints/copies/sampler.h"
#include "graph/hints/copies/thunk_copies.h"
#include "graph/names/component.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

class Overruns final : public Component, private heap::Roots {
 public:
  Overruns(Tables& tables, Costs& costs, Sampler& sampler, ThunkCopies& thunks);
  ~Overruns() override;

  void step();
  // The time that has gone on thunks which other nodes may be repeating.
  [[nodiscard]] Duration blamed() const { return blamed_; }
  // Thunks that have finished here, though their home had been asked for something that needs its own.
  uint64_t count_duplicates();

  // The steps of an overrun, in a pause. The second gives the blackhole of the evaluation that it has set
  // aside, and leaves the thunk for the third, or to be resolved.
  [[nodiscard]] bool can_stop(Value thunk) const;
  std::optional<Value> set_aside(Value thunk);
  Placeholder& ask_for(Value thunk, Value begun, PeerId holder, Value route);

  // What it has stopped is a placeholder like any other.
  void on_peer_lost(PeerId /*peer*/) override {}
  void shed() override {}
  void save(Exports& /*exports*/) override {}

 private:
  //   kOpen --has no name--> kNameless --those that need it overrun--> kCutOff --goes on--> kDuplicate
  //     '--is what other nodes ask for, or has been stopped--> kCleared
  enum class Stage : uint8_t { kOpen, kNameless, kCutOff, kDuplicate, kCleared };
  struct Suspect {
    Value thunk;  // Weak.
    CodeNumber code = 0;
    Duration blame{};
    Duration due{};  // The blame at which to look for its name, or to look again.
    Stage stage = Stage::kOpen;
  };
  enum class Origin : uint8_t { kCopy, kShared, kUnknown };
  // What the waits for a thunk lead to.
  struct Dependents {
    std::vector<Value> named;
    // The home may come to wait for this very evaluation: one of them has an address of this node's, or is a
    // joint, to which a thunk that the home lends back can lead.
    bool may_be_awaited = false;
  };

  void look(machine::TaskId task, Duration worked);
  [[nodiscard]] std::optional<CodeNumber> code_at(uint32_t return_address) const;
  [[nodiscard]] Duration allowed_blame(CodeNumber code) const;
  // How many objects a search may visit beyond what its thunk has paid for.
  int64_t spare_objects();
  void examine(Suspect& suspect);
  [[nodiscard]] Origin origin_of(Value thunk, CodeNumber code) const;
  [[nodiscard]] bool has_path(Value thunk, CodeNumber code, const GrownNames& names) const;
  [[nodiscard]] Dependents find_dependents(Value thunk, const GrownNames& names, size_t most_frames) const;
  // `names` is null for a copy. Returns false if its task cannot give it up now.
  bool stop(Value thunk, const GrownNames* names);
  void sweep(heap::Collector& collector) override;

  Tables& tables_;
  Costs& costs_;
  Sampler& sampler_;
  ThunkCopies& thunks_;
  std::vector<std::pair<uint32_t, CodeNumber>> starts_;  // Of the thunks' procedures, in order.
  std::vector<Duration> patience_;                       // By code, while it is in no copy's family.
  Time saved_since_ = Time::min();
  std::atomic<bool> is_due_ = false;
  std::mutex mutex_;
  Duration blamed_{};
  uint64_t duplicates_ = 0;
  std::vector<Suspect> suspects_;
};

}  // namespace lazuli::graph
