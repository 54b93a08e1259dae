#include "sched/shards/letters.h"

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

namespace lazuli::sched {
namespace {

// Open letters share this much, within the bounds for one. Each that leaves wakes threads in four processes.
constexpr size_t kOpenBytes = size_t{4} << 20;
constexpr size_t kLeastLetterBytes = size_t{16} << 10;
constexpr size_t kMostLetterBytes = size_t{512} << 10;
constexpr Duration kLongestOpen = 50ms;

// What is added to a message on its way out.
constexpr size_t kEnvelopeBytes = 32;

constexpr size_t kWindowBytes = size_t{2} << 20;
constexpr size_t kBytesPerAnswer = kWindowBytes / 4;
constexpr size_t kBacklogBytes = size_t{32} << 20;
// A node that takes nothing for so long loses its queue, and holds up no source.
constexpr Duration kLongestStall = 5s;

size_t bytes_of(const table::Letter& letter) { return std::span(letter).size_bytes(); }

}  // namespace

void Letters::add(const net::Peer& to, table::Origin origin, table::Stretch stretch,
                  const table::Entries& entries) {
  const std::scoped_lock lock(mutex_);
  Link& link = outgoing_[to];
  const size_t before = bytes_of(link.open);
  if (before == 0 && open_letters_++ == 0) has_news_ = true;
  const size_t full_bytes = std::clamp(kOpenBytes / outgoing_.size(), kLeastLetterBytes, kMostLetterBytes);
  if (before > full_bytes / 16) link.open.reserve(5 * full_bytes / 4 / sizeof(table::Word));
  table::add_piece(link.open, origin, stretch, entries);
  unsent_bytes_ += bytes_of(link.open) - before;
  if (bytes_of(link.open) >= full_bytes) close(link);
}

void Letters::add_whole(const net::Peer& to, ShardMessage kind, std::array<uint64_t, 2> head,
                        table::Letter letter) {
  Parcel parcel{begin_message(kind), std::move(letter)};
  for (const uint64_t word : head) parcel.head.word(word);
  const std::scoped_lock lock(mutex_);
  unsent_bytes_ += bytes_of(parcel.letter);
  outgoing_[to].queue.push_back(std::move(parcel));
  has_news_ = true;
}

void Letters::close(Link& link) {
  if (link.open.empty()) return;
  link.queue.push_back({begin_message(ShardMessage::kLetter), std::exchange(link.open, {})});
  --open_letters_;
  has_news_ = true;
}

void Letters::flush() {
  const std::scoped_lock lock(mutex_);
  if (open_letters_ == 0) return;
  for (auto& [peer, link] : outgoing_) close(link);
}

bool Letters::is_backed_up() const { return unsent_bytes_ > kBacklogBytes; }

void Letters::drop_queue(Link& link) {
  for (const Parcel& parcel : std::exchange(link.queue, {})) unsent_bytes_ -= bytes_of(parcel.letter);
}

Time Letters::send(Time now) {
  if (now >= flush_at_) flush();
  std::vector<std::pair<net::Peer, Parcel>> leaving;
  Time due = kNever;
  {
    const std::scoped_lock lock(mutex_);
    has_news_ = false;
    flush_at_ = open_letters_ == 0 ? kNever
                : flush_at_ > now  ? std::min(flush_at_, now + kLongestOpen)
                                   : now + kLongestOpen;
    for (auto& [peer, link] : outgoing_) {
      if (!link.queue.empty() && !std::exchange(link.is_watched, true)) links_.watch(peer);
      for (; !link.queue.empty() && link.untaken_bytes < kWindowBytes; link.queue.pop_front()) {
        link.untaken_bytes += bytes_of(link.queue.front().letter);
        leaving.emplace_back(peer, std::move(link.queue.front()));
      }
      if (link.queue.empty()) continue;
      link.stalled_since = std::min(link.stalled_since, now);
      if (now >= link.stalled_since + kLongestStall) {
        drop_queue(link);
      } else {
        due = std::min(due, link.stalled_since + kLongestStall);
      }
    }
  }
  for (auto& [peer, parcel] : leaving) {
    auto& [out, letter] = parcel;
    out.reserve(out.size() + bytes_of(letter) + kEnvelopeBytes);
    out.raw({reinterpret_cast<const char*>(letter.data()), bytes_of(letter)});
    unsent_bytes_ -= bytes_of(letter);
    bytes_sent_ += out.size();
    links_.send_about_shards(peer, out.take(), net::Priority::kBulk);
  }
  return std::min(due, flush_at_);
}

void Letters::on_taken(const net::Peer& from, size_t bytes) {
  const std::scoped_lock lock(mutex_);
  Link& link = outgoing_[from];
  link.untaken_bytes -= std::min(bytes, link.untaken_bytes);
  link.stalled_since = kNever;
  if (!link.queue.empty()) has_news_ = true;
}

table::Letter Letters::read(const net::Peer& from, ByteReader& in) {
  table::Letter letter(in.rest().size() / sizeof(table::Word));
  std::ranges::copy(in.raw(bytes_of(letter)), reinterpret_cast<char*>(letter.data()));
  size_t& unanswered = unanswered_bytes_[from];
  if ((unanswered += bytes_of(letter)) >= kBytesPerAnswer) {
    ByteWriter out = begin_message(ShardMessage::kTaken);
    out.varint(std::exchange(unanswered, 0));
    links_.send_about_shards(from, out.take(), net::Priority::kUrgent);
  }
  return letter;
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
