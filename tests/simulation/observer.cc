#include "simulation/observer.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace lazuli::simulation {
namespace {

constexpr size_t kFields = 24;

// All the nodes of a simulation map code at the same addresses, so headers can be compared.
uint64_t head_of(Value value) {
  if (value.is_immediate()) return value.bits;
  const Header header = value.header();
  if (header.kind() == Kind::Bytes) return absl::HashOf(value.bytes());
  return absl::HashOf(header.unmarked().bits, absl::MakeConstSpan(&value.raw(0), header.raws()));
}

}  // namespace

std::optional<std::string> repeated_entry(std::string_view log) {
  absl::flat_hash_set<std::string> seen;
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(std::string(log), '\n'))) {
    if (line.starts_with("once ") && !seen.insert(line).second) return line;
  }
  return std::nullopt;
}

bool Observer::on_event() {
  for (Gaze& gaze : gazes_) {
    gaze.credit += gaze.objects_per_event;
    if (gaze.credit <= 0) continue;
    for (size_t node = 0; node < cluster_.size(); ++node) look_at(node, gaze);
    gaze.credit = std::min(gaze.credit, -gaze.objects_per_event);
  }
  return disagreement_.empty();
}

void Observer::look_at(size_t node, Gaze& gaze) {
  if (cluster_.node(node) == nullptr) return;
  for (const auto& [run, job] : cluster_.node(node)->node().jobs()) {
    if (job->evaluation() == nullptr) continue;
    job->evaluation()->global_heap().observe([&](const net::Peer& origin, uint64_t slot, Value value) {
      const uint64_t place = absl::HashOf(run, origin, slot);
      objects_left_ = gaze.objects_per_value;
      see({.place = place, .origin = &origin, .slot = slot}, value, gaze.depth);
      gaze.credit -= gaze.objects_per_value - objects_left_;
    });
    compare_sights(node);
  }
}

// Each evaluation of `memo` names a table of its own, which no program can see. The name ends with its node.
bool Observer::is_name_of_table(Value value) {
  if (value.is_immediate() ||
      value.header() != Header::of_length(Kind::Bytes, sizeof(memo::Digest) + net::Peer::kWireBytes))
    return false;
  const net::Address maker = net::Peer::from_bytes(memo::maker_in(value.bytes())).address;
  for (size_t node = 0; node < cluster_.size(); ++node) {
    if (cluster_.address(node) == maker) return true;
  }
  return false;
}

void Observer::see(Sight sight, Value value, int depth) {
  if (objects_left_ == 0) return;
  --objects_left_;
  value = follow(value);
  if (!value.is_evaluated()) return;
  sight.head = exemptions_.names_of_tables && is_name_of_table(value) ? 0 : head_of(value);
  sights_.push_back(sight);
  if (value.is_immediate() || depth == 0) return;
  // The elements of an array may be copies, which have no addresses of their own.
  const size_t count = value.header().pointer_count();
  const uint64_t above = sight.place;
  for (size_t field = 0; field < count; field += 1 + count / kFields) {
    sight.place = absl::HashOf(above, field);
    see(sight, value.pointer(field), depth - 1);
  }
}

// The table is far larger than a cache. Waiting for each place in turn took a third of a long run's time
void Observer::compare_sights(size_t node) {
  constexpr size_t kAhead = 16;
  for (size_t index = 0; index < sights_.size() && disagreement_.empty(); ++index) {
    if (index + kAhead < sights_.size()) heads_.prefetch(sights_[index + kAhead].place);
    const Sight& sight = sights_[index];
    if (heads_.try_emplace(sight.place, sight.head).first->second == sight.head) continue;
    disagreement_ = fmt::format("{} has another value than was seen before for slot {} of {}",
                                cluster_.address(node).str(), sight.slot, sight.origin->address.str());
  }
  sights_.clear();
}

}  // namespace lazuli::simulation
