// Measures what thunks cost and leave, by watching some runs: see Note [Cheap thunks]. Each evaluator has its
// own state, and they all report to one Costs.
//
// Nothing moves during a run, and the nursery fills in order, so a thunk's address says which evaluation made
// it. An evaluation's time is charged to the nearest of its makers that is still under way. Only what its
// own code allocates is an evaluation's work: what the runtime does may be a piece of a region, or a finding.
//
// Watching costs about 100 ns a thunk. An evaluator may spend a small share of its time on that, and a little
// more whenever a code has yet to be judged.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "graph/hints/copies/costs.h"
#include "graph/hints/copies/tree_recipes.h"
#include "graph/names/code_table.h"
#include "machine/machine.h"

namespace lazuli::graph {

class Sampler : private machine::Sampler, private heap::Roots {
 public:
  // Told now and then, after a task has yielded, how long the evaluator has run tasks since the last time.
  using Onlooker = std::function<void(machine::TaskId, Duration)>;

  Sampler(machine::Machine& machine, const CodeTable& code, Costs& costs, TreeRecipes& trees);
  ~Sampler() override;

  // Until this is called, no run pays anything. Not while any task runs.
  void start();
  // At a job's root, before its first run: starts, but watches nothing until `main` makes a spark. The runs
  // that follow such a spark offer recipes: see Note [Tree recipes].
  void await_sparks();
  void set_onlooker(Onlooker onlooker) { onlooker_ = std::move(onlooker); }
  // Has the calling evaluator's next run watched. Returns whether the one under way is.
  bool insist();
  // Has the next few runs of every evaluator watched.
  void renew_credit();

 private:
  static constexpr size_t kNoRecipe = SIZE_MAX;

  // One evaluation in this run. The first stands for earlier runs, and the second for what was under way.
  struct Maker {
    uint32_t maker = 0;  // Its nearest that was under way when it began.
    uint32_t frame = 0;  // kEnded once it has.
  };
  struct Frame {
    Value thunk;
    CodeNumber code = 0;
    uint32_t maker = 0;
    const uint64_t* first_object = nullptr;
    Duration began{};  // On the clock of Watch::worked. Between runs, how long ago.
    Duration cost{};
    size_t recipe = kNoRecipe;  // Where in Watch::recipe_words.
    bool has_sparked = false;
    int runs_missed = 0;
    int collections = 0;
  };
  // The objects from `first_object` up to the next stretch were made by `maker`.
  struct Stretch {
    const uint64_t* first_object;
    uint32_t maker;
  };
  struct alignas(128) Watch {
    std::atomic<bool> has_new_credit = false;
    std::atomic<bool> has_new_round = false;
    bool is_insisted = false;
    bool is_watching = false;
    Duration credit{};
    Time run_began{};
    Duration since_look{};
    Duration since_count{};

    Time last_event{};
    Duration worked{};
    uint32_t events = 0;
    const uint64_t* sparks = nullptr;
    std::optional<Frame> unfinished;  // Its thunk is weak. The next runs of its task are watched too.
    Value unfinished_recipe;
    std::vector<Maker> makers;
    std::vector<Frame> frames;
    std::vector<Stretch> stretches;
    absl::node_hash_map<CodeNumber, Samples> samples;

    bool offers_recipes = false;  // Until its credit is spent.
    absl::flat_hash_map<CodeNumber, uint32_t> recipes_taken;
    std::vector<uint64_t> recipe_words;
    std::vector<std::pair<size_t, Value>> offers;  // Each with its value.
  };

  bool begin_run(machine::TaskId task, const uint64_t* hp) override;
  void on_entry(Value thunk, Header header, const uint64_t* hp) override;
  void on_update(Value thunk, Value result, const uint64_t* hp) override;
  void on_arrival(const uint64_t* first_object, const uint64_t* hp) override;
  void on_unrepeatable() override { own().frames.back().has_sparked = true; }
  void end_run() override;
  void after_run(machine::TaskId task, bool has_yielded) override;

  void trace(heap::Collector& collector) override;
  void sweep(heap::Collector& collector) override;

  void install();
  Watch& own() { return watches_[heap::this_evaluator()]; }
  [[nodiscard]] Time clock() const;
  void begin_event(Watch& watch);
  void end_event(Watch& watch, const uint64_t* hp);
  static uint32_t maker_of(Watch& watch, Value object, const uint64_t* hp);
  static void disown(Watch& watch);
  void end_frame(Watch& watch, bool has_ended);
  static bool can_be_told(Watch& watch, Value value, const uint64_t* hp, int64_t& made_left,
                          int64_t& found_left);
  void note_leaves(Watch& watch, Value result, const uint64_t* hp);
  void take_recipe(Watch& watch, Header header);
  static size_t note_recipe(Watch& watch, Value thunk, Header header);
  void offer_recipes(Watch& watch);
  void follow_main(machine::TaskId task, Duration took);

  machine::Machine& machine_;
  const CodeTable& code_;
  Costs& costs_;
  TreeRecipes& trees_;
  Onlooker onlooker_;
  std::vector<Watch> watches_;
  bool is_installed_ = false;
  std::atomic<bool> is_started_ = false;

  // Only the evaluator that runs `main` writes these.
  bool awaits_main_ = false;
  std::optional<machine::TaskId> main_;
  uint64_t sparks_before_main_ = 0;
  std::atomic<Duration> until_round_{};  // Of any evaluator's work.
};

}  // namespace lazuli::graph
