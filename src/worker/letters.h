// The seam between two processes: one way of it, as a stream of letters through a ring of shared memory. A
// letter may be larger than the ring. Each end is for one thread.
//
// Neither end trusts the ring. It keeps its own position, checks the other's, and looks only at what it has
// copied out. So whatever is written there, the worst that comes of it is an Error or another letter.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "heap/signal.h"
#include "net/transport.h"

namespace lazuli::worker {

struct Letter {
  // kControl is an order or a notice. kEstimate has only a label.
  enum class Kind : uint8_t { kControl, kMessage, kWatch, kUnwatch, kEstimate };

  struct Label {
    Kind kind{};
    net::Channel channel{};
    net::Priority priority{};
    uint8_t unused = 0;
    uint32_t bytes = 0;
    // Taken apart, since padding would carry some of the writer's memory.
    uint32_t ip = 0;
    uint32_t port = 0;
    net::Incarnation incarnation;
    net::LinkEstimate estimate;  // From the node: of the link to the peer.
  };

  static Letter about(Kind kind, const net::Peer& peer) {
    return {
        {.kind = kind, .ip = peer.address.ip, .port = peer.address.port, .incarnation = peer.incarnation}};
  }
  [[nodiscard]] net::Peer peer() const {
    return {{label.ip, static_cast<uint16_t>(label.port)}, label.incarnation};
  }

  Label label;
  std::string body;
};

struct Ring {
  // All zeros is an empty one.
  struct Positions {
    alignas(heap::kCacheLineBytes) std::atomic<uint64_t> written;
    alignas(heap::kCacheLineBytes) std::atomic<uint64_t> read;
    std::atomic<uint32_t> writer_waits;
  };

  Positions& at;
  std::span<char> bytes;
};

class LetterWriter {
 public:
  explicit LetterWriter(Ring ring) : ring_(ring) {}

  void post(Letter letter);
  // Writes what there is room for. Returns whether the reader must be woken. Throws Error.
  bool flush();

  [[nodiscard]] size_t backlog_bytes() const { return backlog_bytes_; }
  // These two are counts of bytes, and the second is the reader's claim.
  [[nodiscard]] uint64_t written() const { return written_; }
  [[nodiscard]] uint64_t read() const { return ring_.at.read; }

 private:
  // Returns whether all of the part is written. `start` is its offset in the first letter.
  bool write(std::string_view part, size_t start);
  [[nodiscard]] size_t room() const;

  Ring ring_;
  uint64_t written_ = 0;
  std::deque<Letter> backlog_;
  size_t first_written_bytes_ = 0;
  size_t backlog_bytes_ = 0;
};

class LetterReader {
 public:
  LetterReader(Ring ring, size_t most_control_bytes) : ring_(ring), most_control_bytes_(most_control_bytes) {}

  // take() gives only what is there now, so that a busy writer cannot hold up the reader. Throws Error.
  void look();
  // Throws Error.
  std::optional<Letter> take();
  // Gives back the room of what has been taken. Returns whether the writer must be woken.
  bool release();

  // Of a letter that has partly come.
  [[nodiscard]] size_t held_bytes() const { return letter_ ? letter_->body.size() : 0; }

 private:
  void read(size_t bytes, std::string& out);

  Ring ring_;
  size_t most_control_bytes_;
  uint64_t read_ = 0;
  uint64_t released_ = 0;
  uint64_t end_ = 0;
  std::string label_;
  std::optional<Letter> letter_;
};

}  // namespace lazuli::worker
