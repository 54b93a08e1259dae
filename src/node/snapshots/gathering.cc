#include "node/snapshots/gathering.h"

#include <algorithm>

namespace lazuli::node {
namespace {

// Of the parts that go to the replicas: all together, and each one if there is a shared folder.
constexpr size_t kMostInlineBytes = size_t{8} << 20;
constexpr size_t kSmallPartBytes = size_t{256} << 10;

}  // namespace

std::vector<store::SnapshotPart> Gathering::parts_for(const net::Peer& host) const {
  const wire::Restore& restore = spec_.restore();
  std::vector<store::SnapshotPart> parts;
  for (int index = 0; index < std::min(restore.hosts_size(), restore.parts_size()); ++index) {
    if (restore.hosts(index) == host.bytes())
      parts.push_back(source_ != nullptr ? source_->parts(index) : restore.parts(index));
  }
  return parts;
}

bool Gathering::prepare() {
  if (!spec_.has_restore()) return true;
  if (!has_fetched_ && !has_asked_root_) {
    const std::vector<store::SnapshotPart> parts = parts_for(context_.transport.self());
    has_fetched_ = source_ != nullptr || std::ranges::all_of(parts, &store::SnapshotPart::has_file);
    if (has_fetched_) feeder_.start(Hash::from_bytes(spec_.restore().folder()), parts);
  }
  if (!has_fetched_ && !std::exchange(has_asked_root_, true)) {
    root_watch_ = net::Watch(context_.transport, tree_.roster().root());
    wire::SnapshotMessage message;
    message.set_wants_parts(true);
    send(tree_.roster().root(), std::move(message));
  }
  return has_fetched_;
}

void Gathering::begin(Time now) {
  has_worker_ = true;
  for (snapshot::wire::Piece& piece : feeder_.take_pieces()) {
    snapshot::wire::Order order;
    *order.mutable_piece() = std::move(piece);
    order_(std::move(order), now);
  }
  if (!feeder_.obstacle().empty()) {
    load_obstacle_ = feeder_.obstacle();
    is_hindered_ = !feeder_.is_damaged();
  }
  has_begun_ = feeder_.is_done();
  if (!has_begun_) return;

  const wire::Restore& restore = spec_.restore();
  snapshot::wire::Order order;
  order.mutable_begin()->set_key_range(restore.key_ranges() + tree_.place());
  order.mutable_begin()->set_crowded_share(restore.crowded_share());
  const bool is_host = std::ranges::count(restore.hosts(), context_.transport.self().bytes()) > 0;
  for (int index = 0; is_host && index < std::min(restore.hosts_size(), restore.parts_size()); ++index) {
    snapshot::wire::Host& host = *order.mutable_begin()->add_hosts();
    host.set_writer(restore.parts(index).writer());
    host.set_node(restore.hosts(index));
  }
  order_(std::move(order), now);
}

void Gathering::on_message(const net::Peer& from, wire::SnapshotMessage message) {
  switch (message.body_case()) {
    case wire::SnapshotMessage::kGathered:
      if (message.gathered().epoch() == epoch_ && awaited_.erase(from) > 0)
        add(std::move(*message.mutable_gathered()));
      return;
    case wire::SnapshotMessage::kWantsParts:
      for (store::SnapshotPart& part : parts_for(from))
        *message.mutable_parts()->add_parts() = std::move(part);
      if (source_ != nullptr && message.has_parts()) send(from, std::move(message));
      return;
    case wire::SnapshotMessage::kParts:
      if (from != tree_.roster().root() || !has_asked_root_ || std::exchange(has_fetched_, true)) return;
      root_watch_ = {};
      return feeder_.start(Hash::from_bytes(spec_.restore().folder()),
                           {message.parts().parts().begin(), message.parts().parts().end()});
    case wire::SnapshotMessage::kWantsCut:
      if (tree_.is_root())
        last_wanted_ =
            std::max(last_wanted_, std::min(message.wants_cut(), std::max(epoch_, kLoadingEpoch) + 1));
      return;
    case wire::SnapshotMessage::BODY_NOT_SET:
      throw Error("empty message about a snapshot");
  }
}

size_t Gathering::inline_bytes() const {
  if (!context_.vault.exists()) return kMostInlineBytes;
  // Only the replicas outlive all the nodes' own disks.
  const bool is_shared = context_.vault.is_shared();
  return std::min(
      context_.settings.snapshots.small_part_bytes.value_or(is_shared ? kSmallPartBytes : SIZE_MAX),
      kMostInlineBytes / (tree_.is_root() && !is_shared ? 1 : tree_.roster().size()));
}

void Gathering::on_notice(snapshot::wire::Notice& notice) {
  if (notice.has_piece()) shelf_.on_piece(*notice.mutable_piece(), inline_bytes());
  if (notice.has_summary()) shelf_.on_summary(std::move(*notice.mutable_summary()), tree_.cut());
  if (notice.piece_taken()) feeder_.on_piece_taken();
  if (!notice.has_loaded()) return;
  load_obstacle_ = notice.loaded().obstacle();
  is_hindered_ = notice.loaded().lacks_room();
}

void Gathering::on_peer_lost(const net::Peer& peer) {
  if (peer == answered_) answered_.reset();
  if (peer == tree_.roster().root()) {
    has_asked_root_ = has_fetched_;
    if (!tree_.is_root()) last_wanted_ = 0;
  }
  if (awaited_.erase(peer) > 0 &&
      (epoch_ != kLoadingEpoch || std::ranges::count(spec_.restore().hosts(), peer.bytes()) > 0))
    gathered_.set_is_interrupted(true);
}

void Gathering::begin_epoch(uint32_t epoch) {
  if (!context_.vault.is_shared())
    remove_unkept(context_.vault, Hash::from_bytes(spec_.job()), tree_.cut().kept());
  epoch_ = epoch;
  awaits_own_ = true;
  const std::vector<net::Peer> children = tree_.children();
  awaited_ = {children.begin(), children.end()};
  gathered_.Clear();
  gathered_.set_epoch(epoch);
  answer_.reset();
  answered_.reset();
}

void Gathering::add(wire::Gathered more) {
  if (gathered_.obstacle().empty()) {
    gathered_.set_obstacle(more.obstacle());
    gathered_.set_is_hindrance(more.is_hindrance());
  }
  gathered_.set_is_interrupted(gathered_.is_interrupted() || more.is_interrupted());
  gathered_.set_cost_seconds(std::max(gathered_.cost_seconds(), more.cost_seconds()));
  for (store::SnapshotPart& part : *more.mutable_parts()) *gathered_.add_parts() = std::move(part);
  if (gathered_.ByteSizeLong() > 2 * kMostInlineBytes && gathered_.obstacle().empty())
    gathered_.set_obstacle("it is too large for the replicas, and the nodes have no --snapshots folder");
  if (!gathered_.obstacle().empty()) gathered_.clear_parts();
}

void Gathering::step(Time now) {
  if (has_worker_ && !has_begun_) begin(now);
  const wire::Cut& cut = tree_.cut();
  if (cut.epoch() > epoch_) begin_epoch(cut.epoch());
  snapshot::wire::Order order;
  if (has_begun_ && cut.may_join() && !std::exchange(has_joined_, true)) {
    order.set_join(true);
    order_(order, now);
  }
  const uint32_t base = shelf_.can_build_on(cut.committed_epoch()) ? cut.committed_epoch() : 0;
  if (has_begun_ && std::exchange(base_, base) != base) {
    order.set_base(base);
    order_(order, now);
  }
  if (has_begun_ && epoch_ > kLoadingEpoch && std::exchange(ordered_epoch_, epoch_) != epoch_) {
    order.set_cut(epoch_);
    order_(order, now);
  }
  if (has_begun_ && !tree_.is_root() && std::exchange(probes_, cut.probes()) < cut.probes()) {
    order.set_probe(true);
    order_(order, now);
  }
  order.set_piece_taken(true);
  for (size_t credit = shelf_.take_credit(); credit > 0; --credit) order_(order, now);

  std::optional<wire::Gathered> own = shelf_.take_part(epoch_);
  if (load_obstacle_ && (epoch_ == kLoadingEpoch || has_failed_to_load())) {
    own.emplace().set_obstacle(*load_obstacle_);
    own->set_is_hindrance(is_hindered_);
  }
  if (own && std::exchange(awaits_own_, false)) add(std::move(*own));
  const bool is_doomed = epoch_ == kLoadingEpoch && !gathered_.obstacle().empty();
  if (epoch_ != 0 && !answer_ && (is_doomed || (!awaits_own_ && awaited_.empty())))
    answer_ = std::move(gathered_);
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

void Gathering::ask_for_cut() {
  last_wanted_ = std::max(epoch_, kLoadingEpoch) + 1;
  wire::SnapshotMessage message;
  message.set_wants_cut(last_wanted_);
  if (!tree_.is_root()) send(tree_.roster().root(), std::move(message));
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
