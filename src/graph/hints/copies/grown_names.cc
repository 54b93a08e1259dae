#include "graph/hints/copies/grown_names.h"

#include "graph/codec/meetings.h"

namespace lazuli::graph {
namespace {

// The search is a pause, and would otherwise wait for memory at every object.
constexpr size_t kPrefetchedVisits = 8;

void prefetch_fields(Value object) {
  for (const Value field : object.pointers().first(std::min<size_t>(object.header().pointer_count(), 8))) {
    if (!field.is_immediate()) __builtin_prefetch(field.object());
  }
}

}  // namespace

GrownNames::GrownNames(Tables& tables, ThunkCopies& thunks, Value wanted, int64_t most_objects)
    : tables_(tables), thunks_(thunks) {
  Meetings meetings;
  const auto is_new_structure = [&](Value value) {
    if (!value.is_evaluated() || value.is_immediate() || value.header().pointer_count() == 0) return false;
    Meetings::Place place = meetings.of(value);
    if (place.get() != Meetings::Met::Never) return false;
    place.set(Meetings::Met::Once);
    return true;
  };
  thunks_.for_each([&](const ThunkCopies::Copy& copy) {
    if (std::ssize(copies_) > most_objects || !is_new_structure(follow(copy.value))) return;
    visits_.push_back({follow(copy.value), static_cast<uint32_t>(copies_.size()), 0});
    copies_.push_back(copy);
  });
  for (uint32_t next = 0; next < visits_.size(); ++next) {
    if (next + 2 * kPrefetchedVisits < visits_.size()) {
      __builtin_prefetch(visits_[next + 2 * kPrefetchedVisits].object.object());
      prefetch_fields(visits_[next + kPrefetchedVisits].object);
    }
    const Value object = visits_[next].object;
    const std::span<Value> fields = object.pointers();
    if ((most_objects -= 1 + std::ssize(fields) / 16) < 0) return;
    for (uint32_t field = 0; field < fields.size(); ++field) {
      const Visit visit{follow(fields[field]), next, step_from(object.header(), field, tables_.code)};
      if (is_new_structure(visit.object)) visits_.push_back(visit);
      if (visit.object.is_evaluated() || !visit.object.header().is_blackhole()) continue;
      blackholes_.try_emplace(visit.object.bits, visit);
      if (visit.object == wanted) return;
    }
  }
  is_whole_ = true;
}

std::optional<GrownNames::Name> GrownNames::name_of(Value blackhole) const {
  const auto found = blackholes_.find(blackhole.bits);
  if (found == blackholes_.end()) return std::nullopt;
  Path path{{found->second.step, 1}};
  uint32_t next = found->second.parent;
  for (; visits_[next].parent != next; next = visits_[next].parent) {
    if (visits_[next].step != path.back().field) path.push_back({visits_[next].step, 0});
    ++path.back().count;
  }
  return Name{copies_[next], std::move(path)};
}

std::vector<heap::Handle> GrownNames::handles() const {
  std::vector<heap::Handle> handles;
  handles.reserve(visits_.size());
  for (const Visit& visit : visits_) handles.emplace_back(tables_.heap, visit.object);
  return handles;
}

bool GrownNames::is_below_own_data(Value blackhole) const {
  for (uint32_t next = blackholes_.at(blackhole.bits).parent;; next = visits_[next].parent) {
    const Entry entry = tables_.directory.find(visits_[next].object);
    if (entry != kNoEntry && tables_.directory.address(entry).origin == kSelf) return true;
    if (visits_[next].parent == next) return false;
  }
}

}  // namespace lazuli::graph
