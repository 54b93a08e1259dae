// The pieces that one node's sources post to other nodes: one letter at a time for each, and a window on the
// bytes that it has not yet taken. Any of it may be dropped. Thread-safe, but only the loop may call what
// sends.
//
//     post --> open letter --large, old or flushed--> queue --the window has room--> sent --Taken-->
//     forgotten
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <deque>
#include <map>
#include <mutex>

#include "sched/shards/shard_messages.h"
#include "table/mailbox.h"

namespace lazuli::sched {

class Letters {
 public:
  explicit Letters(ShardLinks& links) : links_(links) {}

  void add(const net::Peer& to, table::Origin origin, table::Stretch stretch, const table::Entries& entries);
  // It goes by itself, after two words.
  void add_whole(const net::Peer& to, ShardMessage kind, std::array<uint64_t, 2> head, table::Letter letter);
  // Nothing more is coming for now.
  void flush();
  // Whether sources should wait.
  [[nodiscard]] bool is_backed_up() const;
  // Those that have not been sent.
  [[nodiscard]] size_t bytes() const { return unsent_bytes_; }
  [[nodiscard]] bool has_news() const { return has_news_; }

  // The loop's.

  // Returns when to call it again, unless has_news().
  Time send(Time now);
  void on_taken(const net::Peer& from, size_t bytes);
  // Takes the rest of a message, and lets its sender know.
  table::Letter read(const net::Peer& from, ByteReader& in);
  void on_peer_lost(const net::Peer& peer);
  [[nodiscard]] uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  struct Parcel {
    ByteWriter head;
    table::Letter letter;
  };
  struct Link {
    table::Letter open;
    std::deque<Parcel> queue;
    size_t untaken_bytes = 0;
    Time stalled_since = kNever;
    bool is_watched = false;
  };

  void close(Link& link);
  void drop_queue(Link& link);

  ShardLinks& links_;
  std::mutex mutex_;
  std::map<net::Peer, Link> outgoing_;
  std::atomic<size_t> unsent_bytes_ = 0;
  std::atomic<bool> has_news_ = false;
  size_t open_letters_ = 0;

  // The loop's.
  Time flush_at_ = kNever;
  std::map<net::Peer, size_t> unanswered_bytes_;
  uint64_t bytes_sent_ = 0;
};

}  // namespace lazuli::sched
