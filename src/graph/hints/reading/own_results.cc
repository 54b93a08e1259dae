#include "graph/hints/reading/own_results.h"

#include <algorithm>
#include <utility>

#include "graph/codec/packet.h"
#include "heap/collector.h"
#include "policy/reading.h"

namespace lazuli::graph {
namespace {

bool is_structure(Value value) { return value.is_evaluated() && !is_leaf(value); }

}  // namespace

OwnResults::OwnResults(Tables& tables, Regions& regions, TreeRecipes& trees)
    : tables_(tables), heads_(tables, regions, trees) {
  tables_.heap.add_roots(this);
}

OwnResults::~OwnResults() { tables_.heap.remove_roots(this); }

void OwnResults::watch(Value spark, uint32_t code) {
  if (!policy::kOwnResults) return;
  if (watched_.size() == policy::kMostWatched)
    watched_.erase(watched_.begin(), watched_.begin() + policy::kMostWatched / 2);
  watched_.push_back({spark, code});
}

void OwnResults::sweep(heap::Collector& collector) {
  for (Watched& watched : watched_) {
    if (!collector.survives(watched.value)) watched.value = {};
  }
  std::erase_if(watched_, [](const Watched& watched) { return watched.value.is_immediate(); });
}

void OwnResults::cut_finished() {
  std::erase_if(watched_, [&](const Watched& watched) {
    const Value value = follow(watched.value);
    if (is_structure(value) && tables_.directory.find(value) == kNoEntry)
      heads_.cut(value, 2 * kFirstPacketBytes, Heads::Use::Result, watched.code);
    return value.is_evaluated() || value.kind() == Kind::Remote;
  });
}

}  // namespace lazuli::graph
