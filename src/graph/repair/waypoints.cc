#include "graph/repair/waypoints.h"

#include <utility>
#include <vector>

#include "graph/repair/milestones.h"

namespace lazuli::graph {
namespace {

constexpr size_t kLeastLinks = 32;
// The last runs are likely to be one element's own.
constexpr size_t kOwnRuns = 2;
constexpr size_t kMaxPlaces = 32768;

}  // namespace

void Waypoints::cut(Value route) {
  tables_.routes.cut(route, [&](Value rest) {
    return tables_.placeholders.make({.role = Placeholder::Role::Branch}, rest).remote;
  });
}

// Those that stay are evenly spread, since a list may be read in any order.
void Waypoints::make_room() {
  for (;; links_per_place_ *= 2) {
    absl::erase_if(places_,
                   [&](const auto& entry) { return Routes::length({entry.first}) % links_per_place_ != 0; });
    if (places_.size() <= kMaxPlaces / 2) return;
  }
}

std::optional<Anchor> Waypoints::anchor(Value route, size_t number) {
  if (number > 0 || Routes::length(route) < kLeastLinks) {
    cut(route);
    return tables_.routes.anchor(route, number);
  }
  std::vector<Value> links;
  Path path;
  std::optional<Anchor> anchor;
  for (Value link = route;; link = link.pointer(0)) {
    if (const auto known = places_.find(link.bits);
        known != places_.end() && known->second.value.is_evaluated()) {
      anchor = {.value = known->second.value, .way = known->second.way};
      break;
    }
    // Finding where to cut takes far longer than coming to a place that is known.
    if (links.size() == 2 * links_per_place_) cut(links.back());
    const std::optional<Run> run = Routes::run_of(link);
    if (!run) {
      cut(link);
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
    if (path.size() > kOwnRuns && Routes::length(link) % links_per_place_ != 0) continue;
    if (places_.size() == kMaxPlaces) make_room();
    places_[link.bits] = {*place, *anchor->way};
  }
  anchor->path.insert(anchor->path.begin(), path.begin(), path.end());
  return anchor;
}

void Waypoints::sweep(heap::Collector& collector) {
  std::vector<std::pair<uint64_t, Place>> moved;
  absl::erase_if(places_, [&](auto& entry) {
    Value link{entry.first};
    if (!collector.survives(link) || !collector.survives(entry.second.value)) return true;
    if (link.bits != entry.first) moved.emplace_back(link.bits, entry.second);
    return link.bits != entry.first;
  });
  places_.insert(moved.begin(), moved.end());
  if (places_.size() < kMaxPlaces / 8) links_per_place_ = kLeastLinksPerPlace;
}

}  // namespace lazuli::graph
