#include "store/records/vetting.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace lazuli::store {
namespace {

constexpr size_t kRememberedRuns = 16;
// Two sound clocks differ in speed by less than a part in this.
constexpr int kDrift = 500;
// While a peer is heard often, this much does not add up either. Time that is lost at once still shows.
constexpr int kHeardDrift = 10;
constexpr Duration kSlack = 250ms;
// An idle replica takes four steps a second.
constexpr Duration kLeastGap = 500ms;
constexpr size_t kRememberedGaps = 16;

uint64_t milliseconds_in(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

}  // namespace

Vetting::Vetting(Rpc& rpc, const Peers& peers, Ledger& ledger, std::mt19937_64& random,
                 std::function<Time()> now, std::function<bool(Time)> has_stood_still)
    : rpc_(rpc),
      peers_(peers),
      ledger_(ledger),
      random_(random),
      now_(std::move(now)),
      has_stood_still_(std::move(has_stood_still)) {
  begin_run();
}

void Vetting::begin_run() {
  run_ = random_() | 1;
  began_ = watched_ = now_();
  gaps_.clear();
}

void Vetting::begin_again() {
  // The generator has gone back too, and would give the lives that were undone once more.
  random_.seed(random_() ^ now_().time_since_epoch().count());
  begin_run();
  ledger_.begin_life();
}

Time Vetting::watch_clock() {
  const Time now = now_();
  const Time last = std::exchange(watched_, now);
  if (now - last >= kLeastSnapshotTime && (!has_stood_still_ || has_stood_still_(last))) {
    spdlog::warn(
        "the replica has stood still for up to {:.1f} s, as if it were resumed from a snapshot, so it merges "
        "from both peers again",
        seconds(now - last));
    begin_again();
  } else if (now - last >= kLeastGap) {
    Greeting::Gap& gap = gaps_.emplace_back();
    gap.set_from_ms(milliseconds_in(last - began_));
    gap.set_until_ms(milliseconds_in(now - began_));
    if (gaps_.size() > kRememberedGaps) gaps_.pop_front();
  }
  return watched_;
}

bool Vetting::counts(size_t replica) const {
  return replica == peers_.self() || std::ranges::none_of(peers_.others(), [&](size_t peer) {
           return sightings_.at(peer).omits.at(replica);
         });
}

Future<Reply> Vetting::call(size_t replica, Request& request, Duration timeout) {
  *request.mutable_greeting() = greeting_for(replica);
  return rpc_.call(peers_.peer(replica), request, timeout);
}

bool Vetting::hear(size_t replica, const Reply& reply) {
  return !reply.has_greeting() || hear(replica, reply.greeting());
}

std::optional<size_t> Vetting::admit(const net::Peer& from, const Request& request) {
  if (from.address.port == 0) return std::nullopt;
  const std::optional<size_t> replica = peers_.index_of(from.address);
  if (!replica) {
    if (std::exchange(last_stranger_, from.address) != from.address)
      spdlog::warn("{} acts as a replica, but is not in this one's list", from.address.str());
    unavailable("{} is not in the list of replicas at {}", from.address.str(),
                peers_.peer(peers_.self()).address.str());
  }
  if (request.has_greeting()) hear(*replica, request.greeting());
  if (!counts(*replica) && (request.has_write() || request.has_confirm() || request.has_read()))
    unavailable("{}", kDisputedMessage);
  return replica;
}

Duration Vetting::Sighting::least_age(Time now) const { return age + (now - when) / kDrift * (kDrift - 1); }

void Vetting::Sighting::end(uint64_t ended_run) {
  ended_runs.push_back(ended_run);
  if (ended_runs.size() > kRememberedRuns) ended_runs.pop_front();
}

Greeting Vetting::greeting_for(size_t replica) {
  const Time now = watch_clock();
  const Sighting& sighting = sightings_.at(replica);
  Greeting greeting;
  greeting.set_run(run_);
  greeting.set_age_ms(milliseconds_in(now - began_));
  for (size_t each = 0; each < kReplicas; ++each) greeting.add_replicas(peers_.peer(each).address.str());
  greeting.set_your_run(sighting.run);
  greeting.set_is_known(sighting.known_run == run_);
  if (sighting.run != 0) greeting.set_your_least_age_ms(milliseconds_in(sighting.least_age(now)));
  greeting.mutable_your_ended_runs()->Assign(sighting.ended_runs.begin(), sighting.ended_runs.end());
  greeting.mutable_gaps()->Assign(gaps_.begin(), gaps_.end());
  return greeting;
}

bool Vetting::hear(size_t replica, const Greeting& greeting) {
  if (replica == peers_.self()) return true;
  const Time now = now_();
  const bool has_lost_time =
      greeting.your_run() == run_ && milliseconds_in(now - began_ + kSlack) < greeting.your_least_age_ms();
  if (has_lost_time || std::ranges::count(greeting.your_ended_runs(), run_) != 0) {
    spdlog::warn(
        "this machine may have gone back to a snapshot, so the replica merges from both peers again");
    begin_again();
  }

  Sighting& sighting = sightings_.at(replica);
  if (greeting.your_run() == run_) sighting.known_run = run_;
  if (std::ranges::count(sighting.ended_runs, greeting.run()) != 0) return false;
  if (greeting.run() != sighting.run && sighting.run != 0) {
    sighting.end(greeting.is_known() ? greeting.run() : sighting.run);
    if (greeting.is_known()) return false;
    sighting.last_age_ms = 0;
  }
  const auto was_heard_in = [&](const Greeting::Gap& gap) {
    return gap.from_ms() < sighting.last_age_ms && sighting.last_age_ms < gap.until_ms();
  };
  if (std::ranges::any_of(greeting.gaps(), was_heard_in)) {
    sighting.end(greeting.run());
    return false;
  }
  sighting.last_age_ms = std::max(sighting.last_age_ms, greeting.age_ms());
  const Duration age = std::chrono::milliseconds(greeting.age_ms());
  const Duration expected = sighting.least_age(now);
  if (std::exchange(sighting.run, greeting.run()) != greeting.run()) {
    sighting.age = age;
    sighting.when = now;
  } else if (age + kSlack >= expected) {
    sighting.age = std::max(age, expected - std::min(now - sighting.when, kLeastGap) / kHeardDrift);
    sighting.when = now;
  }
  compare_lists(replica, greeting);
  return true;
}

void Vetting::compare_lists(size_t replica, const Greeting& greeting) {
  for (const size_t other : peers_.others()) {
    const std::string address = peers_.peer(other).address.str();
    const bool omits = std::ranges::count(greeting.replicas(), address) == 0;
    if (!std::exchange(sightings_.at(replica).omits.at(other), omits) && omits) {
      spdlog::warn("{} does not list {} as a replica, so that one does not count until it does",
                   peers_.peer(replica).address.str(), address);
    }
  }
}

}  // namespace lazuli::store
