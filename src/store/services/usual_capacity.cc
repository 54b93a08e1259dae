#include "store/services/usual_capacity.h"

#include <algorithm>
#include <optional>

namespace lazuli::store {
namespace {

// A message's delay makes what it tells seem later, and must not keep that alive as it goes back and forth.
constexpr Duration kLongestDelay = 5s;

bool covers(const Capacity& one, const Capacity& other) {
  return other.nodes() <= one.nodes() && other.node_bytes() <= one.node_bytes();
}

}  // namespace

void UsualCapacity::note(const Capacity& capacity, Time now) {
  std::erase_if(past_, [&](const auto& entry) {
    const auto& [earlier, ended] = entry;
    return now >= ended + kLongestAbsence || (ended <= now && covers(capacity, earlier));
  });
  past_.emplace_back(capacity, now);
}

Capacity UsualCapacity::at(Time now, Capacity present) const {
  for (const auto& [earlier, ended] : past_) {
    if (now >= ended + kLongestAbsence) continue;
    present.set_nodes(std::max(present.nodes(), earlier.nodes()));
    present.set_node_bytes(std::max(present.node_bytes(), earlier.node_bytes()));
  }
  return present;
}

Duration UsualCapacity::absence(Time now, const Capacity& present) const {
  std::optional<Time> latest;
  for (const auto& [earlier, ended] : past_) {
    if (now < ended + kLongestAbsence && !covers(present, earlier))
      latest = std::max(latest.value_or(ended), ended);
  }
  return now - latest.value_or(now);
}

void UsualCapacity::tell(Members& members, Time now) const {
  for (const auto& [earlier, ended] : past_) {
    if (now >= ended + kLongestAbsence) continue;
    PastCapacity& told = *members.add_past();
    *told.mutable_capacity() = earlier;
    told.set_ended_ms_ago((now - ended) / 1ms);
  }
}

void UsualCapacity::hear(const Members& members, Time now) {
  for (const PastCapacity& told : members.past()) {
    const Time ended = now - std::chrono::milliseconds(told.ended_ms_ago());
    const auto is_as_good = [&](const auto& entry) {
      return covers(entry.first, told.capacity()) && ended <= entry.second + kLongestDelay;
    };
    if (std::ranges::none_of(past_, is_as_good)) note(told.capacity(), ended);
  }
}

}  // namespace lazuli::store
