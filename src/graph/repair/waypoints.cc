#include "graph/repair/waypoints.h"

#include <utility>
#include <vector>

#include "graph/repair/milestones.h"

namespace lazuli::graph {
namespace {

constexpr size_t kLeastLinks = 32;
// The last runs are likely to be one element's own.
constexpr size_t kOwnRuns = 2;
constexpr size_t kLinksPerPlace = 8;
constexpr size_t kMaxPlaces = 4096;

}  // namespace

std::optional<Anchor> Waypoints::anchor(Value route, size_t number) {
  tables_.routes.cut(route, [&](Value rest) {
    return tables_.placeholders.make({.role = Placeholder::Role::Branch}, rest).remote;
  });
  if (number > 0 || Routes::length(route) < kLeastLinks) return tables_.routes.anchor(route, number);
  std::vector<Value> links;
  Path path;
  std::optional<Anchor> anchor;
  for (Value link = route;; link = link.pointer(0)) {
    if (const auto known = places_.find(link.bits);
        known != places_.end() && known->second.value.is_evaluated()) {
      anchor = {.value = known->second.value, .way = known->second.way};
      break;
    }
    const std::optional<Run> run = Routes::run_of(link);
    if (!run) {
      anchor = tables_.routes.anchor(link, 0);
      break;
    }
    links.push_back(link);
    path.push_back(*run);
  }
  if (!anchor) return std::nullopt;
  // Each cut has its own length.
  const size_t start = absl::HashOf(Routes::birth(route), Routes::length(route) - path.size());
  while (anchor->value && anchor->path.empty() && path.size() > kOwnRuns) {
    std::optional<Value> place = anchor->value;
    for (uint64_t steps = path.back().count; place && steps > 0; --steps)
      place = step_to_evaluated(tables_, *place, path.back().field);
    if (!place) break;
    anchor->value = place;
    anchor->way = extend_way(anchor->way.value_or(start), path.back());
    const Value link = links[path.size() - 1];
    path.pop_back();
    if (path.size() > kOwnRuns && Routes::length(link) % kLinksPerPlace != 0) continue;
    if (places_.size() == kMaxPlaces) places_.clear();
    places_[link.bits] = {*place, *anchor->way};
  }
  anchor->path.insert(anchor->path.begin(), path.begin(), path.end());
  return anchor;
}

void Waypoints::sweep(heap::Collector& collector) {
  for (auto [bits, place] : std::exchange(places_, {})) {
    if (Value link{bits}; collector.survives(link) && collector.survives(place.value))
      places_[link.bits] = place;
  }
}

}  // namespace lazuli::graph
