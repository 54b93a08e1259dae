#include "graph/repair/sightings.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "graph/repair/positions.h"

namespace lazuli::graph {
namespace {

// Something that very many results mention is walked for the oldest of them.
constexpr uint32_t kMaxVisits = 32;

class Spreader {
 public:
  explicit Spreader(Tables& tables) : tables_(tables), positions_(tables.routes, tables.code) {}

  // Sightings must come in the order of their births.
  void spread(const Sighting& sighting) {
    birth_ = Routes::birth(sighting.route);
    positions_.start(sighting.route);
    visit(sighting.object, Positions::kRoot, 0);
    while (!pending_.empty()) {
      const auto [object, position] = pending_.back();
      pending_.pop_back();
      for (uint32_t field = 0; field < object.header().pointer_count(); ++field)
        visit(object.pointer(field), position, field);
    }
  }

 private:
  struct Visits {
    uint64_t last_birth = 0;
    uint32_t count = 0;
  };

  void visit(Value value, uint32_t parent, uint32_t field) {
    value = look(tables_.machine, value);
    if (is_leaf(value)) return;
    Visits& visits = visits_[value.bits];
    if (std::exchange(visits.last_birth, birth_) == birth_ || ++visits.count > kMaxVisits) return;
    if (value.is_evaluated()) pending_.emplace_back(value, positions_.add(value.header(), parent, field));

    Placeholder* record = tables_.placeholders.of(value);
    if (record == nullptr || record->has_fixed_route()) return;
    Value first = record->route();
    Value second = positions_.route_to(parent, field);
    // A repair counts its way along the route, so what it has tried stays in front.
    if ((!record->is_in_repair() || (record->failures() == 1 && !record->is_asked())) &&
        Routes::is_older(second, first))
      std::swap(first, second);
    tables_.placeholders.set_route(*record, tables_.routes.either(first, second));
  }

  Tables& tables_;
  Positions positions_;
  uint64_t birth_ = 0;
  absl::flat_hash_map<uint64_t, Visits> visits_;
  std::vector<std::pair<Value, uint32_t>> pending_;  // With their positions.
};

}  // namespace

void spread_sightings(Tables& tables) {
  std::deque<Sighting> sightings = tables.routes.take_sightings();
  std::ranges::sort(sightings, Routes::is_older, &Sighting::route);
  Spreader spreader(tables);
  for (const Sighting& sighting : sightings) spreader.spread(sighting);
}

}  // namespace lazuli::graph
