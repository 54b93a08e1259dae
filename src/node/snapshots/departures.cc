#include "node/snapshots/departures.h"

#include <algorithm>

namespace lazuli::node {
namespace {

// Nodes that die together are not missed at quite the same moment.
constexpr Duration kSettlingTime = 30ms;
// For the store to drop a node that its parent has lost: as a rule, and at most.
constexpr Duration kUsualWaitForStore = 1s;
constexpr Duration kPatienceWithStore = 30s;

}  // namespace

Duration bounded_duration(double seconds) {
  if (seconds >= lazuli::seconds(policy::kUnboundedStake)) return policy::kUnboundedStake;
  return std::chrono::duration_cast<Duration>((seconds > 0 ? seconds : 0) * 1s);
}

Departures::Departures(const store::Lessons& lessons, Time start)
    : earlier_{.losses = lessons.losses(),
               .watched = bounded_duration(lessons.watched_seconds()),
               .futile_runs = lessons.futile_runs(),
               .futile_time = bounded_duration(lessons.futile_seconds())},
      start_(start),
      last_loss_(start) {}

Time Departures::next_loss() const {
  const policy::LossRecord known = record(last_loss_);
  return known.losses < 1 ? kNever
                          : last_loss_ + std::chrono::duration_cast<Duration>(known.watched / known.losses);
}

void Departures::on_missing(const wire::Departure& news, Time now) {
  const net::Peer node = net::Peer::from_bytes(news.node());
  forget(node);
  missing_.push_back({node, bounded_duration(news.stake_seconds()), news.has_left(), now});
}

void Departures::forget(const net::Peer& node) {
  std::erase_if(missing_, [&](const Missing& one) { return one.node == node; });
}

Time Departures::earliest_cut(Time due) const {
  return missing_.empty()
             ? due
             : std::clamp(missing_.back().since + kUsualWaitForStore, due, due + kUsualWaitForStore);
}

std::optional<Departures::Loss> Departures::take_loss(const sched::Roster& roster, Time now) {
  next_look_ = missing_.empty() ? kNever : missing_.back().since + kSettlingTime;
  if (now < next_look_) return std::nullopt;
  Loss loss;
  std::erase_if(missing_, [&](const Missing& one) {
    if (!one.has_left && roster.is_present(roster.place_of(one.node).value_or(0)))
      return now >= one.since + kPatienceWithStore;
    loss.stake = std::max(loss.stake, one.stake);
    loss.nodes.push_back(one.node);
    return true;
  });
  next_look_ = missing_.empty() ? kNever : missing_.front().since + kPatienceWithStore;
  return loss.nodes.empty() ? std::nullopt : std::optional(std::move(loss));
}

void Departures::describe(store::Lessons& lessons, bool ends_in_order, std::optional<Duration> unsaved,
                          Time now) const {
  const policy::LossRecord next = earlier_.after(now - start_, losses_ + (ends_in_order ? 0 : 1));
  lessons.set_losses(next.losses);
  lessons.set_watched_seconds(seconds(next.watched));
  // One that never got to evaluate says nothing of how long a run lasts.
  if (unsaved == Duration{}) return;
  lessons.set_futile_runs(unsaved && !ends_in_order ? next.futile_runs + 1 : 0);
  lessons.set_futile_seconds(seconds(unsaved.value_or(Duration{})));
}

}  // namespace lazuli::node
