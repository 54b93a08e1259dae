#include "graph/repair/open_ways.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <ranges>

namespace lazuli::graph {
namespace {

// One value can have several addresses with no cycle, such as its own and its thunk's.
constexpr size_t kMostAskers = 3;
constexpr size_t kLeastSweepSize = 64;

}  // namespace

bool OpenWays::try_open(const Placeholder& record, const Anchor& anchor) {
  if (askers_.size() >= sweep_size_) {
    for (auto& [way, askers] : askers_) drop_finished(askers);
    absl::erase_if(askers_, [](const auto& entry) { return entry.second.empty(); });
    sweep_size_ = kLeastSweepSize + 2 * askers_.size();
  }
  size_t way = anchor.way.value_or(absl::HashOf(anchor.peer, anchor.address));
  for (const Run& run : anchor.path | std::views::reverse) way = extend_way(way, run);
  Askers& askers = askers_[way];
  drop_finished(askers);
  if (askers.size() >= kMostAskers) return false;
  askers.push_back({Placeholders::id(record), record.failures()});
  return true;
}

void OpenWays::drop_finished(Askers& askers) {
  const auto finished = std::ranges::remove_if(askers, [&](const Asker& asker) {
    const Placeholder* record = placeholders_.find(asker.id);
    return record == nullptr || !record->is_asked() || record->failures() != asker.failures;
  });
  askers.erase(finished.begin(), finished.end());
}

}  // namespace lazuli::graph
