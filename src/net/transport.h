// What protocol logic sees of the network. It runs unchanged over sockets (socket_transport.h) and under the
// seeded simulator (sim_network.h).
//
// Thread safety: a Process is called on one thread, never from inside a Transport call, and it uses its
// Transport on that thread. Only wake() may be called from anywhere.
//
// Note [Delivery]
// Between two live incarnations, messages of one priority arrive once and in order, whatever their channels,
// until the link breaks. An urgent message may overtake a bulk one, but never the other way round.
// A break drops a suffix of the messages in each direction, and each side that
// watches the other gets on_peer_lost before any message from after the break. A break proves nothing: the
// peer may be alive, and the next send tries a new link.
//
//            send or watch            closed, refused, silent, other incarnation, queue over its limit
//     idle ----------------> linked -------------------------------------------------------------------+
//       ^                                                                                              |
//       +---------------------------------- on_peer_lost, if watched <---------------------------------+
//
// Watch a peer before sending it anything whose loss you must learn of.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "base/time.h"
#include "net/peer.h"

namespace lazuli::net {

// Which protocol a message belongs to. The transport only carries it. kHints is the part of kSched that
// nobody waits for.
enum class Channel : uint8_t { kStore, kJobs, kCode, kGraph, kSched, kHints, kParts };

enum class Priority : uint8_t { kUrgent, kBulk };

// Sending a larger message, or queueing more for one peer, breaks the link.
inline constexpr size_t kMaxMessageBytes = size_t{1} << 30;
inline constexpr size_t kMaxUserMessageBytes = size_t{64} << 20;
inline constexpr size_t kMaxQueuedBytes = size_t{2} << 30;
// A sender with more to say should wait for on_drained once this much is queued for a peer.
inline constexpr size_t kCongestedBytes = size_t{4} << 20;

struct Message {
  Peer from;  // Always with its real incarnation.
  Identity identity;
  Channel channel{};
  std::string bytes;
};

// Until a link has been measured, these are guesses for a local network.
struct LinkEstimate {
  Duration round_trip = 200us;
  double bytes_per_second = 1e9;
};

class Transport {
 public:
  virtual ~Transport() = default;

  [[nodiscard]] virtual Peer self() const = 0;

  // Never blocks or throws. `to` may be self(), Peer::any_at(address), or a client that is connected to us.
  virtual void send(const Peer& to, Channel channel, std::string bytes, Priority priority) = 0;
  void send(const Peer& to, Channel channel, std::string bytes) {
    send(to, channel, std::move(bytes), Priority::kUrgent);
  }

  // Counted: each watch needs one unwatch, also after on_peer_lost. A watched peer holds a connection and
  // costs two heartbeats a second. While it stays unreachable, it is reported again after each failed
  // attempt.
  virtual void watch(const Peer& peer) = 0;
  virtual void unwatch(const Peer& peer) = 0;

  // Bytes accepted by send that have not yet left for the peer.
  [[nodiscard]] virtual size_t queued_bytes(const Peer& peer) const = 0;
  [[nodiscard]] bool congested(const Peer& peer) const { return queued_bytes(peer) >= kCongestedBytes; }
  [[nodiscard]] virtual LinkEstimate estimate(const Peer& peer) const = 0;
  // When a part of a long message last went to the peer or came from it, or Time::min(). It tells a slow link
  // from a peer that does not answer.
  [[nodiscard]] virtual Time last_transfer(const Peer& peer) const = 0;

  // Whether the last attempt to connect there failed on the key or the wire version. Only an operator can
  // mend that.
  [[nodiscard]] virtual bool is_refused_at(const Address& /*address*/) const { return false; }

  // Whether it is linked by a connection that this side opened. A peer behind NAT can only call in.
  [[nodiscard]] virtual bool has_dialled(const Peer& /*peer*/) const { return true; }

  // Has Process::step called soon. Safe on any thread and in a signal handler.
  virtual void wake() = 0;
};

class Process {
 public:
  virtual ~Process() = default;

  // Throwing Error here, as for a malformed message, is logged and breaks the link to the sender. (The
  // simulator lets it through, since nothing there sends malformed messages.)
  virtual void on_message(Message message, Time now) = 0;
  // Names the peer as it was watched, so Peer::any_at(address) if that was watched.
  virtual void on_peer_lost(const Peer& peer, Time now) = 0;
  // The queue for a peer was congested, and now is less than half as long. Names the real incarnation.
  virtual void on_drained(const Peer& /*peer*/, Time /*now*/) {}
  // Called first, after each batch of the events above, after wake(), and at the time that it last returned.
  // Runs timers and a slice of work. Returns `now` if there is more work, and kNever to wait for an event.
  virtual Time step(Time now) = 0;
};

// Watches a peer for as long as it lives. It must not outlive the transport.
class Watch {
 public:
  Watch() = default;
  Watch(Transport& transport, const Peer& peer) : transport_(&transport), peer_(peer) {
    transport.watch(peer);
  }
  Watch(Watch&& other) noexcept : transport_(std::exchange(other.transport_, nullptr)), peer_(other.peer_) {}
  Watch& operator=(Watch&& other) noexcept {
    std::swap(transport_, other.transport_);
    std::swap(peer_, other.peer_);
    return *this;
  }
  ~Watch() {
    if (transport_ != nullptr) transport_->unwatch(peer_);
  }

 private:
  Transport* transport_ = nullptr;
  Peer peer_;
};

}  // namespace lazuli::net
