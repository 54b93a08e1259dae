// The switchboard's connections, from dial or accept to a clean finish or a break.
#include <spdlog/spdlog.h>

#include "net/names.h"
#include "net/switchboard.h"

namespace lazuli::net {
namespace {

constexpr size_t kEventsPerPoll = 16;
constexpr int kAcceptsPerPoll = 16;
constexpr size_t kMaxHistories = 1 << 16;
constexpr Duration kWarningInterval = 1s;

Line& line_of(Connection& connection) { return static_cast<Line&>(connection); }

}  // namespace

bool Switchboard::poll(Time now) {
  now_ = now;
  if (throttled()) return false;
  std::array<epoll_event, kEventsPerPoll> buffer{};
  const std::span<epoll_event> events = poller_.wait(buffer, 0);
  more_to_read_ = events.size() == buffer.size();
  for (const epoll_event& event : events) {
    auto* line = static_cast<Line*>(event.data.ptr);
    if (line == nullptr) {
      accept_waiting();
    } else if (!line->dead) {
      serve(*line, (event.events & ~uint32_t{EPOLLOUT}) != 0);
    }
  }
  give_turns_to_dial();
  return more_to_read_;
}

void Switchboard::dial(Link& link, bool is_trial) {
  link.retry_at = kNever;
  try {
    const Address target = last_known(link.key.address);
    Line& line = add_line(start_connecting(target), /*dialled=*/true);
    line.ip = target.ip;
    line.is_trial = is_trial;
    line.link = &link;
    link.lines.push_back(&line);
    serve(line, /*readable=*/false);
  } catch (const Error& error) {
    if (!is_trial) break_link(link, error.what());
  }
}

void Switchboard::accept_waiting() {
  try {
    for (int turn = 0; turn < kAcceptsPerPoll; ++turn) {
      std::optional<Accepted> accepted = accept_from(listener_);
      if (!accepted) return;
      Line& line = add_line(std::move(accepted->socket), /*dialled=*/false);
      line.ip = accepted->ip;
      serve(line, /*readable=*/true);
    }
    more_to_read_ = true;
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
    accepting_ = false;
    poller_.change(listener_, 0, nullptr);
    upkeep_by(now_ + kUpkeepInterval);
  }
}

Line& Switchboard::add_line(Descriptor socket, bool dialled) {
  auto line =
      std::make_unique<Line>(static_cast<Owner&>(*this), *buffers_, tls_, std::move(socket), dialled, now_);
  poller_.add(line->socket(), EPOLLIN, line.get());
  ++counters_.open_connections;
  monitor(*line);
  return *lines_.emplace_back(std::move(line));
}

Hello Switchboard::greeting(const Connection& connection) {
  const Link* link = static_cast<const Line&>(connection).link;
  const auto past = link == nullptr ? history_.end() : history_.find(link->key.address);
  if (past == history_.end()) return {options_.wire_version, self_};
  return {options_.wire_version, self_, past->second.epoch, now_ - past->second.epoch_began};
}

void Switchboard::on_hello(Connection& connection, std::string_view bytes) {
  Line& line = line_of(connection);
  const Hello hello = Hello::decode(bytes, options_.wire_version);
  if (hello.wire_version != options_.wire_version) {
    throw Refusal(
        "it speaks wire version {}, and this program speaks version {}: install the same release on both",
        hello.wire_version, options_.wire_version);
  }
  if (hello.sender.incarnation == self_.incarnation) throw Error("it is this process itself");
  if (line.dialled()) {
    // One replica may have moved to where another was, and must not count as both.
    const Address wanted = line.link->key.address;
    const Address found = hello.sender.address;
    const bool knows_true_names = self_.address.is_named() || name_of(found.ip).has_value();
    if (wanted.is_named() && found != wanted && knows_true_names)
      throw Error("{} answers there", found.str());
    if (wanted.is_named()) reached_[wanted] = {{line.ip, wanted.port}, hello.sender.incarnation};
    return adopt(*line.link, line, hello);
  }

  Peer sender = hello.sender;
  if (!line.identity().is_member() && !sender.is_client()) throw Error("a user cannot join as a member");
  if (sender.is_client() || sender.address.ip == 0) sender.address.ip = line.ip;
  if (options_.checks_names && name_of(sender.address.ip)) check_name(sender, line.ip);
  Link& link = link_for(sender);
  if (link.incarnation != 0 && link.identity != line.identity()) throw Error("it took another client's name");
  adopt(link, line, hello);
}

void Switchboard::check_name(const Peer& caller, uint32_t ip) const {
  const Address target = last_known(caller.address);
  const auto reached = reached_.find(caller.address);
  if (target.ip == ip || (reached != reached_.end() && reached->second == Peer{target, caller.incarnation}))
    return;
  throw Error("it goes by {}, but that name leads to {}", caller.address.str(), target.host());
}

// Makes a line, whose peer has just said who it is, one of the link's.
void Switchboard::adopt(Link& link, Line& line, const Hello& hello) {
  const Incarnation incarnation = hello.sender.incarnation;
  bool missed_break = false;
  if (!link.key.is_client() && (hello.epoch > 0 || history_.contains(link.key.address))) {
    History& past = history_[link.key.address];
    const bool is_later = hello.epoch > past.epoch;
    missed_break = is_later && hello.epoch_age <= now_ - started_;
    past = {.epoch = std::max(past.epoch, hello.epoch), .epoch_began = is_later ? now_ : past.epoch_began};
  }
  // A client dials again only after a break.
  if (link.incarnation != 0 && (missed_break || link.incarnation != incarnation || link.key.is_client())) {
    for (Line* old : decltype(link.lines)(link.lines)) {
      if (old->greeted()) hang_up(*old);
    }
    forget_traffic(link);
  } else if (missed_break) {
    post({Event::Kind::kMissed, {link.key}});
  }

  ++counters_.handshakes;
  link.incarnation = incarnation;
  link.identity = line.identity();
  link.retry_at = kNever;
  if (std::exchange(line.link, &link) == nullptr) link.lines.push_back(&line);
  if (link.writer != nullptr) return;
  link.writer = &line;
  link.outbox.drop_all_but(incarnation);
  report_stale(link);
}

void Switchboard::report_stale(const Link& link) {
  for (const Peer& peer : link.stale_watches()) post({Event::Kind::kStale, {peer}});
}

void Switchboard::on_message(Connection& connection, Channel channel, std::string bytes) {
  const Link& link = *line_of(connection).link;
  counters_.bytes_received += bytes.size();
  post({Event::Kind::kMessage, {link.remote(), link.identity, channel, std::move(bytes)}});
}

void Switchboard::on_round_trip(Connection& connection, Duration sample) {
  Link& link = *line_of(connection).link;
  link.meter.record_round_trip(sample);
  if (link.doubts.empty() || link.unreported_breaks > 0) return;
  std::erase_if(link.doubts, [&](const auto& entry) {
    const bool is_stale = entry.second.since <= now_ - sample;
    if (is_stale) post({Event::Kind::kStale, {{link.key.address, entry.first}}});
    return is_stale;
  });
  if (!link.doubts.empty()) connection.ping();
}

void Switchboard::serve(Line& line, bool readable) {
  try {
    if (readable) more_to_read_ |= line.receive(now_);
    if (readable && line.link != nullptr && line.is_receiving_message()) line.link->last_transfer = now_;
    if (!line.finished()) return transmit(line);
  } catch (const Refusal& refusal) {
    return fail(line, refusal.what(), /*is_refusal=*/true);
  } catch (const Error& error) {
    return fail(line, error.what());
  }
  finish(line);
}

void Switchboard::transmit(Line& line) {
  Link* link = line.link != nullptr && line.link->writer == &line ? line.link : nullptr;
  const size_t written = line.transmit(link != nullptr ? &link->outbox : nullptr, now_);
  counters_.bytes_sent += written;
  bool backlog = line.blocked();
  if (link != nullptr) {
    backlog |= link->outbox.inside_message() || (line.open() && link->outbox.has_due(now_));
    link->meter.record_write(written, backlog, now_);
    if (written > 0 && link->outbox.inside_message()) link->last_transfer = now_;
    if (link->congested && link->outbox.bytes() < kCongestedBytes / 2) {
      link->congested = false;
      post({Event::Kind::kDrained, {link->remote()}});
    }
  }
  if (std::exchange(line.polling_output, backlog) != backlog) {
    backlogs_ += backlog ? 1 : -1;
    poller_.change(line.socket(), backlog ? EPOLLIN | EPOLLOUT : EPOLLIN, &line);
  }
  monitor(line);
}

void Switchboard::finish(Line& line) {
  Link& link = *line.link;
  hang_up(line);
  if (link.writer != nullptr) return;
  const auto heir = std::ranges::find_if(link.lines, &Line::greeted);
  if (heir == link.lines.end()) {
    link.incarnation = 0;
    if (link.unreported_breaks == 0) release_doubts(link);
    return pursue(link);
  }
  link.writer = *heir;
  serve(**heir, /*readable=*/false);
}

void Switchboard::fail(Line& line, const std::string& reason, bool is_refusal) {
  if (line.is_trial && !line.greeted() && line.link->writer != nullptr && line.link->writer != &line)
    return hang_up(line);
  if (line.link != nullptr) return break_link(*line.link, reason, is_refusal);
  ++counters_.refused_connections;
  if (now_ - last_warning_ > kWarningInterval) {
    last_warning_ = now_;
    spdlog::warn("dropped a connection from {}: {}", Address{line.ip}.host(), reason);
  }
  line.send_last_words();
  hang_up(line);
}

void Switchboard::hang_up(Line& line) {
  if (Link* link = std::exchange(line.link, nullptr)) {
    link->lines.erase(std::ranges::find(link->lines, &line));
    if (link->writer == &line) link->writer = nullptr;
  }
  poller_.remove(line.socket());
  line.close();
  if (line.polling_output) --backlogs_;
  line.dead = true;
  --counters_.open_connections;
  upkeep_by(now_ + kUpkeepInterval);
}

void Switchboard::break_link(Link& link, const std::string& reason, bool is_refusal) {
  spdlog::debug("the link to {} broke: {}", link.key.address.str(), reason);
  while (!link.lines.empty()) hang_up(*link.lines.back());
  forget_traffic(link);
  upkeep_by(now_ + kUpkeepInterval);
  if (link.key.is_client()) return;
  ++counters_.broken_links;
  if (history_.size() >= kMaxHistories) {
    absl::erase_if(history_, [&](const auto& entry) { return !links_.contains(Peer::any_at(entry.first)); });
  }
  History& past = history_[link.key.address];
  past = {past.epoch + 1, reason, past.failures + 1, now_, is_refusal};
}

void Switchboard::forget_traffic(Link& link) {
  link.outbox.clear();
  link.congested = false;
  link.incarnation = 0;
  link.retry_at = kNever;
  ++link.unreported_breaks;
  post({Event::Kind::kBroken, {link.key}});
}

}  // namespace lazuli::net
