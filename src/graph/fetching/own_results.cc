#include "graph/fetching/own_results.h"

#include <algorithm>
#include <utility>

#include "graph/packets/packet.h"
#include "heap/collector.h"

namespace lazuli::graph {
namespace {

// Every collection visits them.
constexpr size_t kMostWatched = 4096;
// About what a write-back's head has.
constexpr size_t kHeadObjects = 31;
constexpr size_t kLeastElements = 8;
constexpr size_t kMostElements = 1024;
constexpr size_t kLeastPartBytes = 256;
constexpr size_t kResultSteps = 512;
constexpr size_t kPartSteps = 32;

bool is_structure(Value value) { return value.is_evaluated() && !is_leaf(value); }

}  // namespace

OwnResults::OwnResults(Tables& tables, Sheets& sheets) : tables_(tables), sheets_(sheets) {
  tables_.heap.add_roots(this);
}

OwnResults::~OwnResults() { tables_.heap.remove_roots(this); }

void OwnResults::watch(Value spark, uint32_t code) {
  if (watched_.size() == kMostWatched) watched_.erase(watched_.begin(), watched_.begin() + kMostWatched / 2);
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
    if (is_structure(value) && tables_.directory.find(value) == kNoEntry &&
        heads_.cut(value, 2 * kFirstPacketBytes, Heads::Use::Result, watched.code) == Heads::Verdict::Lazy)
      cut(value, watched.code);
    return value.is_evaluated() || value.kind() == Kind::Remote;
  });
  if (tables_.own_parts.size() < prune_at_) return;
  absl::erase_if(tables_.own_parts, [&](const auto& part) {
    return tables_.directory.find(Address{kSelf, part.first}) == kNoEntry;
  });
  prune_at_ = 2 * tables_.own_parts.size() + kMostElements;
}

void OwnResults::forget() {
  watched_.clear();
  for (const auto& [slot, part] : std::exchange(tables_.own_parts, {})) {
    if (const Entry entry = tables_.directory.find(Address{kSelf, slot}); entry != kNoEntry)
      tables_.directory.clear(entry, Flag::Part);
  }
}

void OwnResults::cut(Value result, uint32_t code) {
  size_t steps = kResultSteps;
  if (estimate_.bytes_behind(result, steps) < 2 * kFirstPacketBytes) return;
  const Part row = sheets_.next_row(code);
  places_.assign(1, {result, {}});
  size_t next = 0;
  for (; next < places_.size() && next < kHeadObjects; ++next) {
    Place place = places_[next];
    const size_t count = place.value.header().pointer_count();
    if (place.value.kind() == Kind::Array && count >= kLeastElements) {
      for (size_t field = 0; field < count && count <= kMostElements; ++field)
        label({follow(place.value.pointer(field)), place.trail.then(field)}, row);
    } else if (next < 2 && count == 2 && estimate_.is_list_of_parts(place.value)) {
      for (; is_structure(place.value); place = {follow(place.value.pointer(1)), place.trail.then(1)})
        label({follow(place.value.pointer(0)), place.trail.then(0)}, row);
    } else if (place.value.kind() == Kind::Bytes) {
      if (next > 0 && sheets_.has_parts(code)) label(place, row);
    } else {
      for (size_t field = 0; field < count; ++field) {
        const Value value = follow(place.value.pointer(field));
        if (is_structure(value) && !must_stay_along(value, place.value))
          places_.push_back({value, place.trail.then(field)});
      }
    }
  }
  for (; next < places_.size() && sheets_.has_parts(code); ++next) label(places_[next], row);
}

// What has an address is shared, or came from elsewhere.
void OwnResults::label(const Place& place, Part part) {
  Directory& directory = tables_.directory;
  if (!is_structure(place.value) || long_length(place.value) > 0 || directory.find(place.value) != kNoEntry ||
      (place.value.header().has_marks() &&
       (!can_mark(place.value) || has_mark(place.value.header(), Mark::Sent))))
    return;
  size_t steps = kPartSteps;
  part.bytes = static_cast<uint32_t>(estimate_.bytes_behind(place.value, steps));
  if (part.bytes < kLeastPartBytes || part.bytes > kMaxPacketBytes) return;
  part.column = place.trail.column();
  const Entry entry = directory.add(place.value);
  directory.set(entry, Flag::Part);
  tables_.own_parts[directory.address(entry).slot] = part;
}

}  // namespace lazuli::graph
