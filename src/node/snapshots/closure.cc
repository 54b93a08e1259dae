#include "node/snapshots/closure.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <climits>

namespace lazuli::node {
namespace {

void add_place(std::string& places, size_t place) {
  places.resize(std::max(places.size(), place / CHAR_BIT + 1));
  char& bits = places[place / CHAR_BIT];
  bits = static_cast<char>(bits | 1 << place % CHAR_BIT);
}

bool has_place(std::string_view places, size_t place) {
  return place / CHAR_BIT < places.size() && (places[place / CHAR_BIT] >> place % CHAR_BIT & 1) != 0;
}

}  // namespace

wire::Ties ties_of(const snapshot::wire::Summary& summary, const sched::Roster& roster, size_t place) {
  wire::Ties ties;
  ties.set_place(place);
  ties.set_has_gap(summary.has_gap());
  for (const std::string& peer : summary.sources()) {
    const std::optional<size_t> source = roster.place_of(net::Peer::from_bytes(peer));
    source ? add_place(*ties.mutable_sources(), *source) : ties.set_has_gap(true);
  }
  for (const std::string& peer : summary.deserted()) {
    if (const std::optional<size_t> reader = roster.place_of(net::Peer::from_bytes(peer)))
      add_place(*ties.mutable_deserted(), *reader);
  }
  return ties;
}

bool is_closed(const wire::Gathered& gathered) {
  absl::flat_hash_map<size_t, const wire::Ties*> parts;
  for (const wire::Ties& ties : gathered.ties()) parts[ties.place()] = &ties;
  if (!parts.contains(0)) return false;
  absl::flat_hash_set<size_t> seen{0};
  for (std::vector open{parts[0]}; !open.empty();) {
    const wire::Ties& reader = *open.back();
    open.pop_back();
    if (reader.has_gap()) return false;
    for (size_t place = 0; place < reader.sources().size() * CHAR_BIT; ++place) {
      if (!has_place(reader.sources(), place)) continue;
      const auto source = parts.find(place);
      if (source == parts.end() || has_place(source->second->deserted(), reader.place())) return false;
      if (seen.insert(place).second) open.push_back(source->second);
    }
  }
  return true;
}

}  // namespace lazuli::node
