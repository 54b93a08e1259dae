#include "graph/names/links.h"

#include <algorithm>
#include <utility>

#include "graph/names/compression.h"

namespace lazuli::graph {
namespace {

constexpr Duration kReleaseDelay = 50ms;
constexpr Duration kWatchLinger = 500ms;
constexpr Duration kSuspicion = 30s;

enum class Who : uint8_t { Sender, Receiver, Other, Remembered, Again };

}  // namespace

Links::Links(const net::Peer& self, Host& host, Counters& counters) : host_(host), counters_(counters) {
  id_of(self);
}

PeerId Links::id_of(const net::Peer& peer) {
  const auto [found, is_new] = ids_.try_emplace(peer, links_.size());
  if (is_new) links_.push_back({.peer = peer});
  return found->second;
}

size_t Links::window_bytes(PeerId id) const {
  const net::LinkEstimate estimate = host_.estimate(peer(id));
  return static_cast<size_t>(estimate.bytes_per_second * seconds(estimate.round_trip));
}

void Links::write_peer(ByteWriter& out, PeerId id, PeerId other) const {
  LAZULI_CHECK_JOB(id != kNoPeer);  // It would be read as the last peer that was named.
  Who who = id == kSelf && other != kNoPeer ? Who::Sender : (id == other ? Who::Receiver : Who::Other);
  // A message of holds or releases names the same origin again and again.
  if (who == Who::Other && other != kNoPeer && &out == &links_[other].outbox)
    who = std::exchange(links_[other].last_written, id) == id ? Who::Again : Who::Remembered;
  out.byte(static_cast<uint8_t>(who));
  if (who == Who::Other || who == Who::Remembered) peer(id).write(out);
}

PeerId Links::read_peer(ByteReader& in, PeerId other) {
  switch (static_cast<Who>(in.byte())) {
    case Who::Sender:
      return other;
    case Who::Receiver:
      return kSelf;
    case Who::Other:
      return id_of(net::Peer::read(in));
    case Who::Remembered:
      return last_read_ = id_of(net::Peer::read(in));
    case Who::Again:
      return last_read_;
  }
  throw Error("malformed graph message: a bad peer");
}

void Links::write_address(ByteWriter& out, Address address, PeerId other) const {
  write_peer(out, address.origin, other);
  out.varint(address.slot);
}

Address Links::read_address(ByteReader& in, PeerId other) {
  const PeerId origin = read_peer(in, other);
  const Address address{origin, in.varint()};
  if (!address.is_valid()) throw Error("malformed graph message: a bad slot");
  return address;
}

// Each is a step from the last. A step of 0 is followed by a whole address.
void Links::write_addresses(ByteWriter& out, std::span<const Address> addresses, PeerId other) const {
  out.varint(addresses.size());
  Address last;
  for (const Address address : addresses) {
    const bool is_near = address.origin == last.origin && address != last;
    out.signed_varint(is_near ? static_cast<int64_t>(address.slot - last.slot) : 0);
    if (!is_near) write_address(out, address, other);
    last = address;
  }
}

std::vector<Address> Links::read_addresses(ByteReader& in, PeerId other) {
  std::vector<Address> addresses(in.count());
  Address last;
  for (Address& address : addresses) {
    const int64_t step = in.signed_varint();
    last = address = step == 0 ? read_address(in, other) : Address{last.origin, last.slot + step};
    if (!address.is_valid()) throw Error("malformed graph message: a bad slot");
  }
  return addresses;
}

ByteWriter& Links::add(PeerId to, Item item) {
  Link& link = links_[to];
  if (link.outbox.size() == 0) {
    link.outbox.byte(kWireVersion);
    link.last_written = kNoPeer;
    if (item >= Item::Hold) filled_.push_back(to);
  }
  if (item < Item::Hold && !std::exchange(link.is_urgent, true)) urgent_.push_back(to);
  link.outbox.byte(static_cast<uint8_t>(item));
  return link.outbox;
}

void Links::send_bulk(PeerId to, Item item, std::string_view head, std::string_view packet) {
  constexpr size_t kEnvelopeBytes = 64;  // Room for what the host adds saves a copy.
  flush(to);
  std::string message{static_cast<char>(kWireVersion), static_cast<char>(item)};
  message.reserve(head.size() + packet.size() + kEnvelopeBytes);
  message.append(head).append(packet);
  send_whole(to, std::move(message), net::Priority::kBulk);
}

void Links::send_whole(PeerId to, std::string message, net::Priority priority) {
  if (priority == net::Priority::kUrgent && message.size() <= Pieces::kBytes)
    return send(to, std::move(message), priority);
  if (!links_[to].pieces.takes(message.size())) {
    links_[to].pieces.on_sent_whole(message.size());
    return send(to, std::move(message), net::Priority::kBulk);
  }
  links_[to].pieces.add(std::move(message));
  send_pieces(to);
}

void Links::send_pieces(PeerId to) {
  const std::string head{static_cast<char>(kWireVersion), static_cast<char>(Item::Piece)};
  // It stays watched while its pieces are busy.
  watch(to);
  while (std::optional<std::string> bytes = links_[to].pieces.next(head))
    send(to, std::move(*bytes), net::Priority::kBulk);
  unwatch(to);
}

std::optional<std::string> Links::on_piece(ByteReader& in, PeerId from) {
  watch(from);
  unwatch(from);
  add(from, Item::PieceTaken);
  flush(from);
  return links_[from].pieces.join(in);
}

void Links::on_piece_taken(PeerId from) {
  links_[from].pieces.on_answer();
  send_pieces(from);
}

void Links::send(PeerId to, std::string bytes, net::Priority priority) {
  constexpr size_t kLeastCompressedBytes = 4096;
  // The bytes of regions are compressed already.
  const auto first = static_cast<Item>(bytes[1]);
  if (bytes.size() >= kLeastCompressedBytes && first != Item::Region &&
      is_worth_compressing(host_.estimate(peer(to)))) {
    bytes = std::string{static_cast<char>(kWireVersion), static_cast<char>(Item::Compressed)} +
            compress(std::string_view(bytes).substr(1), true);
  }
  counters_.bytes_sent += bytes.size();
  host_.send(peer(to), std::move(bytes), priority);
}

void Links::flush(PeerId to) {
  Link& link = links_[to];
  link.is_urgent = false;
  if (to != kSelf && link.outbox.size() > 0) send(to, link.outbox.take(), net::Priority::kUrgent);
}

Time Links::flush_all(Time now) {
  for (const PeerId to : urgent_) flush(to);
  urgent_.clear();
  if (now >= flush_at_) {
    for (const PeerId to : std::exchange(filled_, {})) flush(to);
    flush_at_ = kNever;
  }
  if (now >= unwatch_at_) unwatch_idle();
  if (!filled_.empty() && flush_at_ == kNever) flush_at_ = now + kReleaseDelay;
  if (!watched_.empty() && unwatch_at_ == kNever) unwatch_at_ = now + kWatchLinger;
  return std::min(flush_at_, unwatch_at_);
}

void Links::watch(PeerId id) {
  Link& link = links_[id];
  ++link.uses;
  link.was_used = true;
  if (id == kSelf || std::exchange(link.is_watched, true)) return;
  watched_.push_back(id);
  host_.watch(link.peer);
}

void Links::unwatch(PeerId id) { --links_[id].uses; }

void Links::unwatch_idle() {
  unwatch_at_ = kNever;
  std::erase_if(watched_, [&](PeerId id) {
    Link& link = links_[id];
    if (std::exchange(link.was_used, false) || link.uses > 0 || link.pieces.is_busy()) return false;
    link.is_watched = false;
    host_.unwatch(link.peer);
    return true;
  });
}

void Links::suspect(PeerId id) {
  links_[id].suspected_until = host_.now() + kSuspicion;
  links_[id].outbox.take();
  links_[id].pieces = {};
}

bool Links::is_suspected(PeerId id) const {
  const Time until = links_[id].suspected_until;
  return until != Time{} && host_.now() < until;
}

}  // namespace lazuli::graph
