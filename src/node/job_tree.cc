#include "node/job_tree.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "node/tally.h"
#include "store/encoding.h"

namespace lazuli::node {
namespace {

size_t place_in(const sched::Roster& roster, const net::Peer& self) {
  const std::optional<size_t> place = roster.place_of(self);
  if (!place) throw Error("malformed roster: it leaves out its receiver");
  return *place;
}

double processor_seconds(const wire::Tally& tally) {
  return store::counter(tally.stats(), "processor_seconds");
}

}  // namespace

std::optional<sched::Roster> JobTree::announced(const wire::Pulse& pulse, const sched::Members& known) {
  if (!pulse.has_spec()) return std::nullopt;
  sched::Members members =
      pulse.members_digest() == known.digest() ? known : sched::Members::decode(pulse.members());
  if (pulse.members_digest() != members.digest()) return std::nullopt;
  return sched::Roster::decode(pulse.roster(), std::move(members));
}

JobTree::JobTree(net::Transport& transport, RunId run, const wire::Spec& spec, sched::Roster roster,
                 Time start)
    : transport_(transport),
      run_(run),
      spec_(spec),
      roster_(std::move(roster)),
      place_(place_in(roster_, transport.self())),
      start_(start),
      has_spread_(place_ != 0) {}

void JobTree::spread(Time now) {
  has_spread_ = true;
  pulse(now);
}

// The nodes that a restore has waited for are among the run's first, which own equal ranges of its tables.
void JobTree::update_roster(std::span<const net::Peer> members) {
  if (spec_.is_restart() && !has_spread_) {
    roster_ = {roster_.root(), sched::Members({members.begin(), members.end()})};
  } else {
    roster_.update(members);
  }
}

void JobTree::close(sched::Roster::Closure closure, Time now) {
  roster_.close(closure);
  pulse(now);
}

void JobTree::pulse(Time now) {
  ++sequence_;
  pass_on(now);
}

void JobTree::end(Duration patience, Time now) {
  state_ = State::kEnding;
  deadline_ = now + patience;
  pulse(now);
}

bool JobTree::on_pulse(const net::Peer& from, const wire::Pulse& pulse, Time now) {
  if (is_root() || state_ == State::kEnded || pulse.sequence() < sequence_) return false;
  if (!pulse.roster().empty()) {
    sched::Roster roster = sched::Roster::decode(pulse.roster(), roster_.members());
    if (place_in(roster, transport_.self()) != place_) throw Error("malformed roster: a node has moved");
    if (roster.version() > roster_.version()) roster_ = std::move(roster);
  }
  if (parent_ != from) parent_watch_ = net::Watch(transport_, from);
  parent_ = from;
  silent_at_ = now + kOrphanLife;
  orphaned_at_ = kNever;
  sequence_ = pulse.sequence();
  if (state_ == State::kEnding) return false;
  deadline_ = pulse.is_last() ? now + std::min(Duration(pulse.patience_ns()), kOrphanLife) : kNever;
  wants_timelines_ = pulse.wants_timelines();
  cut_ = pulse.cut();
  read_data_.insert(pulse.read_data().begin(), pulse.read_data().end());
  if (pulse.is_last()) state_ = State::kEnding;
  pass_on(now);
  return !pulse.is_last();
}

void JobTree::pass_on(Time now) {
  if (!has_spread_) return;
  std::map<size_t, Child> before = std::exchange(children_, {});
  for (std::vector<size_t> places = roster_.children(place_); !places.empty();) {
    const size_t place = places.back();
    places.pop_back();

    Child& child = children_[place];
    if (const auto known = before.find(place); known != before.end()) {
      child = std::move(known->second);
    } else {
      child.watch = net::Watch(transport_, roster_.at(place));
    }
    if (child.is_lost) std::ranges::copy(roster_.children(place), std::back_inserter(places));
  }
  for (auto& [place, child] : children_) {
    // One that has left the cluster may still be alive, and must hear of the end.
    if (child.is_lost && !roster_.is_present(place) && state_ == State::kRunning) {
      child.watch = {};
    } else if (child.sequence < sequence_) {
      send_pulse(place, child, now);
    }
  }
}

void JobTree::send_pulse(size_t place, Child& child, Time now) {
  wire::Control message;
  wire::Pulse& pulse = *message.mutable_pulse();
  pulse.set_sequence(child.sequence = sequence_);
  pulse.set_age_ns((now - start_).count());
  pulse.set_wants_timelines(wants_timelines_);
  pulse.mutable_read_data()->Add(read_data_.begin(), read_data_.end());
  if (cut_.epoch() != 0) *pulse.mutable_cut() = cut_;
  if (state_ != State::kRunning) {
    pulse.set_is_last(true);
    pulse.set_patience_ns(std::max(deadline_ - now, Duration{}).count() / 8 * 7);
  } else if (!child.is_lost) {
    if (!std::exchange(child.has_spec, true)) {
      *pulse.mutable_spec() = spec_;
      pulse.set_members_digest(roster_.members().digest());
      if (child.lacks_members) pulse.set_members(roster_.members().encode());
    }
    if (std::exchange(child.roster_version, roster_.version()) != roster_.version())
      pulse.set_roster(roster_.encode());
  }
  send_in_run(transport_, roster_.at(place), net::Channel::kJobs, run_, message.SerializeAsString());
}

void JobTree::report(const wire::Tally& own) {
  if (!parent_) return;
  wire::Control message;
  wire::Report& report = *message.mutable_report();
  *report.mutable_own() = own;
  *report.mutable_below() = below();
  report.set_is_last(state_ == State::kEnded);
  send_in_run(transport_, *parent_, net::Channel::kJobs, run_, message.SerializeAsString());
  if (orphaned_at_ != kNever && state_ == State::kRunning && parent_ != roster_.root())
    send_in_run(transport_, roster_.root(), net::Channel::kJobs, run_, message.SerializeAsString());
}

JobTree::Child* JobTree::find_child(const net::Peer& peer) {
  const auto found =
      std::ranges::find_if(children_, [&](const auto& entry) { return roster_.at(entry.first) == peer; });
  return found == children_.end() ? nullptr : &found->second;
}

const wire::Tally* JobTree::counters_of(const net::Peer& peer) {
  const Child* child = find_child(peer);
  return child == nullptr || child->is_lost || child->has_ended ? nullptr : &child->own;
}

void JobTree::on_report(const net::Peer& from, wire::Report report, Time now) {
  Child* child = find_child(from);
  if (child == nullptr) return;
  if (report.lacks_spec() && state_ != State::kRunning) return on_peer_lost(from, now);
  if (report.lacks_spec()) {
    *child = {.watch = net::Watch(transport_, from), .lacks_members = true};
    return pass_on(now);
  }
  if (!child->own.has_stats()) on_first_report(place_in(roster_, from), report);
  child->unheard_seconds = 0;
  child->own = std::move(*report.mutable_own());
  child->below = std::move(*report.mutable_below());
  child->has_ended = report.is_last();
  if (!std::exchange(child->is_lost, false)) return;
  child->watch = net::Watch(transport_, from);
  pass_on(now);
}

void JobTree::on_first_report(size_t place, const wire::Report& report) {
  double heard_seconds = processor_seconds(report.own()) + processor_seconds(report.below());
  for (auto above = children_.find(roster_.parent(place)); above != children_.end();
       above = children_.find(roster_.parent(above->first))) {
    const double part = std::min(heard_seconds, above->second.unheard_seconds);
    above->second.unheard_seconds -= part;
    heard_seconds -= part;
  }
}

void JobTree::on_peer_lost(const net::Peer& peer, Time now) {
  if (peer == parent_ && state_ == State::kRunning) orphaned_at_ = std::min(orphaned_at_, now);
  Child* child = find_child(peer);
  if (child == nullptr || child->is_lost || child->has_ended) return;
  child->is_lost = true;
  child->roster_version = 0;
  child->own.clear_progress();
  child->unheard_seconds = processor_seconds(child->below);
  child->below.Clear();
  pass_on(now);
}

void JobTree::on_gone(const net::Peer& peer) { is_root_gone_ = is_root_gone_ || peer == roster_.root(); }

Time JobTree::step(Time now, bool root_may_live) {
  if (orphaned_at_ != kNever && state_ == State::kRunning) {
    deadline_ = root_may_live ? kNever : std::min(deadline_, now + kOrphanLife);
    if (is_root_gone_) deadline_ = orphaned_at_ + kOrphanLife;
  }
  const auto is_done = [](const auto& entry) { return entry.second.is_lost || entry.second.has_ended; };
  if (now >= deadline_ || (state_ == State::kEnding && std::ranges::all_of(children_, is_done))) {
    state_ = State::kEnded;
  }
  return std::min(deadline_, silent_at_);
}

bool JobTree::take_silence(Time now) {
  if (now < silent_at_) return false;
  silent_at_ = now + kOrphanLife;
  return true;
}

std::vector<net::Peer> JobTree::relatives() const {
  std::vector<net::Peer> peers = children();
  if (parent_) peers.insert(peers.begin(), *parent_);
  return peers;
}

std::vector<net::Peer> JobTree::children() const {
  std::vector<net::Peer> peers;
  for (const auto& [place, child] : children_) {
    if (!child.is_lost) peers.push_back(roster_.at(place));
  }
  return peers;
}

wire::Tally JobTree::below() const {
  wire::Tally total;
  for (const auto& [place, child] : children_) {
    add_to(total, child.own);
    add_to(total, child.below);
    if (child.unheard_seconds > 0)
      (*total.mutable_stats()->mutable_more())["processor_seconds"] += child.unheard_seconds;
  }
  return total;
}

}  // namespace lazuli::node
