// The names that one global heap knows: of peers, code and objects, with their holds and routes. Not
// thread-safe.
//
// Outside a pause, two things use them: the loop as it moves regions, and an evaluator at its first use of
// a constant. Each holds `outside_pause` meanwhile.
#pragma once

#include <functional>
#include <mutex>
#include <utility>

#include "graph/host.h"
#include "graph/names/code_table.h"
#include "graph/names/component.h"
#include "graph/names/copies.h"
#include "graph/names/directory.h"
#include "graph/names/holds.h"
#include "graph/names/leaves.h"
#include "graph/names/links.h"
#include "graph/names/placeholders.h"
#include "graph/names/routes.h"
#include "machine/machine.h"

namespace lazuli::graph {

struct Tables final : public Component {
  Tables(Options given, machine::Machine& evaluator, Host& owner)
      : options(std::move(given)), machine(evaluator), host(owner) {}

  // Where another node should fetch an entry from. `record` is its placeholder, or null.
  [[nodiscard]] PeerId source_for_others(Entry entry, const Placeholder* record) const {
    const PeerId source =
        record != nullptr && record->address == directory.address(entry) ? record->public_source() : kNoPeer;
    return source == kNoPeer || links.is_suspected(source) ? kSelf : source;
  }

  Placeholder* placeholder_at(Entry entry) {
    return entry == kNoEntry ? nullptr : placeholders.of(directory.value(entry));
  }

  void on_peer_lost(PeerId peer) override;
  void shed() override;
  void save(Exports& exports) override;

  const Options options;
  machine::Machine& machine;
  Host& host;
  heap::Heap& heap = machine.heap();
  std::mutex outside_pause;
  Counters counters;
  // Set by a restore, whose parts may hold much that nobody needs: lets go of that, if it can.
  std::function<void()> drop_unneeded;
  PeerId parent = kNoPeer;  // In the job's tree, if the job is large. See Note [Common values].
  CodeTable code{options.code};
  Links links{options.self, host, counters};
  Directory directory{heap};
  Holds holds{directory};
  Routes routes{heap};
  Placeholders placeholders{machine, links, counters};
  Copies copies{heap, placeholders};
};

inline Value make_lost(heap::Heap& heap) {
  return machine::make_failure(heap, machine::Reason::Lost, "a value was lost with the node that held it");
}

inline bool is_lost(Value value) {
  return machine::is_failure(value) && machine::reason_of(value) == machine::Reason::Lost;
}

}  // namespace lazuli::graph
