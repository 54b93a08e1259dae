#include "net/switchboard.h"

#include <openssl/rand.h>

namespace lazuli::net {
namespace {

constexpr size_t kMaxEventBytes = size_t{64} << 20;
constexpr size_t kMostHeldBytes = size_t{32} << 10;
// Redialling an address that keeps failing waits this long, doubled each time.
constexpr Duration kFirstBackoff = 1ms;
constexpr int kMostDoublings = 6;

Incarnation random_incarnation() {
  Incarnation value;
  while (value == 0) LAZULI_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(&value), sizeof value) == 1);
  return value;
}

size_t weight(const Event& event) { return sizeof event + event.message.bytes.size(); }

}  // namespace

Switchboard::Switchboard(SocketOptions options)
    : options_(std::move(options)),
      self_{{}, random_incarnation()},
      tls_(options_.credential, options_.accept_users),
      buffers_(std::make_unique_for_overwrite<Connection::Buffers>()),
      shaper_(options_.emulation) {
  if (!options_.listen) return;
  if (!options_.credential.identity.is_member()) {
    throw Error("a node or a replica needs the cluster's configuration, not a user's connection file");
  }
  allow_many_descriptors();
  listener_ = listen_at(*options_.listen);
  self_.address = options_.advertise.value_or(bound_address(listener_));
  poller_.add(listener_, EPOLLIN, nullptr);
}

void Switchboard::send(const Peer& to, Channel channel, std::string bytes, Priority priority, Time now) {
  now_ = now;
  if (is_self(to)) {
    return post({Event::Kind::kMessage, {self_, options_.credential.identity, channel, std::move(bytes)}});
  }
  Link& link = link_for(to);
  if (link.unreported_breaks == 0 && link.reaches_another(to)) doubt(link, to.incarnation);
  if (const auto found = link.doubts.find(to.incarnation); found != link.doubts.end()) {
    found->second.bytes += bytes.size();
    found->second.messages.push_back({channel, priority, std::move(bytes)});
    return;
  }
  if (link.unreported_breaks > 0) return;
  if (bytes.size() > kMaxMessageBytes || link.outbox.bytes() + bytes.size() > kMaxQueuedBytes) {
    return break_link(link, "too much was queued for it");
  }
  const Time release = shaper_.release_time(bytes.size(), priority, now);
  if (release > now) releases_.emplace(release, link.key);
  link.outbox.push({to.incarnation, channel, release, std::move(bytes)}, priority);
  link.congested |= link.outbox.bytes() >= kCongestedBytes;
  if (link.writer == nullptr) return pursue(link);
  // While a backlog is going out, an urgent message needs no help to jump it, and a bulk one must wait
  // anyway.
  if (link.writer->polling_output) return;
  if (!holds_sends_ || link.outbox.bytes() > kMostHeldBytes) return serve(*link.writer, /*readable=*/false);
  if (held_.empty() || held_.back() != link.key) held_.push_back(link.key);
}

void Switchboard::release_sends(Time now) {
  now_ = now;
  holds_sends_ = false;
  for (const Peer& key : std::exchange(held_, {})) {
    const Link* link = find(key);
    if (link != nullptr && link->writer != nullptr && !link->outbox.empty() && !link->writer->polling_output)
      serve(*link->writer, /*readable=*/false);
  }
}

void Switchboard::watch(const Peer& peer, Time now) {
  now_ = now;
  if (is_self(peer)) return;
  Link& link = link_for(peer);
  if (++link.watches[peer.incarnation] > 1) return;
  if (link.unreported_breaks == 0 && link.reaches_another(peer)) doubt(link, peer.incarnation);
  for (Line* line : link.lines) monitor(*line);
  pursue(link);
}

void Switchboard::unwatch(const Peer& peer) {
  if (is_self(peer)) return;
  LAZULI_CHECK(is_watched(peer));
  Link& link = link_for(peer);
  if (--link.watches[peer.incarnation] == 0) link.watches.erase(peer.incarnation);
}

void Switchboard::doubt(Link& link, Incarnation life) {
  if (!link.doubts.try_emplace(life, Doubt{now_}).second) return;
  link.writer->ping();
  serve(*link.writer, /*readable=*/false);
}

// The connections that they were doubted for have gone.
void Switchboard::release_doubts(Link& link) {
  if (link.doubts.empty()) return;
  for (auto& [life, doubt] : std::exchange(link.doubts, {})) {
    link.congested |= doubt.bytes >= kCongestedBytes;
    for (Doubt::Held& held : doubt.messages)
      send({link.key.address, life}, held.channel, std::move(held.bytes), held.priority, now_);
  }
  pursue(link);
}

void Switchboard::dial_back(const Peer& peer, Time now) {
  now_ = now;
  if (is_self(peer) || peer.is_client()) return;
  Link& link = link_for(peer);
  if (link.unreported_breaks > 0) return;
  if (link.reaches_another(peer)) return doubt(link, peer.incarnation);
  if (std::ranges::none_of(link.lines, &Line::dialled)) dial(link, /*is_trial=*/link.writer != nullptr);
}

void Switchboard::reject(const Peer& peer, const std::string& reason, Time now) {
  now_ = now;
  if (!is_self(peer)) break_link(link_for(peer), reason);
}

// Makes sure that a link which is wanted will get a connection, or fail.
void Switchboard::pursue(Link& link) {
  if (!link.lines.empty() || !link.wanted() || link.unreported_breaks > 0) return;
  if (link.key.is_client()) return break_link(link, "the client has gone");
  Time due = now_;
  if (const auto past = history_.find(link.key.address);
      past != history_.end() && past->second.failures > 1) {
    due = past->second.epoch_began + kFirstBackoff * (1 << std::min(past->second.failures, kMostDoublings));
  }
  if (due > now_) {
    link.retry_at = std::min(link.retry_at, due);
    return upkeep_by(due);
  }
  if (!link.watches.empty() || link.outbox.has_urgent()) return dial(link);
  if (has_turn_to_dial()) {
    fresh_dials_.emplace_back(link.key, now_);
    return dial(link);
  }
  if (!std::exchange(link.awaits_turn, true)) awaiting_turn_.push_back(link.key);
  upkeep_by(now_ + kFreshDialTime);
}

bool Switchboard::has_turn_to_dial() {
  std::erase_if(fresh_dials_, [this](const auto& dial) {
    const Link* link = find(dial.first);
    return now_ - dial.second >= kFreshDialTime || link == nullptr || link->lines.empty() ||
           link->writer != nullptr;
  });
  return fresh_dials_.size() < kMostFreshDials;
}

void Switchboard::give_turns_to_dial() {
  while (!awaiting_turn_.empty() && has_turn_to_dial()) {
    Link& link = link_for(awaiting_turn_.front());
    awaiting_turn_.pop_front();
    link.awaits_turn = false;
    pursue(link);
  }
  if (!awaiting_turn_.empty()) upkeep_by(now_ + kFreshDialTime);
}

void Switchboard::post(Event event) {
  event_bytes_ += weight(event);
  if (throttled()) upkeep_by(now_ + kUpkeepInterval);
  events_.push_back(std::move(event));
}

bool Switchboard::throttled() const { return event_bytes_ > kMaxEventBytes; }

Event Switchboard::take_event() {
  Event event = std::move(events_.front());
  events_.pop_front();
  event_bytes_ -= weight(event);
  return event;
}

std::vector<Peer> Switchboard::settle_loss(const Event& event, Time now) {
  const Peer& peer = event.message.from;
  if (event.kind == Event::Kind::kStale) return {peer};
  now_ = now;
  Link& link = link_for(peer);
  upkeep_by(now + kUpkeepInterval);
  std::vector<Peer> lost = link.watched();
  if (event.kind == Event::Kind::kBroken) {
    --link.unreported_breaks;
    release_doubts(link);
  }
  return lost;
}

bool Switchboard::is_self(const Peer& peer) const {
  return peer == self_ || (!peer.is_client() && peer == Peer::any_at(self_.address));
}

const Link* Switchboard::find(const Peer& peer) const {
  const auto found = links_.find(Link::key_of(peer));
  return found == links_.end() ? nullptr : &found->second;
}

Link& Switchboard::link_for(const Peer& peer) {
  const auto [place, added] = links_.try_emplace(Link::key_of(peer));
  if (added) place->second.key = place->first;
  return place->second;
}

bool Switchboard::is_watched(const Peer& peer) const {
  const Link* link = find(peer);
  return link != nullptr && link->watches.contains(peer.incarnation);
}

size_t Switchboard::queued_bytes(const Peer& peer) const {
  const Link* link = find(peer);
  if (link == nullptr) return 0;
  const auto doubt = link->doubts.find(peer.incarnation);
  return doubt == link->doubts.end() ? link->outbox.bytes() : doubt->second.bytes;
}

bool Switchboard::all_sent() const {
  return std::ranges::all_of(links_, [](const auto& entry) {
    const Link& link = entry.second;
    return link.outbox.empty() && link.doubts.empty() && (link.writer == nullptr || !link.writer->blocked());
  });
}

LinkEstimate Switchboard::estimate(const Peer& peer) const {
  const Link* link = find(peer);
  return shaper_.apply(link == nullptr ? LinkEstimate{} : link->meter.estimate());
}

Time Switchboard::last_transfer(const Peer& peer) const {
  const Link* link = find(peer);
  return link == nullptr ? Time::min() : link->last_transfer;
}

bool Switchboard::has_dialled(const Peer& peer) const {
  const Link* link = find(peer);
  return link != nullptr && !link->reaches_another(peer) &&
         std::ranges::any_of(link->lines,
                             [](const Line* line) { return line->dialled() && line->greeted(); });
}

bool Switchboard::is_refused_at(const Address& address) const {
  const auto found = history_.find(address);
  return found != history_.end() && found->second.is_refusal;
}

std::string Switchboard::last_failure(const Address& address) const {
  const auto found = history_.find(address);
  return found == history_.end() ? "" : found->second.failure;
}

TransportCounters Switchboard::counters() const { return counters_; }

}  // namespace lazuli::net
