#include "sched/shards/letters.h"

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

namespace lazuli::sched {
namespace {

// Open letters share a part of the limit, within the bounds for one. Each that leaves wakes threads in four
// processes.
constexpr size_t kLeastOpenBytes = size_t{4} << 20;
constexpr size_t kLimitPerOpen = 512;
constexpr size_t kLeastLetterBytes = size_t{16} << 10;
constexpr size_t kMostLetterBytes = size_t{512} << 10;
// Open letters leave when the node's last source ends. Failing that, they leave when nothing has been posted
// for a while, or when they are old. A flush is a packet for every node, so with more nodes it is rarer.
constexpr Duration kLongestPause = 50ms;
constexpr Duration kOpenPerNode = 2ms;
// A new letter has room for at most so many pieces like its first.
constexpr size_t kPiecesPerRoom = 32;

// What is added to a message on its way out.
constexpr size_t kEnvelopeBytes = 32;

// Every block has a piece for every node, so while one link is slow, the others work only if its letters can
// wait.
constexpr size_t kMostBacklogBytes = size_t{1} << 30;
constexpr size_t kLimitPerBacklog = 16;

constexpr size_t kZeroBytes = sizeof(table::Word) - kShardMessageMark.size() - 1;

}  // namespace

Letters::Letters(ShardLinks& links, const net::Peer& self, size_t limit_bytes)
    : links_(links),
      self_(self),
      open_bytes_(std::max(limit_bytes / kLimitPerOpen, kLeastOpenBytes)),
      backlog_bytes_(std::clamp(limit_bytes / kLimitPerBacklog, kWindowBytes, kMostBacklogBytes)) {}

std::string Letters::begin(ShardMessage kind, std::span<const table::Word> head, size_t room_bytes) {
  std::string message = begin_message(kind).take().append(kZeroBytes, '\0');
  message.reserve(message.size() + head.size_bytes() + room_bytes + kEnvelopeBytes);
  table::append_words(message, head);
  return message;
}

std::string_view Letters::body_of(std::string_view message) {
  ByteReader in(message);
  in.raw(sizeof(table::Word));
  return in.rest();
}

void Letters::add(const net::Peer& to, const table::Piece& piece) {
  const size_t bytes = piece.bytes();
  const std::scoped_lock lock(mutex_);
  Link& link = outgoing_[to];
  const size_t full_bytes = std::clamp(open_bytes_ / outgoing_.size(), kLeastLetterBytes, kMostLetterBytes);
  if (link.open.size() + bytes > full_bytes) close(link);
  if (link.open.empty()) {
    link.open =
        begin(ShardMessage::kLetter, {}, std::max(bytes, std::min(kPiecesPerRoom * bytes, full_bytes)));
    if (open_letters_++ == 0) has_news_ = true;
  }
  table::add_piece(link.open, piece);
}

void Letters::add_whole(const net::Peer& to, std::string message) {
  const std::scoped_lock lock(mutex_);
  Link& link = outgoing_[to];
  if (enqueue(link, link.wholes, std::move(message))) ++link.wholes;
}

void Letters::answer(const net::Peer& to, uint64_t inquiry) {
  const std::scoped_lock lock(mutex_);
  Link& link = outgoing_[to];
  close(link);
  enqueue(link, link.queue.size(), begin(ShardMessage::kNoMore, {{inquiry}}, 0));
}

bool Letters::enqueue(Link& link, size_t place, std::string message) {
  // No message can hold it. Mail and spares may be lost.
  if (message.size() + kEnvelopeBytes > net::kMaxMessageBytes) return false;
  queued_bytes_ += message.size();
  link.queue.insert(link.queue.begin() + static_cast<ptrdiff_t>(place), std::move(message));
  has_news_ = true;
  return true;
}

void Letters::close(Link& link) {
  if (link.open.empty()) return;
  enqueue(link, link.queue.size(), std::exchange(link.open, {}));
  --open_letters_;
}

void Letters::flush() {
  const std::scoped_lock lock(mutex_);
  if (open_letters_ == 0) return;
  for (auto& [peer, link] : outgoing_) close(link);
}

void Letters::drop_queue(Link& link) {
  link.wholes = 0;
  for (const std::string& message : std::exchange(link.queue, {})) queued_bytes_ -= message.size();
}

void Letters::update_watch(const net::Peer& peer, Link& link) {
  const bool is_owed = link.untaken_bytes >= kTakenBytes;
  if (std::exchange(link.is_watched, is_owed) != is_owed) is_owed ? links_.watch(peer) : links_.unwatch(peer);
}

Time Letters::flush_time(Time posted_at) const {
  if (opened_at_ == kNever) return kNever;
  const Duration longest = std::max(kLongestPause, kOpenPerNode * std::ssize(outgoing_));
  return std::min(opened_at_ + longest, std::max(opened_at_, posted_at) + kLongestPause);
}

Time Letters::send(Time now, Time posted_at) {
  std::vector<std::pair<net::Peer, std::string>> leaving;
  Time due = kNever;
  {
    const std::scoped_lock lock(mutex_);
    if (now >= flush_time(posted_at)) {
      for (auto& [peer, link] : outgoing_) close(link);
    }
    has_news_ = false;
    opened_at_ = open_letters_ == 0 ? kNever : std::min(opened_at_, now);
    due = flush_time(posted_at);
    for (auto& [peer, link] : outgoing_) {
      for (; !link.queue.empty() && link.untaken_bytes < kWindowBytes; link.queue.pop_front()) {
        link.wholes -= std::min<size_t>(link.wholes, 1);
        link.untaken_bytes += link.queue.front().size();
        leaving.emplace_back(peer, std::move(link.queue.front()));
      }
      update_watch(peer, link);
      if (link.queue.empty()) continue;
      link.stalled_since = std::min(link.stalled_since, now);
      if (has_room()) continue;
      if (now >= link.stalled_since + kLongestStall) {
        drop_queue(link);
      } else {
        due = std::min(due, link.stalled_since + kLongestStall);
      }
    }
  }
  // Each node begins with another, so that they do not all write to one at once.
  std::ranges::rotate(leaving,
                      std::ranges::find_if(leaving, [&](const auto& each) { return each.first > self_; }));
  for (auto& [peer, message] : leaving) {
    queued_bytes_ -= message.size();
    bytes_sent_ += message.size();
    links_.send_about_shards(peer, std::move(message), net::Priority::kBulk);
  }
  return due;
}

void Letters::on_taken(const net::Peer& from, size_t bytes) {
  const std::scoped_lock lock(mutex_);
  Link& link = outgoing_[from];
  link.untaken_bytes -= std::min(bytes, link.untaken_bytes);
  link.stalled_since = kNever;
  if (link.queue.empty()) return update_watch(from, link);
  has_news_ = true;
}

void Letters::on_peer_lost(const net::Peer& peer) {
  const std::scoped_lock lock(mutex_);
  auto node = outgoing_.extract(peer);
  if (!node) return;
  close(node.mapped());
  drop_queue(node.mapped());
  if (node.mapped().is_watched) links_.unwatch(peer);
}

}  // namespace lazuli::sched
