#include "node/snapshots/gathering.h"

#include <algorithm>

#include "node/snapshots/closure.h"

namespace lazuli::node {
namespace {

// The most that goes to the replicas of one part, if there is a shared folder.
constexpr size_t kSmallPartBytes = size_t{256} << 10;

}  // namespace

void Gathering::on_message(const net::Peer& from, wire::SnapshotMessage message) {
  switch (message.body_case()) {
    case wire::SnapshotMessage::kGathered:
      // A child can answer before this node's next step.
      follow_cut();
      if (message.gathered().epoch() == epoch_ && awaited_.erase(from) > 0)
        add(std::move(*message.mutable_gathered()));
      return;
    case wire::SnapshotMessage::kWantsParts:
    case wire::SnapshotMessage::kParts:
    case wire::SnapshotMessage::kLoaded:
      return loading_.on_message(from, std::move(message));
    case wire::SnapshotMessage::kDeparture:
      if (tree_.is_root()) tell_root(std::move(*message.mutable_departure()));
      return;
    case wire::SnapshotMessage::BODY_NOT_SET:
      throw Error("empty message about a snapshot");
  }
}

size_t Gathering::inline_bytes() const {
  // Only the replicas outlive all the nodes' own disks.
  const bool is_shared = context_.vault.is_shared();
  return std::min(
      context_.settings.snapshots.small_part_bytes.value_or(is_shared ? kSmallPartBytes : SIZE_MAX),
      kMostInlineBytes / (tree_.is_root() && !is_shared ? 1 : tree_.roster().size()));
}

void Gathering::on_notice(snapshot::wire::Notice& notice) {
  if (notice.has_piece()) shelf_.on_piece(*notice.mutable_piece(), inline_bytes());
  if (notice.has_summary()) {
    const bool sweeps_shared = has_turn_to_sweep(notice.summary().epoch());
    ties_ = ties_of(notice.summary(), tree_.roster(), tree_.place());
    shelf_.on_summary(std::move(*notice.mutable_summary()), sweeps_shared);
  }
  loading_.on_notice(notice);
}

void Gathering::on_peer_lost(const net::Peer& peer) {
  loading_.on_peer_lost(peer);
  if (peer == answered_) answered_.reset();
  if (peer == tree_.roster().root() && !tree_.is_root()) last_wanted_ = 0;
  if (awaited_.erase(peer) > 0) gathered_.set_is_interrupted(true);
}

// The root sweeps its shared folder after each cut, but it may have none, or another. A large job's is long.
bool Gathering::has_turn_to_sweep(uint32_t epoch) const {
  constexpr size_t kNodesPerTurn = 8;
  constexpr size_t kMostTurns = 32;
  return (epoch + tree_.place()) % std::min(1 + tree_.roster().size() / kNodesPerTurn, kMostTurns) == 0;
}

void Gathering::follow_cut() {
  const uint32_t epoch = tree_.cut().epoch();
  if (epoch <= epoch_) return;
  context_.keeper.remove_unkept(Hash::from_bytes(spec_.job()), tree_.cut().kept(), has_turn_to_sweep(epoch));
  epoch_ = epoch;
  // Otherwise its worker has had no message, and will cut before it reads one.
  awaits_own_ = loading_.has_begun() && !loading_.has_failed();
  const std::vector<net::Peer> children = tree_.children();
  awaited_ = {children.begin(), children.end()};
  gathered_.Clear();
  gathered_.set_epoch(epoch);
  answer_.reset();
  answered_.reset();
}

// An adopted child answers its own parent, once that is back.
void Gathering::forget_former_children() {
  if (awaited_.empty()) return;
  const std::vector<net::Peer> children = tree_.children();
  if (std::erase_if(awaited_,
                    [&](const net::Peer& peer) { return std::ranges::count(children, peer) == 0; }) > 0)
    gathered_.set_is_interrupted(true);
}

void Gathering::add(wire::Gathered more) {
  for (store::SnapshotPart& part : *more.mutable_parts()) *gathered_.add_parts() = std::move(part);
  more.clear_parts();
  more.set_cost_seconds(std::max(gathered_.cost_seconds(), more.cost_seconds()));
  if (!gathered_.obstacle().empty()) more.clear_obstacle();
  gathered_.MergeFrom(more);
  if (gathered_.ByteSizeLong() > 2 * kMostInlineBytes && gathered_.obstacle().empty())
    gathered_.set_obstacle(
        "it is too large for the replicas, and no disk or --snapshots folder takes its parts");
  if (!gathered_.obstacle().empty()) gathered_.clear_parts();
}

void Gathering::order_worker(Time now) {
  const wire::Cut& cut = tree_.cut();
  snapshot::wire::Order order;
  if (cut.may_join() && !std::exchange(has_joined_, true)) {
    order.set_join(true);
    order_(order, now);
  }
  if (!cut.unfounded().empty() && std::ranges::count(cut.unfounded(), context_.transport.self().bytes()) > 0)
    shelf_.build_on_none_up_to(cut.unfounded_epoch());
  if (shelf_.inherit(loading_.take_bases())) base_ = kLoadingEpoch;
  const uint32_t last = std::max(cut.committed_epoch(), kLoadingEpoch);
  const uint32_t base = shelf_.can_build_on(last) ? last : 0;
  if (std::exchange(base_, base) != base) {
    order.set_base(base);
    order_(order, now);
  }
  if (epoch_ > kLoadingEpoch && std::exchange(ordered_epoch_, epoch_) != epoch_) {
    order.set_cut(epoch_);
    order_(order, now);
  }
  if (!tree_.is_root() && std::exchange(probes_, cut.probes()) < cut.probes()) {
    order.set_probe(true);
    order_(order, now);
  }
  order.set_piece_taken(true);
  for (size_t credit = shelf_.take_credit(); credit > 0; --credit) order_(order, now);
}

void Gathering::order_census(Time now) {
  snapshot::wire::Order order;
  order.set_census(true);
  order_(order, now);
}

void Gathering::step(Time now) {
  loading_.step(now);
  follow_cut();
  if (loading_.has_begun()) order_worker(now);

  std::optional<wire::Gathered> own = shelf_.take_part(epoch_);
  if (own && std::exchange(awaits_own_, false)) {
    *own->add_ties() = std::move(ties_);
    add(std::move(*own));
  }
  forget_former_children();
  if (epoch_ > kLoadingEpoch && !answer_ && !awaits_own_ && awaited_.empty()) answer_ = std::move(gathered_);
  if (!answer_ || !tree_.parent() || answered_ == tree_.parent() || tree_.is_orphaned()) return;
  answered_ = tree_.parent();
  wire::SnapshotMessage message;
  *message.mutable_gathered() = *answer_;
  send(answered_.value(), std::move(message));
}

std::optional<wire::Gathered> Gathering::take_answer() {
  if (!answer_ || answered_) return std::nullopt;
  answered_ = context_.transport.self();
  return std::exchange(*answer_, {});
}

void Gathering::tell_if_child(const net::Peer& peer, bool has_left) {
  const wire::Tally* counters = tree_.counters_of(peer);
  if (counters == nullptr || tree_.state() != JobTree::State::kRunning) return;
  wire::Departure departure;
  departure.set_node(peer.bytes());
  departure.set_stake_seconds(counters->progress().stake_seconds());
  departure.set_has_left(has_left);
  tell_root(std::move(departure));
}

void Gathering::give_notice(double stake_seconds) {
  ask_for_cut();
  if (tree_.is_root()) return;
  wire::Departure departure;
  departure.set_node(context_.transport.self().bytes());
  departure.set_stake_seconds(stake_seconds);
  departure.set_wants_cut(last_wanted_);
  tell_root(std::move(departure));
}

void Gathering::tell_root(wire::Departure departure) {
  if (tree_.is_root()) {
    last_wanted_ = std::max(last_wanted_, std::min(departure.wants_cut(), epoch_ + 1));
    return departures_.push_back(std::move(departure));
  }
  wire::SnapshotMessage message;
  *message.mutable_departure() = std::move(departure);
  send(tree_.roster().root(), std::move(message));
}

void Gathering::send(const net::Peer& to, wire::SnapshotMessage message) {
  constexpr size_t kLargeBytes = size_t{32} << 10;
  wire::Control control;
  *control.mutable_snapshot() = std::move(message);
  std::string bytes = control.SerializeAsString();
  const net::Priority priority = bytes.size() > kLargeBytes ? net::Priority::kBulk : net::Priority::kUrgent;
  send_in_run(context_.transport, to, net::Channel::kJobs, run_, std::move(bytes), priority);
}

}  // namespace lazuli::node
