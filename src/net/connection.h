// One TCP connection: its handshake, its frames and its heartbeats. Not thread-safe.
//
//   securing --TLS done--> greeting --Hello each way--> open --Goodbye either way--> closing --> finished
//
// The dialler greets first. A Ping is answered by a Pong; Alive is sent unasked by a side that cannot see the
// pings that wait for it. A side sends Goodbye between messages, then nothing, and ends its stream once it
// has also read the other's. So the end of the stream, after both goodbyes, proves that no message was lost.
//
// Any other ending throws Error, from whichever call meets it.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "net/frames.h"
#include "net/link_meter.h"
#include "net/liveness.h"
#include "net/socket.h"
#include "net/tls.h"

namespace lazuli::net {

inline constexpr size_t kLeastRecordsPerCall = 4;
inline constexpr size_t kMostRecordsPerCall = 16;

class Connection : FrameReader::Sink {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual Hello greeting(const Connection& connection) = 0;
    // Throws Error to refuse the peer.
    virtual void on_hello(Connection& connection, std::string_view hello) = 0;
    virtual void on_message(Connection& connection, Channel channel, std::string bytes) = 0;
    virtual void on_round_trip(Connection& connection, Duration sample) = 0;
  };

  // Working space, which all of a process's connections share.
  struct Buffers {
    std::array<char, kMostRecordsPerCall*(kTlsRecordBytes + 32)> received;
    std::array<char, kTlsRecordBytes> decrypted;
    std::string plaintext;
  };

  Connection(Owner& owner, Buffers& buffers, const TlsContext& tls, Descriptor socket, bool dialled,
             Time now);

  // Reads a bounded amount. Returns whether more is probably there, or on its way.
  bool receive(Time now);
  // Writes a bounded amount: its own frames, then the outbox's if it is given one. Returns how much.
  size_t transmit(Outbox* outbox, Time now);

  // These take effect at the next transmit.
  void ping();
  void show_life() { control(FrameKind::kAlive); }
  void say_goodbye() { closing_ = true; }
  // Sends what a refused peer needs to learn why, TLS's alert or our Hello, if the socket takes it at once.
  void send_last_words();
  void close() { socket_.close(); }

  [[nodiscard]] bool dialled() const { return dialled_; }
  [[nodiscard]] bool greeted() const { return greeted_; }
  [[nodiscard]] bool open() const { return greeted_ && !closing_; }
  [[nodiscard]] bool finished() const { return finished_; }
  // The socket would not take all that was written.
  [[nodiscard]] bool blocked() const { return !ciphertext_.empty(); }
  [[nodiscard]] bool is_receiving_message() const { return reader_ && reader_->inside_message(); }
  [[nodiscard]] Time last_used() const { return last_used_; }
  [[nodiscard]] const Identity& identity() const { return tls_.peer_identity(); }
  [[nodiscard]] const Descriptor& socket() const { return socket_; }
  Silence& silence() { return silence_; }

 private:
  void on_frame(FrameKind kind, Channel channel, std::string bytes) override;
  void on_ciphertext(std::string_view ciphertext);
  void advance_handshake();
  void control(FrameKind kind);
  void seal(Outbox* outbox);
  size_t write_ciphertext();

  Owner& owner_;
  Buffers& buffers_;
  Descriptor socket_;
  size_t records_per_write_ = kLeastRecordsPerCall;
  std::string ciphertext_;
  TlsSession tls_;
  std::optional<FrameReader> reader_;  // Set once TLS is up.
  std::string control_;                // Frames of its own that wait for the end of an urgent message.
  Silence silence_;
  Time now_;
  Time last_used_;
  Time last_sent_;
  Time ping_sent_{};
  int64_t pings_ = 0;
  bool dialled_;
  bool awaiting_pong_ = false;
  bool greeted_ = false;
  bool closing_ = false;
  bool goodbye_sent_ = false;
  bool goodbye_received_ = false;
  bool stream_ended_ = false;
  bool finished_ = false;
};

}  // namespace lazuli::net
