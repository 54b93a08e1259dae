// All of one process's links: it dials, accepts, breaks and closes their connections, and queues what
// happened for the process. It never blocks. Not thread-safe: socket_transport.cc calls it under one lock.
//
// Note [Epochs]
// A break must reach the peer even if it never saw the connection that failed. So each side counts its breaks
// with an address, and says the count in every Hello. A side that hears a higher count than its own adopts it
// and reports the loss. When both sides saw a break, their counts agree, and neither reports it twice.
// Nor is a break reported that is older than the process, since it concerned an earlier one at that address.
//
// Note [Two lives]
// A connection outlives a machine that loses power, and incarnations have no order. So when the process names
// another life than a link reaches, either may be the dead one. The named life is then *in doubt*: its
// messages are held, and the link is pinged at once.
//
//     in doubt --a ping sent since is answered--> stale: it is reported lost, and its messages are dropped
//        '------the link breaks or finishes-----> dialled, with its messages. It is not reported lost
//
// Note [Turns to dial]
// An exchange between all nodes begins with a letter for each. If all were dialled at once, every pair would
// make two connections, and on a crowded machine the last handshakes would time out. So a link that has only
// bulk messages, and is not watched, waits while kMostFreshDials others are being dialled. Often the peer
// calls first. A dial counts only while it is fresh, so silent peers hold up the others little.
//
// Note [Namesakes]
// A replica's name can be given to a new machine while the old one still goes by it. So a replica believes a
// caller's name only if the call comes from where the name leads, or from the process that answered when it
// last dialled there. The second is for machines with several addresses. Two of those at first refuse each
// other, but a refusal carries a Hello, so each learns who is there.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <memory>
#include <queue>
#include <vector>

#include "net/link.h"

namespace lazuli::net {

struct Event {
  enum class Kind : uint8_t {
    kMessage,
    kDrained,
    kBroken,  // The link broke: lost in every incarnation.
    kMissed,  // The peer saw a break that we did not.
    kStale,   // Another incarnation is there: only `message.from` is lost.
  };

  [[nodiscard]] bool is_loss() const { return kind != Kind::kMessage && kind != Kind::kDrained; }

  Kind kind{};
  Message message;  // Other kinds use only `from`.
};

class Switchboard final : Connection::Owner {
 public:
  explicit Switchboard(SocketOptions options);

  [[nodiscard]] const Peer& self() const { return self_; }
  // Readable when poll has something to do.
  [[nodiscard]] const Descriptor& descriptor() const { return poller_.descriptor(); }
  // When run_timers next has something to do. Any call may bring it forward.
  [[nodiscard]] Time next_timer() const;

  // Some connection has a backlog, which later polls will write.
  [[nodiscard]] bool writing() const { return backlogs_ > 0; }

  // Does a bounded amount. Returns whether more is probably there, or on its way.
  bool poll(Time now);
  void run_timers(Time now);
  // The process waited this long for a core, so its peers may do too.
  void record_lateness(Duration late, Time now) { lateness_.record(late, now); }

  void send(const Peer& to, Channel channel, std::string bytes, Priority priority, Time now);
  // Between these two, small messages for one peer gather, so that they leave in one write.
  void hold_sends() { holds_sends_ = true; }
  void release_sends(Time now);
  void watch(const Peer& peer, Time now);
  void unwatch(const Peer& peer);
  void dial_back(const Peer& peer, Time now);
  void reject(const Peer& peer, const std::string& reason, Time now);

  [[nodiscard]] size_t waiting_events() const { return events_.size(); }
  // The process is so far behind that nothing more should be read.
  [[nodiscard]] bool throttled() const;
  Event take_event();
  // The watched peers that a loss concerns. From this call on, sends to them try a new link.
  std::vector<Peer> settle_loss(const Event& event, Time now);

  [[nodiscard]] bool is_watched(const Peer& peer) const;
  [[nodiscard]] size_t queued_bytes(const Peer& peer) const;
  [[nodiscard]] bool all_sent() const;
  [[nodiscard]] LinkEstimate estimate(const Peer& peer) const;
  [[nodiscard]] Time last_transfer(const Peer& peer) const;
  [[nodiscard]] bool has_dialled(const Peer& peer) const;
  [[nodiscard]] bool is_refused_at(const Address& address) const;
  [[nodiscard]] std::string last_failure(const Address& address) const;
  [[nodiscard]] TransportCounters counters() const;

 private:
  // Deadlines are looked at no more often than this, so a thousand watched peers cost ten passes a second.
  static constexpr Duration kUpkeepInterval = 100ms;

  static constexpr size_t kMostFreshDials = 16;
  static constexpr Duration kFreshDialTime = 100ms;

  // What outlives a link to an address that has failed.
  struct History {
    uint64_t epoch = 0;
    std::string failure;
    int failures = 0;  // In a row.
    Time epoch_began{};
    bool is_refusal = false;
  };
  using Release = std::pair<Time, Peer>;

  // switchboard.cc: what the process asks for.
  [[nodiscard]] bool is_self(const Peer& peer) const;
  [[nodiscard]] const Link* find(const Peer& peer) const;
  Link& link_for(const Peer& peer);
  void post(Event event);
  void pursue(Link& link);
  bool has_turn_to_dial();
  void give_turns_to_dial();
  void doubt(Link& link, Incarnation life);
  void release_doubts(Link& link);

  // switchboard_lines.cc: the life of a connection.
  Hello greeting(const Connection& connection) override;
  void on_hello(Connection& connection, std::string_view bytes) override;
  void on_message(Connection& connection, Channel channel, std::string bytes) override;
  void on_round_trip(Connection& connection, Duration sample) override;
  void dial(Link& link, bool is_trial = false);
  void accept_waiting();
  Line& add_line(Descriptor socket, bool dialled);
  void check_name(const Peer& caller, uint32_t ip) const;
  void adopt(Link& link, Line& line, const Hello& hello);
  void report_stale(const Link& link);
  void serve(Line& line, bool readable);
  void transmit(Line& line);
  void finish(Line& line);
  void fail(Line& line, const std::string& reason, bool is_refusal = false);
  void hang_up(Line& line);
  void break_link(Link& link, const std::string& reason, bool is_refusal = false);
  void forget_traffic(Link& link);

  // switchboard_upkeep.cc: timers.
  void upkeep_by(Time time) { next_upkeep_ = std::min(next_upkeep_, time); }
  void monitor(Line& line);
  void check_liveness(Line& line, Duration late);
  void tend_links();
  void trim_pool();

  SocketOptions options_;
  Peer self_;
  TlsContext tls_;
  Poller poller_;
  Descriptor listener_;
  bool accepting_ = true;
  bool more_to_read_ = false;
  bool holds_sends_ = false;
  std::vector<Peer> held_;          // Keys of links.
  std::deque<Peer> awaiting_turn_;  // Likewise.
  std::vector<std::pair<Peer, Time>> fresh_dials_;
  int backlogs_ = 0;
  std::unique_ptr<Connection::Buffers> buffers_;
  Shaper shaper_;
  Lateness lateness_;
  Time started_ = now();
  Time now_{};
  Time next_upkeep_ = kNever;
  Time last_warning_{};
  absl::node_hash_map<Peer, Link> links_;  // Erased only by tend_links.
  absl::flat_hash_map<Address, History> history_;
  absl::flat_hash_map<Address, Peer> reached_;  // By name: where it led, and who answered.
  std::vector<std::unique_ptr<Line>> lines_;    // Dead ones are erased only by run_timers.
  std::priority_queue<Release, std::vector<Release>, std::greater<>> releases_;
  std::deque<Event> events_;
  size_t event_bytes_ = 0;
  TransportCounters counters_;
};

}  // namespace lazuli::net
