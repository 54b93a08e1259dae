#include "node/snapshots/part_feeder.h"

#include <algorithm>

namespace lazuli::node {
namespace {

using wire::Obstacle;

// Of a file in a shared folder, by a node that has one itself. Mostly they all see the same.
constexpr size_t kMostOpinions = 16;

}  // namespace

Obstacle make_obstacle(Obstacle::Kind kind, std::string reason) {
  Obstacle obstacle;
  obstacle.set_kind(kind);
  obstacle.set_reason(std::move(reason));
  return obstacle;
}

void PartFeeder::start(const Hash& folder, const std::vector<store::SnapshotPart>& parts,
                       const std::vector<snapshot::wire::Split>& splits) {
  folder_ = folder;
  for (size_t part = 0; part < parts.size(); ++part) {
    const auto add = [&](const store::SnapshotPart& record) {
      File& file = files_.emplace_back(part, record);
      for (const std::string& keeper : record.keepers())
        file.last_known.push_back(net::Peer::from_bytes(keeper));
      if (record.keepers().empty()) file.last_known.push_back(net::Peer::from_bytes(parts[part].writer()));
      file.unrefuted_marks = {record.marks().begin(), record.marks().end()};
    };
    const auto split = std::ranges::find(splits, part, &snapshot::wire::Split::part);
    for (const bool is_read_again : {false, true}) {
      const size_t first = files_.size();
      std::ranges::for_each(parts[part].bases(), add);
      add(parts[part]);
      if (split == splits.end()) break;
      files_[first].split = *split;
      files_[first].is_read_again = is_read_again;
      for (size_t file = first; file < files_.size(); ++file) files_[file].is_split = true;
    }
  }
}

std::vector<snapshot::wire::Order> PartFeeder::take_orders() {
  constexpr ptrdiff_t kMostUntaken = 16;
  while (!files_.empty() && !is_reading_ && !is_surveying_ && !obstacle_ && untaken_ < kMostUntaken)
    read_next();
  untaken_ += std::ranges::count_if(orders_, &snapshot::wire::Order::has_piece);
  return std::exchange(orders_, {});
}

void PartFeeder::read_next() {
  File& file = files_.front();
  if (std::optional<snapshot::wire::Split> split = std::exchange(file.split, std::nullopt)) {
    *orders_.emplace_back().mutable_split() = std::move(*split);
    is_surveying_ = file.is_read_again;
    return;
  }
  if (!file.record.has_file()) {
    wire::PartReply whole;
    whole.add_pieces(std::move(*file.record.mutable_bytes()));
    if (Hash::of(whole.pieces(0)).view() == file.record.hash()) return on_read(std::move(whole));
    obstacle_ = make_obstacle(Obstacle::DAMAGE, "one of its parts is damaged");
    return;
  }
  if (file.nodes.empty()) {
    file.nodes = context_.partners.likely_keepers(file.record.file(), file.last_known);
    std::ranges::stable_partition(file.nodes,
                                  [&](const net::Peer& node) { return !unreachable_.contains(node); });
    if (file.record.keepers().empty() && context_.vault.is_shared())
      file.nodes.resize(std::min(file.nodes.size(), kMostOpinions));
  }
  wire::PartRequest request =
      request_about({folder_, file.record.file()}, Hash::from_bytes(file.record.hash()));
  *request.mutable_read() = file.bookmark;
  is_reading_ = true;
  context_.partners.call(file.nodes.front(), std::move(request),
                         [this, lifetime = std::weak_ptr(lifetime_)](wire::PartReply reply) {
                           if (lifetime.expired()) return;
                           is_reading_ = false;
                           reply.obstacle().empty() ? on_read(std::move(reply)) : on_refused(reply);
                         });
}

void PartFeeder::on_read(wire::PartReply reply) {
  File& file = files_.front();
  for (bool is_first = file.bookmark.pieces() == 0; std::string & bytes : *reply.mutable_pieces()) {
    snapshot::wire::Piece& piece = *orders_.emplace_back().mutable_piece();
    file.bytes += bytes.size();
    piece.set_number(file.part);
    piece.set_bytes(std::move(bytes));
    piece.set_begins_file(std::exchange(is_first, false));
  }
  if (reply.has_next()) {
    file.bookmark = reply.next();
    return;
  }
  if (file.record.has_file() && !file.is_split)
    restored_.push_back({file.part, file.record, file.nodes.front(), file.bytes});
  files_.pop_front();
}

// See Note [Marks].
void PartFeeder::on_refused(const wire::PartReply& reply) {
  File& file = files_.front();
  const net::Peer node = file.nodes.front();
  file.nodes.pop_front();
  if (reply.is_unreachable()) unreachable_.insert(node);
  const auto note = [&](Obstacle::Kind kind, const std::string& reason) {
    if (!file.obstacle || kind > file.obstacle->kind()) file.obstacle = make_obstacle(kind, reason);
  };

  const bool is_shared = file.record.keepers().empty();
  const auto is_its_machine = [&](const net::Peer& keeper) { return keeper.address.ip == node.address.ip; };
  const bool is_needed =
      is_shared ? !context_.vault.is_shared() : std::ranges::any_of(file.last_known, is_its_machine);
  note(Obstacle::NO_KEEPER, "one of its parts is on the disk of no node that is here");
  if (is_shared || (is_needed && !reply.is_lacking())) note(Obstacle::OUT_OF_REACH, reply.obstacle());
  if (is_needed && reply.is_unreachable())
    note(Obstacle::UNFIT_HOST, fmt::format("{} from {}", reply.obstacle(), context_.settings.name));
  for (const uint64_t mark : reply.marks()) {
    if (file.unrefuted_marks.erase(mark) > 0 && file.unrefuted_marks.empty())
      note(Obstacle::DAMAGE, reply.obstacle());
  }
  if (file.nodes.empty()) obstacle_ = file.obstacle;
}

}  // namespace lazuli::node
