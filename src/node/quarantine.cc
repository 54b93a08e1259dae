#include "node/quarantine.h"

#include <algorithm>

#include "node/snapshots/departures.h"

namespace lazuli::node {
namespace {

constexpr Duration kFirstTerm = 20s;
constexpr uint32_t kMostStrikes = 8;
// A node that has behaved for so many terms starts afresh.
constexpr int kRememberedTerms = 8;
// Most are dead, and never return.
constexpr size_t kMostSuspects = 32;

}  // namespace

Duration Quarantine::Suspect::term() const {
  return kFirstTerm * (1 << (std::clamp(strikes, 1U, kMostStrikes) - 1));
}

Quarantine::Quarantine(const store::Lessons& lessons, Time start) {
  for (const store::Lessons::Suspect& one : lessons.suspects())
    suspects_.push_back(
        {net::Peer::from_bytes(one.node()), one.strikes(), start - bounded_duration(one.seconds_ago())});
}

void Quarantine::blame(std::span<const net::Peer> lost, size_t nodes, Time now) {
  if (lost.size() > std::max<size_t>(nodes / 8, 1)) return;
  std::erase_if(suspects_,
                [&](const Suspect& one) { return now >= one.since + kRememberedTerms * one.term(); });
  for (const net::Peer& node : lost) {
    Suspect suspect{node, 1, now};
    if (const auto known = std::ranges::find(suspects_, node, &Suspect::node); known != suspects_.end()) {
      suspect.strikes += known->strikes;
      suspects_.erase(known);
    }
    suspects_.push_back(suspect);
  }
  while (suspects_.size() > kMostSuspects)
    suspects_.erase(std::ranges::min_element(suspects_, {}, &Suspect::strikes));
}

std::vector<net::Peer> Quarantine::admit(std::span<const net::Peer> members, Time now) const {
  std::vector<net::Peer> admitted(members.begin(), members.end());
  for (const Suspect& one : suspects_) {
    if (now < one.since + one.term()) std::erase(admitted, one.node);
  }
  if (2 * admitted.size() <= members.size()) admitted.assign(members.begin(), members.end());
  return admitted;
}

Time Quarantine::next_release(Time now) const {
  Time next = kNever;
  for (const Suspect& one : suspects_) {
    if (const Time end = one.since + one.term(); end > now) next = std::min(next, end);
  }
  return next;
}

void Quarantine::describe(store::Lessons& lessons, Time now) const {
  lessons.clear_suspects();
  for (const Suspect& one : suspects_) {
    store::Lessons::Suspect& out = *lessons.add_suspects();
    out.set_node(one.node.bytes());
    out.set_strikes(one.strikes);
    out.set_seconds_ago(seconds(now - one.since));
  }
}

}  // namespace lazuli::node
