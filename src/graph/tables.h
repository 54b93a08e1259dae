// The state that all of one global heap's protocols share. Not thread-safe.
//
// Outside a pause, two things use them: the loop as it moves regions, and an evaluator at its first use of
// a constant. Each holds `outside_pause` meanwhile.
#pragma once

#include <functional>
#include <mutex>
#include <utility>

#include "graph/codec/regions/regions.h"
#include "graph/hints/copies/branches.h"
#include "graph/hints/copies/costs.h"
#include "graph/hints/copies/findings.h"
#include "graph/hints/copies/lazy_arrays.h"
#include "graph/hints/copies/sampler.h"
#include "graph/hints/copies/thunk_copies.h"
#include "graph/hints/copies/tree_recipes.h"
#include "graph/hints/reading/guesses.h"
#include "graph/host.h"
#include "graph/names/code_table.h"
#include "graph/names/copies.h"
#include "graph/names/directory.h"
#include "graph/names/holds.h"
#include "graph/names/links.h"
#include "graph/names/placeholders.h"
#include "graph/repair/dropped_inputs.h"
#include "graph/repair/reruns.h"
#include "graph/repair/routes.h"
#include "graph/repair/severances.h"
#include "machine/machine.h"

namespace lazuli::graph {

struct Tables {
  Tables(Options given, machine::Machine& evaluator, Host& owner)
      : options(std::move(given)), machine(evaluator), host(owner) {
    if (options.has_peers && options.self == options.root) sampler.await_sparks();
  }

  void note_spark(Header thunk) {
    CodeTable::Code& sparked = code.of(thunk);
    if (!std::exchange(sparked.is_sparked, true)) costs.note_spark(sparked.number);
  }

  [[nodiscard]] bool has_recipe(Value object) const {
    const Entry entry = trees.is_empty() ? kNoEntry : directory.find(object);
    return entry != kNoEntry && trees.has(directory.address(entry));
  }
  // Whether an evaluated object travels as thunks, and only to whoever asks for it. The rows of a table do
  // not wait for that.
  bool is_regrown(Value object, PeerId reader) {
    constexpr size_t kLongestRow = 16 << 10;
    if (arrays.is_ready(object) && object.header().low() <= kLongestRow) return has_recipe(object);
    return has_recipe(object) || arrays.is_lazy(object, reader);
  }

  // Where another node should fetch an entry from. `record` is its placeholder, or null.
  [[nodiscard]] PeerId source_for_others(Entry entry, const Placeholder* record) const {
    const PeerId source =
        record != nullptr && record->address == directory.address(entry) ? record->public_source() : kNoPeer;
    return source == kNoPeer || links.is_suspected(source) ? kSelf : source;
  }

  Placeholder* placeholder_at(Entry entry) {
    return entry == kNoEntry ? nullptr : placeholders.of(directory.value(entry));
  }

  const Options options;
  machine::Machine& machine;
  Host& host;
  heap::Heap& heap = machine.heap();
  std::mutex outside_pause;
  Counters counters;
  // Set by a restore, whose parts may hold much that nobody needs: lets go of that, if it can.
  std::function<void()> drop_unneeded;
  // As Fetcher::want, for an entry of a bale or a receipt.
  std::function<void(Value spilled, bool demanded)> want_spilled;
  PeerId parent = kNoPeer;  // In the job's tree, if the job is large. See Note [Common values].
  CodeTable code{options.code};
  Costs costs{options.code.size()};
  Guesses guesses{heap};
  TreeRecipes trees{*this};
  Branches branches{*this};
  Sampler sampler{machine, code, costs, trees};
  Links links{options.self, host, counters};
  Directory directory{heap};
  Holds holds{directory};
  Routes routes{heap};
  Reruns reruns;
  Severances severances{*this};
  DroppedInputs dropped_inputs;
  Placeholders placeholders{machine, links, counters};
  Copies copies{heap, placeholders};
  Findings findings{*this};
  ThunkCopies thunks{*this};
  LazyArrays arrays{*this};
  Regions regions{*this};
};

inline Value make_lost(heap::Heap& heap) {
  return machine::make_failure(heap, machine::Reason::Lost, "a value was lost with the node that held it");
}

inline bool is_lost(Value value) {
  return machine::is_failure(value) && machine::reason_of(value) == machine::Reason::Lost;
}

}  // namespace lazuli::graph
