// The byte stream inside TLS. Pure logic: no sockets, no clock. Not thread-safe.
//
// Each frame begins with its kind (1 byte), its channel (1 byte) and a size (4 bytes).
//
//   Hello      size bytes follow    First, once each way. It will always start with the wire version.
//   Urgent     size bytes follow    A whole urgent message.
//   BulkStart  nothing follows      Begins a bulk message of `size` bytes. One is open at a time.
//   BulkPart   size bytes follow    Continues it. Any other frame may come between two parts.
//   Ping, Pong, Alive, Goodbye      Nothing follows. See connection.h.
#pragma once

#include <algorithm>
#include <list>
#include <string>
#include <string_view>

#include "net/transport.h"

namespace lazuli::net {

enum class FrameKind : uint8_t { kHello, kUrgent, kBulkStart, kBulkPart, kPing, kPong, kAlive, kGoodbye };

inline constexpr size_t kFrameHeaderBytes = 6;

void append_frame_header(std::string& out, FrameKind kind, Channel channel = {}, size_t size = 0);

struct Hello {
  uint32_t wire_version = 0;
  Peer sender;
  uint64_t epoch = 0;  // See Note [Epochs] in switchboard.h.
  Duration epoch_age{};

  // Of another version's greeting, reads only the version. Throws Error on malformed input.
  static Hello decode(std::string_view bytes, uint32_t own_version);
  [[nodiscard]] std::string frame() const;
};

// The messages for one peer that have not been written, and their interleaving.
class Outbox {
 public:
  struct Entry {
    Incarnation incarnation;  // Whom it is for; 0 is anyone.
    Channel channel{};
    Time release{};  // It waits until then, when a slow link is emulated.
    std::string bytes;
  };

  void push(Entry entry, Priority priority);
  // Appends frames until `out` has about `limit` bytes or nothing is due. With `finishing`, it only completes
  // the messages that it has begun.
  void fill(std::string& out, size_t limit, Time now, bool finishing);
  // Only between messages.
  void drop_all_but(Incarnation incarnation);
  void clear() { *this = {}; }

  [[nodiscard]] bool empty() const { return urgent_.entries.empty() && bulk_.entries.empty(); }
  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] bool inside_frame() const { return urgent_.begun; }
  [[nodiscard]] bool inside_message() const { return urgent_.begun || bulk_.begun; }
  [[nodiscard]] bool has_urgent() const { return !urgent_.entries.empty(); }
  [[nodiscard]] bool has_due(Time now) const { return urgent_.due(now) || bulk_.due(now); }

 private:
  struct Lane {
    std::list<Entry> entries;  // A deque would allocate for every idle peer.
    bool begun = false;
    size_t offset = 0;

    [[nodiscard]] bool due(Time now) const { return !entries.empty() && entries.front().release <= now; }
  };

  void emit(Lane& lane, std::string& out, size_t room);

  Lane urgent_;
  Lane bulk_;
  size_t bytes_ = 0;
};

// Turns the stream back into messages.
class FrameReader {
 public:
  class Sink {
   public:
    virtual ~Sink() = default;
    // `kind` is kUrgent for a message of either priority.
    virtual void on_frame(FrameKind kind, Channel channel, std::string bytes) = 0;
  };

  explicit FrameReader(size_t max_message_bytes) : max_message_bytes_(max_message_bytes) {}

  // Throws Error on a malformed stream.
  void feed(std::string_view data, Sink& sink);
  [[nodiscard]] bool inside_message() const { return remaining_ > 0 || bulk_remaining_ > 0; }

 private:
  void begin_frame();
  void end_frame(Sink& sink);

  size_t max_message_bytes_;
  std::string header_;
  FrameKind kind_{};
  Channel channel_{};
  size_t remaining_ = 0;
  std::string body_;
  Channel bulk_channel_{};
  size_t bulk_remaining_ = 0;
  std::string bulk_;
};

}  // namespace lazuli::net
