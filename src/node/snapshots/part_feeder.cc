#include "node/snapshots/part_feeder.h"

namespace lazuli::node {

void PartFeeder::start(const Hash& folder, std::vector<store::SnapshotPart> parts) {
  folder_ = folder;
  for (size_t part = 0; part < parts.size(); ++part) {
    const auto add = [&](const store::SnapshotPart& file) {
      files_.push_back({part, file, context_.partners.likely_keepers(file)});
    };
    std::ranges::for_each(parts[part].bases(), add);
    add(parts[part]);
  }
}

std::vector<snapshot::wire::Piece> PartFeeder::take_pieces() {
  constexpr ptrdiff_t kMostUntaken = 16;
  while (!files_.empty() && !is_reading_ && obstacle_.empty() && untaken_ < kMostUntaken) read_next();
  untaken_ += std::ssize(pieces_);
  return std::exchange(pieces_, {});
}

void PartFeeder::read_next() {
  const store::SnapshotPart& file = files_.front().record;
  if (!file.has_file()) {
    if (Hash::of(file.bytes()).view() != file.hash())
      return fail("one of its parts is damaged", /*is_damaged=*/true);
    return on_read({.pieces = {file.bytes()}});
  }
  if (!(file.keepers().empty() ? context_.vault.is_shared() : context_.vault.exists()))
    return fail(context_.settings.name + " has no --snapshots folder", /*is_damaged=*/false);
  is_reading_ = true;
  context_.vault.read(folder_, file.file(), Hash::from_bytes(file.hash()), files_.front().bookmark,
                      [this, lifetime = std::weak_ptr(lifetime_)](Vault::Portion portion) {
                        if (!lifetime.expired()) on_read(std::move(portion));
                      });
}

void PartFeeder::on_read(Vault::Portion portion) {
  File& file = files_.front();
  if (!portion.obstacle.empty())
    return file.record.keepers().empty() ? fail(portion.obstacle, portion.is_damaged) : try_next_keeper();
  for (bool is_first = file.bookmark.pieces == 0; std::string & bytes : portion.pieces) {
    snapshot::wire::Piece& piece = pieces_.emplace_back();
    piece.set_number(file.part);
    piece.set_bytes(std::move(bytes));
    piece.set_begins_file(std::exchange(is_first, false));
  }
  is_reading_ = false;
  if (portion.next)
    file.bookmark = *portion.next;
  else
    files_.pop_front();
}

void PartFeeder::try_next_keeper() {
  File& file = files_.front();
  if (file.keepers.empty()) return fail(Partners::kNoKeeper, /*is_damaged=*/false);
  const net::Peer keeper = file.keepers.front();
  file.keepers.pop_front();
  file.bookmark = {};
  context_.partners.pull({keeper, folder_, file.record.file()},
                         [this, lifetime = std::weak_ptr(lifetime_)](bool is_whole) {
                           if (lifetime.expired()) return;
                           is_reading_ = !is_whole;
                           if (!is_whole) try_next_keeper();
                         });
}

void PartFeeder::fail(std::string obstacle, bool is_damaged) {
  obstacle_ = std::move(obstacle);
  is_damaged_ = is_damaged;
}

}  // namespace lazuli::node
