#include "node/snapshots/loading.h"

#include <algorithm>
#include <utility>

namespace lazuli::node {
namespace {

constexpr Duration kPatienceWithRoot = 3s;
constexpr Duration kPatienceWithWorker = 30s;

}  // namespace

std::vector<int> Loading::indices_for(const net::Peer& node) const {
  const wire::Restore& restore = spec_.restore();
  const int parts = std::min(restore.hosts_size(), restore.parts_size());
  const std::string name = node.bytes();
  std::vector<int> indices;
  for (int index = 0; index < parts; ++index) {
    if (restore.hosts(index) == name) indices.push_back(index);
  }
  for (const wire::Restore::Annex& annex : restore.annexes()) {
    if (annex.node() == name && std::cmp_less(annex.part(), parts))
      indices.push_back(static_cast<int>(annex.part()));
  }
  return indices;
}

std::vector<store::SnapshotPart> Loading::parts_for(const net::Peer& host) const {
  std::vector<store::SnapshotPart> parts;
  for (const int index : indices_for(host))
    parts.push_back(source_ != nullptr ? source_->parts(index) : spec_.restore().parts(index));
  return parts;
}

std::vector<snapshot::wire::Split> Loading::own_splits() const {
  const wire::Restore& restore = spec_.restore();
  std::vector<snapshot::wire::Split> splits;
  for (uint32_t number = 0; const int index : indices_for(context_.transport.self())) {
    snapshot::wire::Split split;
    split.set_part(number++);
    split.set_writer(restore.parts(index).writer());
    split.add_keepers(restore.hosts(index));
    for (const wire::Restore::Annex& annex : restore.annexes()) {
      if (std::cmp_not_equal(annex.part(), index)) continue;
      if (annex.node() == context_.transport.self().bytes()) split.set_own_keeper(split.keepers_size());
      split.add_keepers(annex.node());
      split.add_annex_bytes(annex.bytes());
    }
    if (!split.annex_bytes().empty()) splits.push_back(std::move(split));
  }
  return splits;
}

bool Loading::is_host() const { return !indices_for(context_.transport.self()).empty(); }

void Loading::start_feeder(const std::vector<store::SnapshotPart>& parts) {
  state_ = State::kAwaitingWorker;
  root_watch_ = {};
  waiting_since_ = kNever;
  try {
    feeder_.start(Hash::from_bytes(spec_.restore().folder()), parts, own_splits());
  } catch (const Error& error) {
    fail(make_obstacle(wire::Obstacle::DAMAGE, error.what()));
  }
}

bool Loading::prepare() {
  if (!spec_.has_restore()) return true;
  if (state_ != State::kNew) return state_ > State::kFetching;
  const std::vector<store::SnapshotPart> parts = parts_for(context_.transport.self());
  if (source_ != nullptr || std::ranges::all_of(parts, &store::SnapshotPart::has_file)) {
    start_feeder(parts);
    return true;
  }
  state_ = State::kFetching;
  root_watch_ = net::Watch(context_.transport, tree_.roster().root());
  wire::SnapshotMessage message;
  message.set_wants_parts(true);
  send_(tree_.roster().root(), std::move(message));
  return false;
}

void Loading::begin(Time now) {
  state_ = State::kFeeding;
  if (has_failed()) return;
  for (snapshot::wire::Order& order : feeder_.take_orders()) order_(std::move(order), now);
  if (const std::optional<wire::Obstacle>& obstacle = feeder_.obstacle()) fail(*obstacle);
  if (!feeder_.is_done()) return;
  if (!is_host() || spec_.data().empty()) return expand(now);
  state_ = State::kPreparing;
  snapshot::wire::Order order;
  order.set_prepare(true);
  order_(std::move(order), now);
}

void Loading::expand(Time now) {
  state_ = State::kExpanding;
  const wire::Restore& restore = spec_.restore();
  snapshot::wire::Order order;
  order.mutable_begin()->set_key_range(tree_.key_range());
  order.mutable_begin()->set_crowded_share(restore.crowded_share());
  const int parts = is_host() ? std::min(restore.hosts_size(), restore.parts_size()) : 0;
  uint64_t heap_bytes = 0;
  for (int index = 0; index < parts; ++index) {
    snapshot::wire::Host& host = *order.mutable_begin()->add_hosts();
    host.set_writer(restore.parts(index).writer());
    host.set_node(restore.hosts(index));
    if (host.node() == context_.transport.self().bytes()) heap_bytes += restore.parts(index).heap_bytes();
  }
  order.mutable_begin()->set_heap_bytes(heap_bytes);
  bases_ = choose_bases();
  if (!bases_.empty()) order.mutable_begin()->set_base_part(bases_.front().part);
  order_(std::move(order), now);
}

std::vector<RestoredFile> Loading::choose_bases() const {
  std::vector<RestoredFile> files = feeder_.restored();
  // The folder of a job that this one has resumed goes with that job.
  if (files.empty() || spec_.restore().folder() != spec_.job() || !context_.vault.exists()) return {};
  const size_t part =
      std::ranges::max(files, {}, [](const RestoredFile& file) { return file.record.heap_bytes(); }).part;
  std::erase_if(files, [&](const RestoredFile& file) { return file.part != part; });
  const auto is_in_place = [&](const RestoredFile& file) {
    const bool is_shared = file.record.keepers().empty();
    return context_.vault.is_shared() ? is_shared && file.source == context_.transport.self() : !is_shared;
  };
  return std::ranges::all_of(files, is_in_place) ? files : std::vector<RestoredFile>();
}

void Loading::on_message(const net::Peer& from, wire::SnapshotMessage message) {
  if (message.has_loaded() && !tree_.cut().may_join()) below_[from] = std::move(*message.mutable_loaded());
  if (message.has_parts() && from == tree_.roster().root() && state_ == State::kFetching)
    start_feeder({message.parts().parts().begin(), message.parts().parts().end()});
  if (!message.has_wants_parts() || source_ == nullptr) return;
  for (store::SnapshotPart& part : parts_for(from)) *message.mutable_parts()->add_parts() = std::move(part);
  if (message.has_parts()) send_(from, std::move(message));
}

void Loading::on_notice(const snapshot::wire::Notice& notice) {
  if (notice.surveyed()) feeder_.on_surveyed();
  if (notice.prepared() && state_ == State::kPreparing) state_ = State::kPrepared;
  if (notice.piece_taken()) {
    feeder_.on_piece_taken();
    waiting_since_ = kNever;
  }
  if (!notice.has_loaded() || state_ != State::kExpanding) return;
  const snapshot::wire::Loaded& loaded = notice.loaded();
  state_ = State::kLoaded;
  if (!loaded.obstacle().empty())
    fail(make_obstacle(loaded.is_host_unfit() ? wire::Obstacle::UNFIT_HOST : wire::Obstacle::DAMAGE,
                       loaded.obstacle()));
}

void Loading::on_peer_lost(const net::Peer& peer) {
  if (peer == told_parent_) told_parent_.reset();
  if (peer != tree_.roster().root() || state_ != State::kFetching) return;
  state_ = State::kNew;
  has_lost_root_ = true;
}

void Loading::fail(wire::Obstacle obstacle) {
  obstacle.set_host(context_.transport.self().bytes());
  if (!obstacle_) obstacle_ = std::move(obstacle);
}

// Calls to keepers end by themselves, and the node ends a worker that is stuck once it has started.
void Loading::watch_time(Time now) {
  const bool awaits_root = has_lost_root_ && state_ <= State::kFetching;
  if (!awaits_root && !feeder_.awaits_worker()) return;
  waiting_since_ = std::min(waiting_since_, now);
  if (now - waiting_since_ < (awaits_root ? kPatienceWithRoot : kPatienceWithWorker)) return;
  fail(make_obstacle(wire::Obstacle::UNFIT_HOST,
                     fmt::format("{} has no answer from {}", context_.settings.name,
                                 awaits_root ? "the root" : "its worker")));
}

wire::Loaded Loading::outcome() const {
  wire::Loaded all;
  if (obstacle_) *all.mutable_obstacle() = *obstacle_;
  if (is_host())
    state_ == State::kLoaded ? all.add_hosts(context_.transport.self().bytes()) : all.set_is_under_way(true);
  for (const net::Peer& child : tree_.children()) {
    if (all.has_obstacle()) break;
    const auto found = below_.find(child);
    found == below_.end() ? all.set_is_under_way(true) : all.MergeFrom(found->second);
  }
  return all;
}

void Loading::step(Time now) {
  if (state_ == State::kFeeding) begin(now);
  if (state_ == State::kPrepared) expand(now);
  if (!spec_.has_restore() || tree_.cut().may_join()) return;
  watch_time(now);
  const std::optional<net::Peer>& parent = tree_.parent();
  if (!parent || tree_.is_orphaned()) return;
  wire::SnapshotMessage message;
  wire::Loaded& loaded = *message.mutable_loaded() = outcome();
  if (loaded.is_under_way()) loaded.clear_hosts();
  // That is what a parent takes silence for.
  if (told_.empty() && loaded.is_under_way() && !loaded.has_obstacle()) return;
  if (told_parent_ == parent && told_ == message.SerializeAsString()) return;
  told_parent_ = parent;
  told_ = message.SerializeAsString();
  send_(*parent, std::move(message));
}

}  // namespace lazuli::node
