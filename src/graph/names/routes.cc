#include "graph/names/routes.h"

#include <algorithm>
#include <utility>

#include "graph/names/varying.h"
#include "machine/spill/objects.h"

namespace lazuli::graph {
namespace {

constexpr uint64_t kStretchLinks = 4096;
constexpr size_t kLimitPerLongRoutes = 32;
constexpr uint64_t kMaxForks = 32;
constexpr size_t kMaxSightings = size_t{1} << 16;
constexpr size_t kMaxSightedBytes = size_t{8} << 20;
constexpr size_t kLargeBytes = size_t{16} << 10;
constexpr size_t kWatchedBytes = size_t{2} << 20;
constexpr size_t kRunawayBytes = size_t{16} << 20;
constexpr size_t kMostChainBytes = size_t{8} << 20;
constexpr uint32_t kRunawayRises = 2;

// A link is a constructor. It points to the rest of the route, and a fork also to a second rest.
// No program's constructor has such an index.
enum Link : uint32_t { kRun = machine::kFirstOwnConstructor, kPeer, kRecipe, kFork };
enum Word : uint8_t { kBirth, kSize, kFirst, kSecond, kWords };
// Added to the birth of a route that has no recipe.
constexpr uint64_t kNoRecipe = uint64_t{1} << 63;
// Added to a birth, which is otherwise even.
constexpr uint64_t kVarying = 1;
// A route's size counts the links on its longest way, and this much for each fork.
constexpr uint64_t kForkSize = uint64_t{1} << 32;

uint64_t links_in(Value route) { return route.raw(kSize) % kForkSize; }
uint64_t order_of(Value route) { return route.raw(kBirth) % kNoRecipe; }
uint64_t forks_in(Value route) { return route.raw(kSize) / kForkSize; }

}  // namespace

bool Growth::is_runaway(size_t pinned_bytes) {
  const bool has_risen = pinned_bytes > kWatchedBytes && pinned_bytes > last_bytes_ + last_bytes_ / 16;
  rises_ = has_risen ? rises_ + 1 : 0;
  last_bytes_ = pinned_bytes;
  return rises_ >= kRunawayRises && pinned_bytes > kRunawayBytes;
}

Value Routes::make_link(uint32_t kind, Value rest, uint64_t first, uint64_t second) {
  const Value link = heap_.allocate(Header::make(Kind::Constructor, kind, 1, kWords));
  link.pointer(0) = rest;
  link.raw(kBirth) =
      rest.is_immediate() ? 2 * ++births_ + (kind == kRecipe ? 0 : kNoRecipe) : rest.raw(kBirth);
  link.raw(kSize) = rest.is_immediate() ? 1 : rest.raw(kSize) + 1;
  link.raw(kFirst) = first;
  link.raw(kSecond) = second;
  return link;
}

bool Routes::may_grow(Value route) {
  if (route.is_immediate()) return false;
  if (links_in(route) < kStretchLinks) return true;
  if (order_of(route) <= last_dropped_birth_) return false;
  if (links_in(route) % kStretchLinks == 0) {
    const std::scoped_lock lock(stretches_mutex_);
    // Each cell of a run has a link of its own, and they share the one before.
    const Value before = route.header().low() == kRun ? route.pointer(0) : Value{};
    stretches_.insert(before.is_immediate() ? route.bits : before.bits);
  }
  return true;
}

void Routes::drop_long_routes(size_t most_stretches) {
  if (stretches_.size() <= most_stretches) return;
  std::vector<uint64_t> births;
  for (const uint64_t bits : stretches_) births.push_back(order_of({bits}));
  std::ranges::sort(births, std::greater());
  last_dropped_birth_ = births[most_stretches];
  absl::erase_if(stretches_, [&](uint64_t bits) {
    const Value link{bits};
    if (order_of(link) > last_dropped_birth_) return false;
    std::ranges::fill(link.pointers(), Value{});
    return true;
  });
}

void Routes::set_recipe(Value link, Value thunk) {
  link.raw(kFirst) = young_.emplace_back(recipes_.add({.anchor = link, .thunk = thunk, .lease = lease_}));
}

Value Routes::from_recipe(Value thunk) {
  const Value link = make_link(kRecipe, {}, 0, 0);
  if (!thunk.is_evaluated() && graph::is_varying(thunk, thunk.header())) link.raw(kBirth) += kVarying;
  set_recipe(link, thunk);
  return link;
}

// Another thunk can take over a selector's address, but only its own copies have that of any other thunk.
Value Routes::to_variables(Value loan_route, Header thunk) {
  const std::optional<Value> recipe = find_anchor(loan_route, 0).value_or(Anchor{}).value;
  if (thunk.kind() != Kind::Thunk || !recipe || recipe->is_evaluated() || recipe->header() != thunk)
    return {};
  const Value variables = heap_.allocate(Header::make(Kind::Array, thunk.pointer_count()));
  std::ranges::copy(recipe->pointers(), variables.pointers().begin());
  return from_recipe(variables);
}

void Routes::use_lease(uint64_t lease) {
  lease_ = lease;
  if (lease != 0) leases_.insert(lease);
}

Value Routes::through_peer(PeerId peer, Address address, Value rest) {
  if (!may_grow(rest)) rest = {};
  return make_link(kPeer, rest, uint64_t{peer} << 32 | address.origin, address.slot);
}

Value Routes::extend(Value route, Run run) {
  if (!may_grow(route)) return {};
  if (route.header().low() == kRun && route.raw(kFirst) == run.field) {
    return make_link(kRun, route.pointer(0), run.field, route.raw(kSecond) + run.count);
  }
  return make_link(kRun, route, run.field, run.count);
}

Value Routes::either(Value first, Value second) {
  if (first.is_immediate()) return second;
  if (second.is_immediate() || forks_in(first) + forks_in(second) >= kMaxForks) return first;
  const Value fork = heap_.allocate(Header::make(Kind::Constructor, kFork, 2, kFirst));
  fork.pointer(0) = first;
  fork.pointer(1) = second;
  fork.raw(kBirth) = birth(has_recipe(first) ? first : second);
  fork.raw(kSize) =
      (forks_in(first) + forks_in(second) + 1) * kForkSize + std::max(links_in(first), links_in(second));
  return fork;
}

void Routes::cut(Value route, absl::FunctionRef<Value(Value)> make_placeholder) {
  if (length(route) <= kStretchLinks) return;
  // Each rest that is still to be read, and whether a run leads from it. Without one, a cut would gain
  // nothing.
  for (std::vector<std::pair<Value, bool>> rests{{route, false}}; !rests.empty();) {
    auto [link, has_path] = rests.back();
    rests.pop_back();
    for (; length(link) >= kStretchLinks; link = link.pointer(0)) {
      if (link.header().low() == kFork) rests.emplace_back(link.pointer(1), has_path);
      const std::optional<Run> run = run_of(link);
      if (!run || !std::exchange(has_path, true) || links_in(link) % kStretchLinks != 0) continue;
      const Value above = make_placeholder(make_link(kRun, link.pointer(0), run->field, run->count));
      link.set_header(Header::make(Kind::Constructor, kRecipe, 1, kWords));
      link.pointer(0) = {};
      set_recipe(link, above);
    }
  }
}

std::optional<Anchor> Routes::anchor(Value route, size_t number) {
  std::optional<Anchor> found = find_anchor(route, number);
  was_used_ = was_used_ || (found && found->value);
  return found;
}

std::optional<Anchor> Routes::find_anchor(Value route, size_t number) {
  Path path;
  // Each rest that is still to be read, and how much of the path leads from it.
  for (std::vector<std::pair<Value, size_t>> rests{{route, 0}}; !rests.empty();) {
    Value link = rests.back().first;
    path.resize(rests.back().second);
    rests.pop_back();
    for (; !link.is_immediate(); link = link.pointer(0)) {
      if (link.header().low() == kRun) {
        path.push_back({link.raw(kFirst), link.raw(kSecond)});
      } else if (link.header().low() == kFork) {
        rests.emplace_back(link.pointer(1), path.size());
      } else if (number-- == 0) {
        return read_anchor(link, std::move(path));
      }
    }
  }
  return std::nullopt;
}

Anchor Routes::read_anchor(Value link, Path path) {
  Anchor anchor{.path = std::move(path)};
  if (link.header().low() == kPeer) {
    anchor.peer = static_cast<PeerId>(link.raw(kFirst) >> 32);
    anchor.address = {static_cast<PeerId>(link.raw(kFirst)), link.raw(kSecond)};
  } else if (const Recipe* recipe = recipes_.find(link.raw(kFirst))) {
    anchor.value = follow(recipe->thunk);
  }
  return anchor;
}

uint64_t Routes::length(Value route) { return route.is_immediate() ? 0 : links_in(route); }

std::optional<Run> Routes::run_of(Value route) {
  if (route.is_immediate() || route.header().low() != kRun) return std::nullopt;
  return Run{route.raw(kFirst), route.raw(kSecond)};
}

uint64_t Routes::birth(Value route) { return route.is_immediate() ? UINT64_MAX : route.raw(kBirth); }

bool Routes::has_recipe(Value route) { return birth(route) < kNoRecipe; }

bool Routes::is_varying(Value route) { return has_recipe(route) && birth(route) % 2 == kVarying; }

void Routes::add_sighting(Sighting sighting) {
  if (sightings_.size() == kMaxSightings) sightings_.pop_front();
  sightings_.push_back(sighting);
  young_sightings_ = std::min(young_sightings_ + 1, sightings_.size());
}

std::deque<Sighting> Routes::take_sightings() {
  young_sightings_ = 0;
  return std::exchange(sightings_, {});
}

void Routes::yield_large() {
  drop_long_routes(0);
  take_sightings();
  yield_if(
      [&](const Recipe& recipe) { return recipe.growth.last_bytes() >= kLargeBytes && !is_leased(recipe); });
}

void Routes::yield_indirect() {
  yield_if([&](const Recipe& recipe) {
    return recipe.is_indirect || (recipe.growth.last_bytes() >= kLargeBytes && is_leased(recipe));
  });
}

void Routes::yield_if(const auto& test) {
  for (const Id id : recipes_.ids()) {
    if (test(recipes_[id])) recipes_.erase(id);
  }
  std::erase_if(young_, [&](Id id) { return recipes_.find(id) == nullptr; });
}

void Routes::begin_collection(const heap::Collector& collector) {
  unreached_ = std::exchange(young_, {});
  has_traced_sightings_ = false;
  if (!collector.is_major()) return;
  unreached_ = recipes_.ids();
  for (const Id id : unreached_) recipes_[id].is_indirect = !collector.survives(recipes_[id].anchor);
  // A recipe leads to older ones. In this order one pass follows a chain, such as the rounds of a search.
  std::ranges::sort(
      std::ranges::stable_partition(unreached_, [&](Id id) { return !recipes_[id].is_indirect; }),
      std::greater(), [&](Id id) { return order_of(recipes_[id].anchor); });
  has_rising_recipe_ = false;
  pinned_bytes_ = 0;
}

bool Routes::trace_recipes(heap::Collector& collector) {
  if (trace_reached_recipes(collector)) return true;
  if (std::exchange(has_traced_sightings_, true) || sightings_.empty()) return false;
  trace_sightings(collector);
  return true;
}

void Routes::trace_sightings(heap::Collector& collector) {
  const size_t limit_bytes = collector.kept_bytes() + kMaxSightedBytes;
  const size_t young = std::exchange(young_sightings_, 0);
  for (size_t age = 0; age < (collector.is_major() ? sightings_.size() : young); ++age) {
    if (collector.is_major() && collector.kept_bytes() > limit_bytes) {
      sightings_.erase(sightings_.begin(), sightings_.end() - static_cast<ptrdiff_t>(age));
      return;
    }
    Sighting& sighting = sightings_[sightings_.size() - 1 - age];
    collector.trace(sighting.object);
    collector.trace(sighting.route);
    if (collector.is_young(sighting.object) || collector.is_young(sighting.route)) young_sightings_ = age + 1;
  }
}

bool Routes::trace_reached_recipes(heap::Collector& collector) {
  return std::erase_if(unreached_, [&](Id id) {
           Recipe& recipe = recipes_[id];
           if (!collector.survives(recipe.anchor)) return false;
           const bool is_spent = recipe.lease != 0 && recipe.is_indirect && !is_leased(recipe);
           if (is_spent && collector.is_major() && pinned_bytes_ > kMostChainBytes) {
             recipes_.erase(id);
             return true;
           }
           const size_t before = collector.is_major() ? collector.kept_bytes() : 0;
           collector.trace(recipe.thunk);
           const size_t bytes = collector.is_major() ? collector.kept_bytes() - before : 0;
           pinned_bytes_ += bytes;
           const bool yields = collector.is_major() && recipe.growth.is_runaway(bytes);
           has_rising_recipe_ = has_rising_recipe_ || recipe.growth.is_rising();
           if (yields && !is_leased(recipe)) {
             recipes_.erase(id);
           } else if (collector.is_young(recipe.anchor) || collector.is_young(recipe.thunk)) {
             young_.push_back(id);
           }
           return true;
         }) > 0;
}

void Routes::end_collection(const heap::Collector& collector) {
  constexpr size_t kStretchBytes = kStretchLinks * (2 + kWords) * sizeof(uint64_t);
  for (const uint64_t bits : std::exchange(stretches_, {})) {
    if (Value link{bits}; collector.survives(link)) stretches_.insert(link.bits);
  }
  drop_long_routes(heap_.limit_bytes() / kLimitPerLongRoutes / kStretchBytes);
  for (const Id id : std::exchange(unreached_, {})) recipes_.erase(id);
}

}  // namespace lazuli::graph
